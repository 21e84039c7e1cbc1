#pragma once

#include <future>

#include "base/segment.h"
#include "platform/os/system.h"

namespace mixcast {

// The latest ChunkMark, from which a lone origin that restarts goes on numbering HLS chunks.
//
// The file is never synced. So only a recent mark counts: an older one may have outlived later ones in a
// power cut, or come from a backup.
class ChunkMarkFile {
 public:
  explicit ChunkMarkFile(const Path& folder) : path_(folder / "chunk-mark") {}

  [[nodiscard]] std::optional<ChunkMark> read(EventTime now) const;
  // For each published segment. It never waits for the disk.
  void note(const Segment& segment);

 private:
  Path path_;
  Bytes unwritten_;
  std::future<void> writing_;
};

}  // namespace mixcast
