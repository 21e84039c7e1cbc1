#pragma once

#include "edge/http/hls_master.h"
#include "origin/export/ts_writer.h"
#include "platform/os/system.h"

namespace mixcast::past {

Result<> write_new_file(const Path& path, std::string_view bytes);

// Writes one rung as HLS chunks that each have every track, and a playlist that lists them all.
class HlsFolder {
 public:
  HlsFolder(Path folder, const Remux& remux, std::size_t video);

  Result<> add_picture(const Remux::Unit& picture);
  void add_sound_or_data(const Remux::Unit& unit) { waiting_[unit.track].push_back(unit); }
  Result<> finish();
  // After finish(). Nothing if there is no chunk.
  [[nodiscard]] std::optional<HlsVariant> variant() const;
  // Replaces the chunks by a subfolder for each of these tracks.
  Result<> split_into(const std::vector<int>& pids) const;

 private:
  struct Format {
    std::pair<std::string, int> code;  // The codec, and the format of AAC or Opus.
    std::size_t chunk = 0;             // The latest that has it.
  };

  [[nodiscard]] bool admits(const Remux::Unit& unit);
  void append_waiting(std::int64_t until);
  Result<> write_chunk(std::int64_t end);
  [[nodiscard]] std::string playlist() const;

  Path folder_;
  const Remux& remux_;
  TsWriter writer_;
  std::map<std::size_t, std::deque<Remux::Unit>> waiting_;  // By track.
  std::map<std::size_t, Format> formats_;
  HlsChunk open_;
  std::vector<Remux::Unit> units_;     // Of that.
  std::optional<std::int64_t> begin_;  // Of its pictures, on the timeline.
  std::int64_t end_ = 0;
  std::vector<HlsChunk> chunks_;  // Without their media.
  std::optional<HlsChunk> peak_;  // The one with the highest bitrate.
  std::int64_t bytes_ = 0;
  Duration length_{};
};

}  // namespace mixcast::past
