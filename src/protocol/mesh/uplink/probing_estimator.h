#pragma once

#include "protocol/mesh/uplink/estimator.h"
#include "protocol/mesh/uplink/rate_estimator.h"

namespace mixcast {

// For a viewer whose datagrams leave as they are sent. It decides when to probe:
//
//   echoes -> QueueGauge --readings--> RateEstimator --rate--> Pacer
//   pings  -> Probe ------results---->
//
// A probe is sized by the noise that the last one met, so a clean line is measured in a few dozen packets. It
// is also bounded by the stream's rate, which is all that a neighbor's downlink is known to carry.
// While the estimate is in doubt, probes follow each other, padded as needed. After that they ride on bursts
// of coded packets, which cost nothing, and padding is held to a few kbit/s.
// Probes pass through the host's CPU, so that needs no limit of its own.
class ProbingEstimator final : public Estimator {
 public:
  explicit ProbingEstimator(UplinkState& state) : state_(state) {}

  [[nodiscard]] Rate line() const override { return std::min(estimator_.rate(), state_.cap); }

  void note_sent(Instant now, std::size_t bytes) override;
  void handle_feedback(Instant now, const QueueGauge::Feedback& feedback, int neighbors,
                       bool served) override;
  void tick(Instant now) override;

  [[nodiscard]] bool probe_due(Instant now) const override;
  void start_probe(Instant now, std::span<const NeighborId> witnesses, const ProbePaths& paths) override;
  [[nodiscard]] bool wants_load() const override { return probe_ && probe_->loading(); }
  [[nodiscard]] const Pacer* probe_pacer() const override { return wants_load() ? &probe_pacer_ : nullptr; }
  [[nodiscard]] std::optional<Probe::Ping> poll_ping(Instant now) override;
  void note_ping_sent(std::uint16_t link_counter) override;
  void handle_report(Instant now, NeighborId from, const wire::ProbeReport& report) override;
  void abandon_probe(Instant now) override;

 private:
  [[nodiscard]] bool unmeasured() const { return line() == Rate{} && state_.cap > Rate{}; }
  [[nodiscard]] Rate probe_pace() const;
  [[nodiscard]] std::int64_t probe_load(Duration error) const;
  [[nodiscard]] Rate expected() const;
  [[nodiscard]] Duration rest(bool riding) const;
  void end_probe(Instant now, const Probe& probe);

  UplinkState& state_;
  SendHistory history_;
  QueueGauge gauge_;
  RateEstimator estimator_;

  std::optional<Probe> probe_;
  Pacer probe_pacer_;
  std::uint8_t probes_ = 0;
  int failures_ = 0;  // Of probes, in a row.
  Instant probed_ = kLongAgo;
  Duration probe_error_{};
};

}  // namespace mixcast
