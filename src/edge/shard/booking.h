#pragma once

#include "base/units.h"

namespace mixcast {

// The share of the counted places that can be relied on. The count rests on what viewers believe of their
// uplinks, so this falls while their pieces come late, and recovers slowly.
class Booking {
 public:
  // After uplinks have fallen together. Their estimates take seconds to get to the bottom.
  static constexpr double kAfterShock = 0.6;

  // Call it a few times a second, with how many of so many viewers are late or lack a lane.
  void follow(Instant now, int late, int viewers);
  void note_shock(Instant now);

  [[nodiscard]] double share() const { return share_; }
  [[nodiscard]] bool is_short(Instant now) const;
  [[nodiscard]] bool is_shocked(Instant now) const;

 private:
  double share_ = 1;
  Instant followed_ = kLongAgo;
  Instant cut_ = kLongAgo;
  Instant short_ = kLongAgo;
  Instant shocked_ = kLongAgo;
};

}  // namespace mixcast
