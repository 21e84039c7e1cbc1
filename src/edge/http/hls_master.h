#pragma once

#include <string>
#include <vector>

#include "edge/http/hls_playlist.h"

namespace mixcast {

struct HlsVariant {
  std::string folder;
  std::vector<HlsChunk> chunks;  // Those that its playlist lists. Not empty.
  std::optional<Rate> average;   // Of all its chunks, if only the densest is given.
  bool has_captions = false;     // In any chunk so far.
  bool is_live = false;          // Its PIDs may change, so a language's folder is named for the language.
};

[[nodiscard]] bool has_captions(ByteView video);

// A master playlist (RFC 8216, 4.3.4) of these variants, which have the same audio. With several audio
// tracks, each track is a rendition of its own, in FOLDER/PID/. Nothing if no variant has video.
[[nodiscard]] std::optional<std::string> master_playlist(const std::vector<HlsVariant>& variants);

[[nodiscard]] std::optional<int> pid_of_language(const std::string& chunk, std::string_view language);
// The chunk with just that track, in its PMT too. Empty if it has no such track.
[[nodiscard]] std::string only_track(const std::string& chunk, int pid);

}  // namespace mixcast
