#pragma once

#include <algorithm>
#include <chrono>

#include "base/units.h"

namespace mixcast {

// The kernel stamps datagrams by the wall clock, which may jump. This moves a stamp to the host's clock, and
// believes it only if the two clocks have kept in step since the socket was last empty.
class ArrivalClock {
 public:
  ArrivalClock(Instant now, Duration wall) : now_(now), wall_(wall), settled_zero_(zero()) {}

  // Both clocks, just after reading the socket.
  void set_time(Instant now, Duration wall) {
    now_ = now;
    wall_ = wall;
  }
  void note_socket_empty() { settled_zero_ = zero(); }

  [[nodiscard]] Instant arrival(Duration stamp) const {
    const bool jumped = std::chrono::abs(zero() - settled_zero_) > 1ms;
    return jumped ? now_ : std::min(now_, zero() + stamp);
  }

 private:
  // When the wall clock read zero.
  [[nodiscard]] Instant zero() const { return now_ - wall_; }

  Instant now_;
  Duration wall_;
  Instant settled_zero_;
};

}  // namespace mixcast
