#pragma once

#include <array>
#include <string_view>
#include <vector>

#include "platform/http/downloader.h"

// The playlists of HLS (RFC 8216), as far as following a live stream needs them. URIs are as written.
namespace mixcast::ingest::hls {

struct Master {
  struct Variant {
    std::string uri;
    std::int64_t bandwidth = 0;
    int height = 0;  // 0 if it is not stated.
    std::string codecs;
    std::string audio_group;
  };
  struct Audio {
    std::string uri;  // Empty if it is inside the variants.
    std::string group;
    std::string language;
    bool is_default = false;
  };

  std::vector<Variant> variants;  // None if the text is a media playlist.
  std::vector<Audio> audios;
};

struct Key {
  std::string method;
  std::string uri;
  std::optional<std::array<std::uint8_t, 16>> iv;
  std::string format;

  bool operator==(const Key&) const = default;
};

struct Resource {
  std::string uri;
  std::optional<http::ByteRange> range;
  std::optional<Key> key;

  // What stays when an address is signed anew: its last step without the query, and any range.
  [[nodiscard]] std::string name() const;
  bool operator==(const Resource&) const = default;
};

struct Entry {
  std::int64_t sequence = 0;
  Resource media;
  std::optional<Resource> init;
  Duration duration{};
  bool is_discontinuous = false;
  bool is_gap = false;  // The packager says that it has no such file.
  std::string flaw;     // Why it cannot be used, if so.
};

struct Playlist {
  Duration target{};
  std::vector<Entry> entries;  // Whole segments. The parts of low-latency HLS are left out.
  bool has_ended = false;
  bool is_on_demand = false;
};

// At the start a playlist with any flaw is refused. In mid-event that would lose its other entries.
enum class Judging : std::uint8_t { kWhole, kByEntry };

Result<Master> parse_master(std::string_view text);
Result<Playlist> parse_playlist(std::string_view text, Judging judging = Judging::kWhole);

}  // namespace mixcast::ingest::hls
