#pragma once

#include "base/trace.h"
#include "protocol/wire/messages.h"

namespace mixcast {

// Whether there is poison in the mesh. Whoever meets some raises the alarm, and tells its neighbors in every
// status. An alarm cannot be proved, so a viewer that has met none takes it up only from a majority of its
// neighbors. Real poison mostly reaches a majority at once, by way of mixes, and then a joiner never takes a
// mix at all. Poison that reaches fewer finds more victims, until they make a majority.
class Alarm {
 public:
  static constexpr Duration kLength = 10min;
  static_assert(kLength <= UINT8_MAX * wire::kAlarmStep);

  void raise(Instant now) {
    if (!on(now)) MIXCAST_TRACE("alarm.raised", {"heard", false});
    until_ = now + kLength;
  }
  // Each hop takes a step off, so that an alarm cannot keep itself alive by going round.
  void hear(Instant now, Duration left) {
    if (!on(now) && left > wire::kAlarmStep) MIXCAST_TRACE("alarm.raised", {"heard", true});
    until_ = std::max(until_, now + std::min(left, kLength) - wire::kAlarmStep);
  }

  [[nodiscard]] bool on(Instant now) const { return now < until_; }
  [[nodiscard]] Duration left(Instant now) const { return std::max<Duration>(until_ - now, 0ms); }

 private:
  Instant until_ = kLongAgo;
};

}  // namespace mixcast
