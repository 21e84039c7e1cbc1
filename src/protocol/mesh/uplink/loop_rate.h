#pragma once

#include "base/units.h"

namespace mixcast {

// The rate that a server's CPU can sustain, which may be less than its line carries.
//
// While work waits for the loop without a break, the bytes that leave are all that it can do. If they fall
// short of the rate that it was allowed, they become its limit. A loop that keeps up is never limited,
// however little it sends. Whatever took the CPU may go away, so the limit grows back along a cubic curve. A
// keyframe that still finds the loop too slow begins that curve anew, before more is granted than can be
// delivered.
class LoopRate {
 public:
  [[nodiscard]] Rate limit() const { return limit_; }

  void note_sent(std::size_t bytes) { bytes_ += static_cast<std::int64_t>(bytes); }
  // `behind`: how long the oldest work has waited. `line`: the rate that it may send at, but for this limit.
  void tick(Instant now, Duration behind, Rate line);

 private:
  void cut(Instant now, Rate achieved);

  static constexpr Rate kUnlimited{INT64_MAX};

  Rate limit_ = kUnlimited;
  Rate cut_to_;
  Instant cut_ = kLongAgo;
  Instant growing_since_ = kLongAgo;
  Instant ticked_ = kLongAgo;
  // Since the loop last kept up.
  Duration busy_{};
  int ticks_ = 0;
  std::int64_t bytes_ = 0;
};

}  // namespace mixcast
