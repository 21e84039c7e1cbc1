#pragma once

#include "origin/archive/disk.h"
#include "origin/archive/kept/files.h"
#include "origin/failover/io.h"

namespace mixcast::standby {

// Shows the spares in a folder (origin/archive/kept/files.h) to a Copier as if they were segments. Every call
// may block on the disk, and returns what the copier should be told.
//
// A cut's number is its own plus its writer's range, which comes from the salt. Its run names its file (first
// cut; format and salt), and `known.number` is its record's offset. So a copy goes to the same place in the
// same file, and that also repairs a rotten record.
//
// A kSpare note is a file's mark: `from` and `number` are its first and last cut, `time` is the last birth,
// and `term` is 1 once it is sealed. Its event is a SpareName.
// It comes before the cuts, so that a copy which breaks off shows as a loss.
class SpareStore {
 public:
  SpareStore(Path data, Disk& disk) : data_(std::move(data)), disk_(disk) {}

  Result<std::vector<Input>> take_stock();
  [[nodiscard]] std::vector<Input> carry_out(const Read& read);
  [[nodiscard]] std::vector<Input> carry_out(const Write& write);
  [[nodiscard]] std::vector<Input> carry_out(const Note& note);
  // Segments come first.
  [[nodiscard]] bool has_room() const;

  // For what this server's own keeper has just written. It gives the cuts their numbers for the copier.
  [[nodiscard]] std::vector<Input> note_written(KeptCommit& commit);

 private:
  struct File {
    Path path;
    SegmentId last = 0;
  };

  void remember(const Path& file, SegmentId last_cut);
  [[nodiscard]] bool was_let_go(const Path& file);
  Result<> store(const Path& file, std::size_t offset, std::span<const Segment> cuts);

  Path data_;
  Disk& disk_;
  std::map<SegmentId, File> files_;  // By their first numbers.
  std::set<Path> needless_;
  std::size_t needless_bytes_ = 0;
  std::optional<Note> untold_mark_;
};

}  // namespace mixcast::standby
