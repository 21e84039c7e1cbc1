#pragma once

#include <algorithm>
#include <utility>

#include "protocol/mesh/tuning.h"

namespace mixcast {

// How often a neighbor has promised to send us something.
enum class Cadence {
  kPulse,      // As a root may, whose failure is many's: see Succession.
  kKeepalive,  // As a supplier does to its receivers, and a root to the origin.
  kStatus,     // As everyone does.
};

// Tells a neighbor that has failed from one that is merely late.
//
// It follows Chen, Toueg and Aguilera's heartbeat detector: a neighbor is *suspect* once its next datagram is
// overdue by a margin, and the margin is a multiple of the path's measured jitter (RFC 3550's). Suspicion
// only moves orders elsewhere, and ends with the next timely datagram. The link itself lasts until
// kLinkTimeout.
//
// Time is the receive clock (see ReceiveClock), so our own hiccups blame nobody.
class FailureDetector {
 public:
  FailureDetector() = default;
  // Until the path has been measured, `jitter` is a guess from our other paths.
  FailureDetector(Instant now, Duration jitter) : fresh_(now), jitter_(jitter) {}

  // The datagram took `queued` longer than the fastest on this path.
  void note_arrival(Instant arrived, Duration queued) {
    const Duration change = std::chrono::abs(queued - std::exchange(queued_, queued));
    // A plain mean at first, or a joiner would take a busy radio for a calm line for seconds.
    if (arrivals_ > 0) jitter_ += (change - jitter_) / (arrivals_ + kGuessWeight);
    arrivals_ = std::min(arrivals_ + 1, kJitterSamples - kGuessWeight);
    fresh_ = std::max(fresh_, arrived - std::max<Duration>(queued - kChoked, 0ms));
  }

  // When the newest datagram came, or would have come but for a long queue.
  [[nodiscard]] Instant fresh() const { return fresh_; }
  [[nodiscard]] Duration silence(Instant clock) const { return clock - fresh_; }
  [[nodiscard]] Duration queued() const { return queued_; }
  [[nodiscard]] Duration jitter() const { return jitter_; }
  // A delay with an exponential tail exceeds this once in several thousand datagrams.
  [[nodiscard]] Duration margin() const { return std::min<Duration>(7 * jitter_, kWidestMargin); }
  // By how much a datagram that queued this long exceeds the last one and the margin.
  [[nodiscard]] Duration spike(Duration queued) const { return queued - queued_ - margin(); }
  [[nodiscard]] bool suspect(Instant clock, Cadence cadence) const {
    return silence(clock) > longest_gap(cadence) + margin();
  }

 private:
  // The two quick ones allow for a lost datagram.
  static constexpr Duration longest_gap(Cadence cadence) {
    if (cadence == Cadence::kPulse) return 2 * tuning::kTick + tuning::kPulse;
    return cadence == Cadence::kKeepalive ? 2 * tuning::kKeepalive + tuning::kTick
                                          : tuning::kIdleStatusPeriod + tuning::kKeepalive;
  }

  // Queueing beyond this counts as silence: what a choked supplier sends is of little use.
  static constexpr Duration kChoked = 150ms;
  // The neighbor writes the stamps that the jitter is measured by.
  static constexpr Duration kWidestMargin = 400ms;

  static constexpr int kJitterSamples = 16;
  static constexpr int kGuessWeight = 2;

  Instant fresh_;
  int arrivals_ = 0;
  Duration queued_{};
  Duration jitter_{};
};

}  // namespace mixcast
