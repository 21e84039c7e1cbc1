#pragma once

#include <optional>
#include <span>

#include "base/result.h"
#include "protocol/tracking/beacon.h"
#include "protocol/tracking/receipt.h"

namespace mixcast::tracking {

// What one tracker told an origin that is about to begin. Clocks are upper bounds.
struct Testimony {
  Instant at;
  EventTime wall_clock;
  std::optional<Beacon> beacon;
  std::optional<EventTime> running_clock;
  std::optional<EventTime> retold_clock;
  std::optional<Receipt> receipt;
  bool is_own = false;  // That tracker shares the origin's host.
};

// What that origin knows by itself.
struct OwnKnowledge {
  EventTime wall_clock;
  std::optional<EventTime> last_stored;
  bool key_is_new = false;
  bool has_partners = false;
  // A reading that goes on from the last thing in its folder, if that is no copy and lacks nothing.
  std::optional<EventTime> resumed;
};

// Anybody can retell a clock, so that takes it only 2 s beyond the servers' wall clocks. If those are
// provably behind, it takes it this far beyond what the origin has signed. That is less than the pause that
// parts two events in an archive, and yet passes the numbers of a run of 600,000 segments whose start is all
// that is known.
inline constexpr Duration kMostHearsay = 10min;

// What the event clock may safely read at `now`, or why that cannot be told. In order of preference:
//  1. the running clock of a tracker that heard the newest known run;
//  2. the clock that viewers of that run tell, within limits, or a tracker's wall clock if that is later;
//  3. a tracker's wall clock that a second host confirms. With partners, our own tracker's yields to
//     an earlier one;
//  4. the resumed clock, if that wall clock is far behind, as after a fast one has been set right;
//  5. for a key that was never used, where any number is safe: the earliest of the trackers' wall clocks.
// None is believed if it is behind the disk, a beacon or a receipt: these may be old, so they can refute a
// reading but never supply one. Nor is our own wall clock more than a witness, so setting it back changes
// nothing.
[[nodiscard]] Result<EventTime> choose_run_start(Instant now, std::span<const Testimony> testimonies,
                                                 const OwnKnowledge& own);

// The run's first number: `start` in milliseconds, or after a long wait a little less, so that the input that
// has waited can be numbered at once. No run has used those numbers, unless one began during the wait.
[[nodiscard]] SegmentId first_number(EventTime start, Duration waited, std::span<const Testimony> testimonies,
                                     const OwnKnowledge& own);

}  // namespace mixcast::tracking
