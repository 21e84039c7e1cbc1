#pragma once

#include <utility>

#include "protocol/mesh/segments/burst.h"

namespace mixcast {

// Says when to stop waiting for a lane's packets and order them elsewhere: a *hedged request*, in Dean and
// Barroso's words. Too soon costs a redundant packet; too late, and the segment joins the slowest hundredth.
//
// A lane is a queue. While it still brings earlier packets, later ones are merely behind them, for as long as
// the stream's own burst explains. Once it stands still or has passed them by, they were lost on the way, and
// their replacement gets a round trip. Each repair that proves needless adds *patience*, which fades at a
// fixed pace. That holds redundancy to about three packets a second on any network.
class RepairTimer {
 public:
  struct Lane {
    Instant due;    // When the packets would come, were the stream even.
    Instant moved;  // When the lane last brought one of them, or an earlier one.
  };

  void note_needless() { patience_ = std::min(patience_ + kPatienceStep, kMostPatience); }
  // `early`: there is upload to spare, so nothing waits for a replacement.
  void advance(Instant now, Duration jitter, bool early) {
    patience_ -= std::min(patience_, (now - std::exchange(advanced_, now)) / kPatienceFade);
    jitter_ = jitter;
    early_ = early;
  }

  [[nodiscard]] Instant overdue_at(const Lane& lane, const Burst& burst) const {
    const Instant stopped = std::max(lane.due + (early_ ? kStill : kLate), lane.moved + kStill);
    return std::min(stopped, lane.due + burst.total() + kSlowest) + margin();
  }
  // Whether a lane that is overdue has stopped, rather than lost a packet.
  [[nodiscard]] bool stalled(Instant now, const Lane& lane) const {
    return early_ && lane.moved < lane.due && now - lane.moved > kLate + margin();
  }
  // For anything that crosses the network, as in TCP's retransmission timer.
  [[nodiscard]] Duration margin() const { return patience_ + 4 * jitter_; }

 private:
  static constexpr Duration kLate = 70ms;   // A loss is noticed within a frame, and replaced in a round trip.
  static constexpr Duration kStill = 35ms;  // Longer than between two packets of a busy lane.
  static constexpr Duration kSlowest = 300ms;  // A lane that trickles is given up this long after the burst.
  static constexpr Duration kPatienceStep = 3ms;
  static constexpr int kPatienceFade = 100;
  static constexpr Duration kMostPatience = 300ms;

  Instant advanced_ = kLongAgo;
  Duration patience_{};
  Duration jitter_{};
  bool early_ = false;
};

}  // namespace mixcast
