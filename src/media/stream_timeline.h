#pragma once

#include <map>

#include "media/access_unit.h"
#include "media/ts_packet.h"

namespace mixcast {

// Puts all tracks' units on one time axis, which begins at the first DTS and neither wraps nor jumps.
//
// A step that jitter, a still picture or a pause in the audio can explain is kept as it is, so `time` may
// fall a little. After any other the track goes on where the stream had got to. Tracks that jump alike keep
// their distance, and a track whose clock is far from the others' is moved to them.
class StreamTimeline {
 public:
  static constexpr std::int64_t kMostStepBack = kTsTicksPerSecond / 2;
  static constexpr std::int64_t kMostStepAhead = 10 * kTsTicksPerSecond;

  // Sets `time` and `jumps`. Data tracks, whose timestamps may lie anywhere, do not `lead` other tracks.
  void place(AccessUnit& unit, bool leads);
  // Gives a unit without any timestamp those of the stream's latest.
  void place_unstamped(AccessUnit& unit) const;

 private:
  struct Point {
    std::int64_t dts = 0;
    std::int64_t time = 0;
    std::int64_t end = 0;

    [[nodiscard]] std::int64_t time_of(std::int64_t other) const { return time + ticks_between(dts, other); }
  };

  [[nodiscard]] std::int64_t time_for(const AccessUnit& unit, const Point* before) const;

  std::map<int, Point> tracks_;  // Each one's latest unit, by PID.
  std::optional<Point> latest_;  // Of those that lead.
};

}  // namespace mixcast
