#pragma once

#include <list>
#include <map>

#include "origin/archive/archive_chunk.h"
#include "origin/join/clip.h"

namespace mixcast {

// Reads clips of segments and of spares in any order, also while a server writes and removes files.
class ClipReader {
 public:
  explicit ClipReader(Path folder) : folder_(std::move(folder)) {}

  // Each file of that stretch, in order.
  void add_spare(std::size_t stretch, const Path& file, SegmentId first_cut) {
    files_[stretch].push_back({file, first_cut, kEnclosedBytes});
  }
  // Keeps the files of the first clips open, so that each pass reads the same while the oldest are pruned.
  void hold(std::span<const Clip> clips);
  // Nothing if its file has been removed on purpose since the clip was listed.
  [[nodiscard]] Result<std::optional<Segment>> read(const Clip& clip);

 private:
  Result<> list_segments();
  [[nodiscard]] Result<Chunk> read_file(const Path& path) const;
  [[nodiscard]] std::span<const ChunkFile> files_around(const Clip& clip);
  [[nodiscard]] const Result<Chunk>& load(const ChunkFile& file);

  Path folder_;
  std::map<std::string, std::shared_ptr<Fd>> held_;
  std::map<std::size_t, std::vector<ChunkFile>> files_;  // By stretch.
  std::map<std::string, SegmentId> last_numbers_;        // Of the files that have been read.
  std::list<std::pair<Path, Result<Chunk>>> loaded_;     // The latest that was used comes first.
};

}  // namespace mixcast
