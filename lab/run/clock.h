#pragma once

#include <chrono>
#include <thread>

#include "base/units.h"

namespace mixcast::lab {

// The checker's clock.
class RunClock {
 public:
  explicit RunClock(Duration now) : zero_(Steady::now() - now) {}

  [[nodiscard]] Duration now() const { return std::chrono::duration_cast<Duration>(Steady::now() - zero_); }
  void sleep_until(Duration at) const { std::this_thread::sleep_until(zero_ + at); }

 private:
  using Steady = std::chrono::steady_clock;
  Steady::time_point zero_;
};

// Lets the calling thread run ahead of the hosts that it times, if the user may do that. What it starts does
// not inherit this.
void make_thread_urgent();

}  // namespace mixcast::lab
