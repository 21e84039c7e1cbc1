#pragma once

#include <algorithm>
#include <optional>

#include "base/units.h"

namespace mixcast::lab {

// A viewer catches up for this long when a stretch begins.
inline constexpr Duration kCatchUp = 2s;

// One played segment.
struct Play {
  Duration born{};
  Duration age{};
  bool catching_up = false;  // Played in its stretch's first 2 s, when the age may fall at any pace.
};

// The contract's first kind of glitch: two segments played since the last one differ in age by more than
// 100 ms plus a tenth of the time between their births.
//
// Comparing all pairs needs only two numbers: the lowest of (age - born / 10) for rises, and the highest of
// (age + born / 10) for falls.
class Pace {
 public:
  // For each play in turn. If it is a glitch, tells the time lost, which is 0 for a fall.
  [[nodiscard]] std::optional<Duration> glitch(const Play& play) {
    const Bounds own{.lowest = play.age - play.born / 10, .highest = play.age + play.born / 10};
    const Bounds before = since_glitch_.value_or(own);
    const Duration rise = own.lowest - before.lowest;
    const Duration highest = play.catching_up ? own.highest : std::max(own.highest, before.highest);
    if (rise > kTolerance || highest - own.highest > kTolerance) {
      since_glitch_ = own;
      return rise > kTolerance ? rise : 0s;
    }
    since_glitch_ = {std::min(own.lowest, before.lowest), highest};
    return std::nullopt;
  }
  // After a glitch of another kind, or an excused segment.
  void restart() { since_glitch_.reset(); }

 private:
  static constexpr Duration kTolerance = 100ms;

  struct Bounds {
    Duration lowest;
    Duration highest;
  };

  std::optional<Bounds> since_glitch_;
};

}  // namespace mixcast::lab
