#pragma once

#include <functional>
#include <optional>
#include <span>

#include "origin/archive/archive_chunk.h"
#include "origin/archive/high_water.h"
#include "origin/archive/index.h"
#include "origin/archive/newest.h"
#include "origin/archive/retention.h"

namespace mixcast {

// The writing side of an archive (archive_chunk.h has the format). Every call may block on the disk.
// After a failure it must not be used again: a sync that has failed once may lie the next time.
class Archive {
 public:
  // Creates the folder if need be, locks it against other origins, and sets a torn last write aside.
  // `witnessed` is a number that is known from elsewhere to have been stored.
  static Result<Archive> open(const Path& folder, Disk& disk, Retention retention = {},
                              SegmentId witnessed = 0);
  // Likewise for the second writer of that folder's archive, which stores the copies.
  static Result<Archive> open_copies(const Path& folder, Disk& disk, Retention retention = {});
  Archive(Archive&&) = default;
  ~Archive();

  // They are durable when it returns.
  Result<> commit(std::span<const Segment> segments);
  // The next commit goes to a new chunk, and may have any numbers.
  void end_chunk();
  // Notes a clean stop after the last commit, if there was one.
  Result<> note_stop();

  [[nodiscard]] const Path& root() const { return root_; }
  // Of our commits, and of all that open() found, copies included.
  [[nodiscard]] const HighWater& high_water() const { return high_water_; }

 private:
  Archive(Path root, Path folder, Fd lock, Disk& disk, Retention retention)
      : root_(std::move(root)),
        folder_(std::move(folder)),
        lock_(std::move(lock)),
        disk_(disk),
        retention_(retention),
        newest_(folder_) {}

  static Result<Archive> open_in(const Path& root, const Path& folder, Disk& disk, Retention retention,
                                 SegmentId witnessed);
  Result<> recover(SegmentId synced);
  Result<> recover_chunk(const Path& path, SegmentId synced);
  [[nodiscard]] bool set_aside(const Path& path, std::size_t offset);
  void note_long_break(const Segment& next) const;
  bool open_chunk(SegmentId first);
  [[nodiscard]] bool write(const Bytes& records);
  [[nodiscard]] bool with_room(const std::function<bool()>& attempt);
  void cut_tail();
  void close_chunk();

  Path root_;    // Of the whole archive.
  Path folder_;  // Where we write.
  Fd lock_;
  Disk& disk_;
  Retention retention_;
  Newest newest_;
  Fd chunk_;
  ChunkSummary summary_;  // Of that chunk, until it is closed.
  Salt salt_{};
  std::size_t full_at_ = 0;  // A commit that would begin beyond this goes to a new chunk.
  std::size_t end_ = 0;
  std::size_t zeros_end_ = 0;
  SegmentId last_segment_ = -1;
  HighWater high_water_;
};

}  // namespace mixcast
