#pragma once

#include <functional>
#include <optional>
#include <span>

#include "archive/archive_chunk.h"
#include "archive/retention.h"
#include "base/segment.h"
#include "base/term.h"

namespace mixcast {

// The writing side of an archive (archive_chunk.h has the format). Every call may block on the disk.
// After a failure it must not be used again: a sync that has failed once may lie the next time.
class Archive {
 public:
  // Creates the folder if need be, locks it against other origins, and cuts off a torn last write.
  static Result<Archive> open(const Path& folder, Disk& disk, Retention retention = {});
  Archive(Archive&&) = default;
  ~Archive() { cut_tail(); }

  // They are durable when it returns.
  Result<> commit(std::span<const Segment> segments);
  // The next commit goes to a new chunk, and may have any numbers.
  void end_chunk();

  [[nodiscard]] const Path& folder() const { return folder_; }
  // A time that neither the birth nor the number, read as a time, of any stored segment is beyond.
  [[nodiscard]] std::optional<EventTime> last_stored() const { return last_stored_; }
  [[nodiscard]] Term last_term() const { return last_term_; }

 private:
  Archive(Path folder, Fd lock, Disk& disk, Retention retention)
      : folder_(std::move(folder)), lock_(std::move(lock)), disk_(disk), retention_(retention) {}

  Result<> recover();
  Result<> recover_chunk(const Path& path);
  bool open_chunk(SegmentId first);
  [[nodiscard]] bool write(const Bytes& records);
  [[nodiscard]] bool with_room(const std::function<bool()>& attempt);
  void cut_tail();
  void note_stored(const Segment& segment);

  Path folder_;
  Fd lock_;
  Disk& disk_;
  Retention retention_;
  Fd chunk_;
  Salt salt_{};
  std::size_t full_at_ = 0;  // A commit that would begin beyond this goes to a new chunk.
  std::size_t end_ = 0;
  std::size_t zeros_end_ = 0;
  SegmentId last_segment_ = -1;
  Term last_term_ = 0;
  std::optional<EventTime> last_stored_;
};

}  // namespace mixcast
