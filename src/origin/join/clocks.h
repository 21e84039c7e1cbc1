#pragma once

#include "origin/join/log.h"

namespace mixcast::joiner {

// A picture that two servers have dated hours or minutes apart. Either the video was shown twice while they
// were parted, or one clock was wrong.
struct Repeat {
  EventTime born;
  std::size_t stretch = 0;  // As in Clip.
  EventTime twin_born;      // In a run.
};

struct ClockDoubts {
  std::vector<Guess> guesses;
  std::vector<Repeat> repeats;  // They matter only to an export that has both.
};

// The same moment is looked for among similar births, but a server that was cut off may have gone by a wrong
// clock. This moves its births to where its pictures show them to belong. Returns where they may instead be
// a second showing of the same video. Runs come first, in the order of their numbers.
[[nodiscard]] ClockDoubts put_on_one_clock(std::span<Log> logs, Duration longest_break);

}  // namespace mixcast::joiner
