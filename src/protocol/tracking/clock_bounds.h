#pragma once

#include "base/units.h"

namespace mixcast::tracking {

// What round trips have proved about another host's clock.
//
// A reading made between our `sent` and our `arrived` confines the offset between the clocks to an interval.
// We keep the intersection of all such intervals, widened as the clocks may drift. Each end thus comes from
// the quickest trip in one direction, and a slow trip changes nothing. The estimate is the middle, which is
// wrong by half the difference between the two directions' least delays.
class ClockBounds {
 public:
  // The other clock read `reading` at some moment from `sent` to `arrived`.
  void observe(Instant sent, EventTime reading, Instant arrived);
  // The other clock may have stepped forward. The lower bound stands, unless the next reading refutes it.
  void allow_step() { high_ = low_ + 24h * 365; }
  // The other clock has reached `reading` by `now`. Only if known().
  void observe_reached(Instant now, EventTime reading);

  [[nodiscard]] bool known() const { return updated_ != kNever; }
  [[nodiscard]] EventTime estimate(Instant now) const {
    return EventTime{now.time_since_epoch() + estimate_};
  }
  // The other clock reads no more than this.
  [[nodiscard]] EventTime latest(Instant now) const;

 private:
  [[nodiscard]] Duration drift_until(Instant now) const;
  void settle(Instant now, Duration low, Duration high);

  // Offsets: the other clock minus ours.
  Duration low_{};
  Duration high_{};
  Duration estimate_{};
  Instant updated_ = kNever;
};

}  // namespace mixcast::tracking
