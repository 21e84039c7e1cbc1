#pragma once

#include <algorithm>

#include "protocol/mesh/tuning.h"

namespace mixcast {

// How much later than usual a segment may come for the stream's own unevenness.
//
// A fully booked uplink passes the stream on at its mean rate over kBookable. So a keyframe of 200 kB takes
// half a second, and the frames behind it queue. Along a lane that is paid only once, at the slowest uplink
// (network calculus: "pay bursts only once"). One leaky bucket at that rate therefore bounds the delay at
// every depth, and lateness within the bound is no sign of a fault.
struct Burst {
  static constexpr Duration kCalm = 60ms;
  // Headers can be made up, and an encoder can exceed its mean for long.
  static constexpr Duration kLongest = 1s;

  Duration queued{};    // Behind earlier segments.
  Duration own{};       // For its own bytes.
  Duration interval{};  // Of the stream. At a low frame rate, every segment takes long.

  [[nodiscard]] Duration total() const { return queued + own; }
  // Whether its age says anything about the paths that it took.
  [[nodiscard]] bool calm() const { return total() < std::max(kCalm, interval); }
  // Of a segment that is born `later` than this one.
  [[nodiscard]] Burst next(Duration later, std::int64_t bytes, Rate stream) const {
    if (stream == Rate{}) return {};
    return {std::clamp<Duration>(total() - later, 0ms, kLongest),
            std::min((stream * (1 / tuning::kBookable)).time_for(bytes), kLongest)};
  }
};

}  // namespace mixcast
