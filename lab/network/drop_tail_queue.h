#pragma once

#include <algorithm>
#include <optional>

#include "base/units.h"

namespace mixcast::lab {

// A link's buffer. It holds no packets: first in, first out means that each one's fate is known on entry.
class DropTailQueue {
 public:
  struct Passage {
    Duration waited;  // Behind others.
    Duration leaves;  // When its last bit is out.
  };

  // `depth` is the buffer's size, as time at `rate`.
  DropTailQueue(Rate rate, Duration depth)
      : capacity_bytes_(static_cast<double>(rate.bytes_in(depth))), us_per_byte_(us_per_byte(rate)) {}

  // Nothing if the buffer is full. An idle link takes a packet however small its buffer.
  [[nodiscard]] std::optional<Passage> push(Duration now, int bytes) {
    const auto now_us = static_cast<double>(now.count());
    const double starts_us = std::max(now_us, idle_at_us_);
    if (starts_us > now_us && backlog_bytes(now_us) + bytes > capacity_bytes_) return std::nullopt;
    idle_at_us_ = starts_us + bytes * us_per_byte_;
    return Passage{.waited = whole(starts_us - now_us), .leaves = now + whole(idle_at_us_ - now_us)};
  }

  // The buffer keeps its size in bytes. What is already in it leaves as promised, at the old rate.
  void set_rate(Rate rate) {
    old_us_per_byte_ = us_per_byte_;
    old_until_us_ = idle_at_us_;
    us_per_byte_ = us_per_byte(rate);
  }

 private:
  static constexpr double kLongAgoUs = -1e18;

  static double us_per_byte(Rate rate) {
    return 8e6 / static_cast<double>(std::max<std::int64_t>(rate.bits_per_second, 1));
  }
  static Duration whole(double us) { return Duration{static_cast<std::int64_t>(us)}; }

  [[nodiscard]] double backlog_bytes(double now_us) const {
    if (now_us >= old_until_us_) return (idle_at_us_ - now_us) / us_per_byte_;
    return (old_until_us_ - now_us) / old_us_per_byte_ + (idle_at_us_ - old_until_us_) / us_per_byte_;
  }

  // Fractions of a microsecond count: at 1 Gbit/s a small packet takes less than one.
  double capacity_bytes_;
  double us_per_byte_;
  double idle_at_us_ = kLongAgoUs;
  double old_us_per_byte_ = 1;
  double old_until_us_ = kLongAgoUs;
};

}  // namespace mixcast::lab
