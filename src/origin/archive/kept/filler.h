#pragma once

#include "origin/archive/reel.h"

namespace mixcast {

// Puts into the reel's breaks what one stretch of kept input has and the reel lacks. It removes only a
// frame that a gap has torn, and puts its own version there.
//
// Where the pictures show which moments the stretch shares with the reel, it fills a break to the very
// packet. Otherwise it goes from a keyframe, by the timestamps unless they are `remuxed` or far apart, and
// else by the births. A lone origin's input, whose births may be from a wrong clock, goes after the segment
// that it names. Returns where it has joined two encoders.
[[nodiscard]] std::vector<Guess> fill_in(std::vector<Part>& reel, std::span<const Shot* const> kept,
                                         SegmentId after, bool remuxed);

}  // namespace mixcast
