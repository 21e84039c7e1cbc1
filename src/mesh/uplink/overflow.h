#pragma once

#include <algorithm>

#include "base/units.h"

namespace mixcast {

// Whether the modem's buffer may be a short one that overflows: many datagrams are lost, and no long queue
// explains it. A bad radio looks the same, so this is only a reason to take a small queue seriously.
class Overflow {
 public:
  void note_sent() { loss_ -= loss_ / kWindow; }
  void note_lost(Instant now, int datagrams) {
    if (now < explained_until_) return;
    loss_ = std::min(loss_ + datagrams / kWindow, 2 * kHeavy);
    if (loss_ > kHeavy) suspected_until_ = now + kRemembered;
  }
  void note_long_queue(Instant now) {
    *this = {};
    explained_until_ = now + kRemembered;
  }

  [[nodiscard]] bool suspected(Instant now) const { return now < suspected_until_; }

 private:
  // Bursts of an ordinary 2% seldom reach it. Beside TCP in a 20 ms buffer we lost 10 to 30%.
  static constexpr double kHeavy = 0.08;
  static constexpr double kWindow = 256;  // Datagrams.
  static constexpr Duration kRemembered = 5s;

  double loss_ = 0;
  Instant suspected_until_ = kLongAgo;
  Instant explained_until_ = kLongAgo;
};

}  // namespace mixcast
