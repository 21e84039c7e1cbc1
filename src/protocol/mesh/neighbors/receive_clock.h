#pragma once

#include <optional>

#include "protocol/mesh/neighbors/lag.h"
#include "protocol/mesh/neighbors/neighbor_id.h"
#include "protocol/mesh/tuning.h"

namespace mixcast {

// The time up to which all that was sent to us has had its chance to arrive. Whoever is overdue by this clock
// is to blame for it.
//
// It is the latest time at which any datagram would have come, had it not queued. So it stands still while
// our own link has a hiccup, and runs late while our downlink has a queue. After a *stall*, a sudden delay on
// several paths at once, it is held back for a moment: others may have shared the stall, and are a little
// late too. So it is on a host that is short of CPU.
class ReceiveClock {
 public:
  struct Arrival {
    NeighborId from;
    Instant at;
    Duration queued{};  // Beyond the fastest datagram on its path.
    Duration spike{};   // The part of that which is new, and more than the path's jitter explains.
    // A path that has only been seen behind our own queue takes that for its base delay.
    bool calibrated = true;
  };

  // Returns the length of the stall that the datagram shows to have ended, if any.
  std::optional<Duration> note(Instant now, const Arrival& arrival) {
    if (arrival.calibrated) calibrated_at_ = arrival.at;
    if (arrival.calibrated || arrival.at - calibrated_at_ > tuning::kIdleStatusPeriod)
      until_ = std::max(until_, arrival.at - arrival.queued);
    lag_.note(now, arrival.at);
    const bool spiked = arrival.spike > kShortestStall;
    const bool shared = spiked && arrival.from != spiked_.from && arrival.at - spiked_.at < kLongestGrace;
    if (spiked) spiked_ = arrival;
    const Duration stall = std::max(shared ? arrival.queued : 0ms, now - arrival.at);
    if (stall <= kShortestStall || stall >= tuning::kLinkTimeout) return std::nullopt;
    grace_ = kLongestGrace;
    return stall;
  }
  void tick() { grace_ -= std::min(grace_, kGraceFade); }

  [[nodiscard]] Instant now() const { return until_ - held_back(); }
  [[nodiscard]] Duration held_back() const { return grace_ + lag_.strain(); }
  // How much later than others we get everything, by our own link's fault. Zero within what is usual.
  [[nodiscard]] Duration own_delay(Instant now) const {
    return now - until_ > kShortestStall ? now - until_ : 0ms;
  }
  [[nodiscard]] const Lag& lag() const { return lag_; }

 private:
  static constexpr Duration kShortestStall = tuning::kKeepalive + tuning::kTick;
  // Stalls that many hosts share are short. The grace for one fades until all offers have been renewed twice.
  static constexpr Duration kLongestGrace = 120ms;
  static constexpr Duration kGraceFade = kLongestGrace / (2 * tuning::kIdleStatusPeriod / tuning::kTick);

  Instant until_ = kLongAgo;
  Instant calibrated_at_ = kLongAgo;
  Arrival spiked_{.at = kLongAgo};
  Duration grace_{};
  Lag lag_;
};

}  // namespace mixcast
