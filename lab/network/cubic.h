#pragma once

#include <algorithm>
#include <cmath>

#include "base/units.h"

namespace mixcast::lab {

// The congestion window of CUBIC (RFC 9438), in segments.
class Cubic {
 public:
  void note_delivery(Instant now) {
    if (peak_ == 0) {
      ++window_;
      return;
    }
    as_reno_ += 0.53 / window_;
    const double since = to_seconds(now - backed_off_);
    const double cubic = peak_ + 0.4 * std::pow(since - std::cbrt(peak_ * 0.3 / 0.4), 3);
    window_ = std::clamp(std::max(cubic, as_reno_), window_, window_ + 0.5);
  }

  // Losses within one `round_trip` count as one.
  void note_loss(Instant now, Duration round_trip) {
    if (now - backed_off_ < round_trip) return;
    backed_off_ = now;
    peak_ = window_;
    as_reno_ = window_ = std::max(window_ * 0.7, 2.0);
  }

  [[nodiscard]] bool has_room(std::size_t in_flight) const {
    return static_cast<double>(in_flight) + 1 <= window_;
  }

 private:
  double window_ = 10;
  double peak_ = 0;
  double as_reno_ = 0;
  Instant backed_off_ = kLongAgo;
};

}  // namespace mixcast::lab
