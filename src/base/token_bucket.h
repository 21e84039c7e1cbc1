#pragma once

#include <algorithm>

#include "base/units.h"

namespace mixcast {

// An allowance that refills at a steady rate, and holds one second's worth.
class TokenBucket {
 public:
  // The share of a full bucket that is left.
  [[nodiscard]] double level(Instant now) const {
    return 1 - std::chrono::duration<double>(std::max(full_at_ - Precise{now}, {})).count();
  }
  // Takes `amount` from a bucket that refills by `per_second`, unless too little is left. With a
  // smaller `burst`, only so much of the second's worth can be taken at once.
  bool take(Instant now, double amount, double per_second, Duration burst = 1s) {
    const Precise wanted = std::max(full_at_, Precise{now}) + Nanos{std::int64_t(1e9 * amount / per_second)};
    if (wanted > now + burst) return false;
    full_at_ = wanted;
    return true;
  }

 private:
  using Nanos = std::chrono::nanoseconds;
  using Precise = std::chrono::time_point<HostClock, Nanos>;

  Precise full_at_{Nanos::min() / 4};
};

}  // namespace mixcast
