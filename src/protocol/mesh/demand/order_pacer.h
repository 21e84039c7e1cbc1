#pragma once

#include <algorithm>
#include <climits>
#include <utility>

#include "base/units.h"
#include "protocol/mesh/segments/layout.h"

namespace mixcast {

// Spreads repair orders over time while our downlink drops packets.
//
// A short buffer overflows from bursts, not from load. A window cannot help there: a large one lets a whole
// keyframe come at once, and a small one carries less than the stream in a round trip, so that the viewer
// never catches up. So orders go out at the best rate that the line has lately shown, as in BBR.
class OrderPacer {
 public:
  // Both count bytes of media.
  void note_received(Instant now, int bytes, Rate stream) {
    if (const Duration span = now - counted_from_; span > kSample) {
      if (span < 1s && stream > Rate{}) best_ = std::max(best_ * kFade, received_ / stream.bytes_in(span));
      counted_from_ = now;
      received_ = 0;
    }
    received_ += bytes;
  }
  void note_ordered(Instant now, int bytes) { credit_ -= on(now) ? bytes : 0; }

  // How many packets may be ordered now. `lanes`: the share of the stream that comes without an order.
  [[nodiscard]] int allowance(Instant now, double loss, Rate stream, double lanes) {
    const Duration passed = std::min<Duration>(now - std::exchange(refilled_, now), 1s);
    if (loss > kLossy && stream > Rate{}) until_ = now + kHold;
    if (!on(now)) return INT_MAX;
    const double pace = std::max(kLeastPace, best_) * (loss < kLossy / 2 ? kProbingGain : 1) - lanes;
    const double most = std::max<double>(stream.bytes_in(kBurst), 2 * kPacketBytes);
    credit_ = std::min(credit_ + pace * stream.bytes_in(passed), most);
    return credit_ < most / 2 ? 0 : static_cast<int>(credit_ / kPacketBytes) + 1;
  }
  [[nodiscard]] bool on(Instant now) const { return now < until_; }

 private:
  static constexpr double kLossy = 0.08;
  static constexpr Duration kHold = 3s;
  static constexpr double kLeastPace = 1.3;    // In streams.
  static constexpr double kProbingGain = 1.6;  // While nothing is dropped, the line may well be faster.
  static constexpr Duration kBurst = 50ms;     // Of the stream.
  static constexpr Duration kSample = 250ms;
  static constexpr double kFade = 0.99;  // With each sample.

  Instant until_ = kLongAgo;
  Instant refilled_ = kLongAgo;
  double credit_ = 0;
  Instant counted_from_ = kLongAgo;
  double received_ = 0;
  double best_ = 0;  // In streams.
};

}  // namespace mixcast
