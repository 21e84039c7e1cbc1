#pragma once

#include "lab/scenario/scenario.h"
#include "lab/source/distributions.h"

namespace mixcast::lab::web {

// The moments at which one of a browser's threads stands still, while its network goes on. They come as a
// Poisson process.
class Pauses {
 public:
  Pauses() = default;
  Pauses(double per_minute, Range<Duration> length, Random random)
      : per_minute_(per_minute), length_(length), random_(random) {}

  // When the thread can next run: `now`, unless it stands still. Time must not go back.
  [[nodiscard]] Instant runs_at(Instant now) {
    if (per_minute_ <= 0) return now;
    if (until_ == kLongAgo) until_ = now;
    while (until_ <= now) {
      from_ = until_ + from_ms(exponential(random_) * 60'000 / per_minute_);
      until_ = from_ + random_.between(length_.low, length_.high);
    }
    return now < from_ ? now : until_;
  }

 private:
  double per_minute_ = 0;
  Range<Duration> length_;
  Random random_{0};
  Instant from_ = kLongAgo;
  Instant until_ = kLongAgo;
};

}  // namespace mixcast::lab::web
