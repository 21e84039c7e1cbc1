#pragma once

#include "protocol/mesh/swarm.h"

namespace mixcast {

// A picture stands still for this long rather than skip the rest of a rung.
inline constexpr Duration kLongestStall = 2800ms;

// Time to fetch a past switch point in a new rung, through an empty downlink.
inline constexpr Duration kRungFetch = 700ms;

// The serial in that swarm of the first switch point from that birth on. It is a guess until a packet of it
// comes.
[[nodiscard]] SegmentId switch_point_in(const Swarm& swarm, Instant born);

// The serial at which the wants of a rung that is being left end. No packet of that switch point may ever
// come.
[[nodiscard]] SegmentId end_of_rung(const Store& store, Instant switch_point);

// The birth of the last piece that playback can reach without a gap, if it goes over to `next` at `cut` or
// sooner.
[[nodiscard]] Instant held_across(const Playback& playback, const Store& next, Instant cut);

// How a viewer leaves a rung that comes slower than it plays. A way that skips nothing is taken even if the
// picture stands still a little longer.
struct Escape {
  enum class Way {
    kBack,    // It fetches the last switch point that it has not played, and waits there for it.
    kFinish,  // It fetches the old rung up to the next switch point.
    kSkip,    // It gives up the pictures before the next switch point.
  };

  Way way = Way::kSkip;
  Instant from = kNever;  // The switch point is the first from this birth on.
  Duration skipped{};
  bool leans = false;  // See Lean.
  Duration queue{};
};

// `slowness`: the old rung's rate over the downlink's. `queue`: what waits in the downlink's buffer.
[[nodiscard]] Escape plan_escape(Instant now, const Playback& playback, double slowness, Duration queue);

}  // namespace mixcast
