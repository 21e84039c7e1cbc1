#pragma once

#include "platform/os/system.h"

namespace mixcast {

// Each of an archive's two writers keeps the highest number that it has synced in a file `newest`, so that a
// reader can tell a damaged or lost end from a torn write. The file is written after the sync, and is not
// synced itself. So a power cut may leave it behind, but it is never ahead.
class Newest {
 public:
  // Of the folder, when the file was written. A copy keeps that word for ever.
  enum class Use { kUnsaid, kRunning, kStopped };

  explicit Newest(const Path& folder);

  // It never falls.
  void advance(SegmentId synced);
  // Though the number has not risen, or is 0.
  void write();
  // It leaves a file alone that the disk has refused.
  void note_use(Use use);
  [[nodiscard]] Use use() const { return use_; }
  // 0 if the file is missing or damaged.
  [[nodiscard]] SegmentId number() const { return number_; }
  // Fails if the file is there, and the disk has refused it.
  [[nodiscard]] const Result<>& was_read() const { return was_read_; }
  [[nodiscard]] const Path& path() const { return path_; }

 private:
  Path path_;
  SegmentId number_ = 0;
  Use use_ = Use::kUnsaid;
  Result<> was_read_;
  Fd file_;
};

// The highest number that anything in the folder proves to have been synced: that file or a note. If those
// cannot be read, any number may have been.
[[nodiscard]] SegmentId highest_synced(const Path& folder);

}  // namespace mixcast
