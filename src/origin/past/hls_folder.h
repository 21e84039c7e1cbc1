#pragma once

#include "edge/http/hls.h"
#include "edge/http/hls_master.h"
#include "media/chunker.h"
#include "platform/os/system.h"

namespace mixcast::past {

Result<> write_new_file(const Path& path, std::string_view bytes);

// Writes one rung as the HLS chunks that a relay would have served, and a playlist that lists them all.
class HlsFolder {
 public:
  explicit HlsFolder(Path folder) : folder_(std::move(folder)) {}

  Result<> add(Segment segment);
  Result<> finish();
  // After finish(). Nothing if there is no chunk.
  [[nodiscard]] std::optional<HlsVariant> variant() const;
  // Replaces the chunks by a subfolder for each of these tracks.
  Result<> split_into(const std::vector<int>& pids) const;

 private:
  Result<> write_finished_chunk();
  [[nodiscard]] std::string playlist() const;

  Path folder_;
  Chunker chunker_;
  Hls hls_;
  SegmentId count_ = 0;
  std::vector<HlsChunk> chunks_;  // Without their media.
  std::optional<HlsChunk> peak_;  // The one with the highest bitrate.
  std::int64_t bytes_ = 0;
  Duration length_{};
};

}  // namespace mixcast::past
