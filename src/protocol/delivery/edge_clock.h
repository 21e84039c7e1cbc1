#pragma once

#include <algorithm>
#include <optional>

#include "base/units.h"

namespace mixcast::delivery {

// The event's time, as one edge tells it. Each time was read before it came, and after its request was made.
// The first bound is the estimate. The second says how much older than estimated everything may be, as after
// a freeze of the page.
class EdgeClock {
 public:
  // For a clock frame. Returns its time by our clock.
  Instant note(Instant now, EventTime time, Instant asked) {
    if (doubt_) offset_ -= (now - told_) / kDriftDivisor;
    told_ = now;
    const Instant at = place(now, time);
    const Duration most = std::max<Duration>(at - asked, 0ms);
    doubt_ = std::min(doubt_.value_or(most), most);
    return at;
  }

  // For any time of the event that has passed. Returns it by our clock.
  Instant place(Instant now, EventTime time) {
    const Duration offset = std::max(offset_, time.time_since_epoch() - now.time_since_epoch());
    if (doubt_) doubt_ = std::max<Duration>(*doubt_ - (offset - offset_), 0ms);
    offset_ = offset;
    return Instant{time.time_since_epoch() - offset};
  }

  // None until the edge has told the time.
  [[nodiscard]] std::optional<Duration> doubt() const { return doubt_; }

 private:
  // Two quartz clocks differ by up to 200 ppm. The estimate gives way at this pace, or drift would look like
  // a queue.
  static constexpr int kDriftDivisor = 5000;

  Duration offset_ = kLongAgo.time_since_epoch();  // From our clock to the event's.
  std::optional<Duration> doubt_;
  Instant told_;
};

}  // namespace mixcast::delivery
