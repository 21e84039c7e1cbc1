#pragma once

#include "protocol/mesh/neighbors/failure_detector.h"
#include "protocol/mesh/neighbors/loss_detector.h"
#include "protocol/mesh/neighbors/receive_clock.h"

namespace mixcast {

// The least one-way delay lately seen on a path, between two unrelated clocks, as in LEDBAT (RFC 6817).
// Whatever a datagram takes beyond that, it spent in queues.
class BaseDelay {
 public:
  [[nodiscard]] Duration excess(Instant now, const wire::Echo& echo);

 private:
  wire::Stamp newer_ = 0;
  wire::Stamp older_ = 0;
  Instant renew_at_ = kLongAgo;
};

// All that we have measured of one neighbor: how far away it is, whether it is alive, what it loses, and how
// well it has kept its word. Only Neighborhood writes it.
class PathHealth {
 public:
  PathHealth() = default;
  // `round_trip` is the handshake's, and `jitter` a guess from our other paths.
  PathHealth(Instant now, Duration round_trip, Duration jitter);

  // For each datagram. Returns what it shows about our own link.
  [[nodiscard]] ReceiveClock::Arrival note_datagram(Instant arrived, std::uint64_t counter,
                                                    wire::Stamp stamp);
  // Our own downlink had no queue when that datagram came, so the base delay is the path's own.
  void note_calibrated() { calibrated_ = true; }
  // For the echo in the newest datagram.
  void note_echo(Instant arrived, const wire::Echo& echo);
  [[nodiscard]] std::optional<wire::Missing> poll_lost(Instant now) { return losses_.poll_lost(now); }
  void back_off(Instant until) { backoff_until_ = std::max(backoff_until_, until); }
  void end_back_off() { backoff_until_ = kLongAgo; }
  void penalize(Duration penalty) { penalty_ = std::max(penalty_, penalty); }
  void note_delivery();
  void tick();

  [[nodiscard]] Instant heard() const { return heard_; }
  [[nodiscard]] const std::optional<wire::Echo>& echo() const { return echo_; }
  [[nodiscard]] Duration round_trip() const { return round_trip_; }
  [[nodiscard]] Duration least_round_trip() const { return std::min(least_round_trip_, round_trip_); }
  [[nodiscard]] Duration one_way() const { return round_trip_ / 2; }
  [[nodiscard]] const FailureDetector& liveness() const { return liveness_; }
  // How many of its datagrams have not come, ever.
  [[nodiscard]] std::uint64_t missing() const { return losses_.missing(); }
  // It has just turned an order down or left one unanswered, and gets no other.
  [[nodiscard]] bool backing_off(Instant now) const { return now < backoff_until_; }
  // Added to whatever it offers, for having turned out worse than its word. It fades.
  [[nodiscard]] Duration penalty() const { return penalty_; }
  // Any packet that we ordered, ever.
  [[nodiscard]] bool has_delivered() const { return delivered_; }

 private:
  Instant heard_;
  Duration round_trip_{};
  Duration least_round_trip_ = Duration::max();
  std::optional<wire::Echo> echo_;
  FailureDetector liveness_;
  LossDetector losses_;
  BaseDelay base_delay_;
  Instant backoff_until_ = kLongAgo;
  Duration penalty_{};
  bool calibrated_ = false;
  bool delivered_ = false;
};

}  // namespace mixcast
