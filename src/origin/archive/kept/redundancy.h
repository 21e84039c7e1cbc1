#pragma once

#include "origin/archive/kept/files.h"
#include "origin/archive/retention.h"

namespace mixcast {

// A standby keeps all of its input, and most of that only repeats what its partner has published.

// Removes such files where room is short: with --keep-mb, or on a disk that is nearly full. A file goes only
// if an export would take nothing from it, and the segments have no gap or seam for so long before and after
// it that the other files can still prove and cut any seam.
class Thinner {
 public:
  static constexpr std::uint64_t kShortOfRoom = 1 << 30;

  Thinner(Path data, Retention retention, Disk& disk)
      : data_(std::move(data)), retention_(retention), disk_(disk) {}

  // Judges one file, and returns false if there was none to judge. It blocks on the disk.
  bool step();

 private:
  Path data_;
  Retention retention_;
  Disk& disk_;
  std::map<Path, EventTime> needed_;  // Until the segments reach that birth.
};

// The Thinner's test of one file, against segments in the order of their numbers.
[[nodiscard]] bool only_repeats(std::span<const Segment> cuts, std::span<const Segment> segments);

// Whether the file may hold input that was published too.
[[nodiscard]] bool may_repeat_segments(const Path& file, const Held& held);

}  // namespace mixcast
