#pragma once

#include "origin/archive/kept/files.h"
#include "origin/archive/retention.h"

namespace mixcast {

// A standby keeps all of its input, and most of that only repeats what its partner has published.

// Removes such files where room is short: with --keep-mb, or on a disk that is nearly full. A file goes only
// if the segments are unbroken from kMostSkew before it to as long after, and an export would take nothing
// from it.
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
  std::set<Path> needed_;
};

// How far the input of any server with partners is here, if some of it was read between those times.
[[nodiscard]] std::optional<EventTime> partners_input_reaches(const Path& data, EventTime from, EventTime to);

// Whether the file may hold input that was published too.
[[nodiscard]] bool may_repeat_segments(const Path& file, const Held& held);

}  // namespace mixcast
