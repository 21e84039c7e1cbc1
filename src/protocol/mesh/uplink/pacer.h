#pragma once

#include <algorithm>

#include "base/units.h"

namespace mixcast {

// A leaky bucket that stands for the modem's buffer: it knows when a line of the given rate will have sent
// all that it was handed, and lets datagrams out only a little ahead of that. So they wait with us, where the
// most urgent can go first.
class Pacer {
 public:
  [[nodiscard]] bool may_send(Instant now) const { return drained_at_ - now < burst_; }
  // When to go on after may_send() has turned false.
  [[nodiscard]] Instant resume_at() const { return drained_at_ - kBurst / 2; }
  // For how long the line has had no rest.
  [[nodiscard]] Duration busy_for(Instant now) const { return now < drained_at_ ? now - busy_since_ : 0ms; }
  [[nodiscard]] Duration burst() const { return burst_; }

  void note_sent(Instant now, std::size_t bytes, Rate rate) {
    if (drained_at_ < now) drained_at_ = busy_since_ = now;
    drained_at_ += rate.time_for(static_cast<std::int64_t>(bytes));
  }
  void note_drained_at(Instant time) { drained_at_ = time; }
  // The host may take this long to come back, and the line should not stand idle meanwhile.
  void set_lag(Duration lag) { burst_ = std::clamp<Duration>(lag + 1ms, kBurst, kLongestBurst); }

 private:
  // How far ahead of the line we send. It saves wakeups, and is all the queue that we cause.
  static constexpr Duration kBurst = 6ms;
  static constexpr Duration kLongestBurst = 22ms;  // Less than what passes for a queue.

  Instant drained_at_ = kLongAgo;
  Instant busy_since_ = kLongAgo;
  Duration burst_ = kBurst;
};

}  // namespace mixcast
