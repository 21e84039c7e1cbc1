#pragma once

#include <algorithm>

#include "base/units.h"

namespace mixcast {

// How long datagrams lie unread on this host. It shows when the host is short of CPU, and then whatever it
// does about lateness only makes it later.
class Lag {
 public:
  void note(Instant now, Instant arrived) {
    const Duration lag = now - arrived;
    if (lag > kPause) resumed_ = now;
    if (arrived < resumed_) return;
    worst_ += (lag - worst_) / (lag > worst_ ? 8 : 128);
  }

  // Lately.
  [[nodiscard]] Duration worst() const { return worst_; }
  // How much more patience that calls for. The hosts before us on a lane may well be as late as we are.
  [[nodiscard]] Duration strain() const { return std::clamp<Duration>(15 * (worst_ - kUsual), 0ms, 250ms); }

 private:
  static constexpr Duration kUsual = 8ms;
  // What waited through a pause says nothing about the CPU.
  static constexpr Duration kPause = 200ms;

  Duration worst_{};
  Instant resumed_ = kLongAgo;
};

}  // namespace mixcast
