#pragma once

#include "protocol/mesh/uplink/estimator.h"
#include "protocol/mesh/uplink/rate_ramp.h"

namespace mixcast {

// For a transport with windows, which no probe gets through: echoes -> QueueGauge -> RateRamp.
class RampingEstimator final : public Estimator {
 public:
  explicit RampingEstimator(const UplinkState& state) : state_(state) {}

  [[nodiscard]] Rate line() const override { return std::min(ramp_.rate(), state_.cap); }

  void note_sent(Instant now, std::size_t bytes) override { ramp_.note_sent(now, bytes); }
  void note_held_back(Instant now, std::int64_t bytes) override { ramp_.note_held_back(now, bytes); }

  void handle_feedback(Instant now, const QueueGauge::Feedback& feedback, int neighbors,
                       bool /*served*/) override {
    if (const auto reading = gauge_.add(now, feedback, neighbors))
      ramp_.note_reading(now, *reading, gauge_.jitter());
  }

  [[nodiscard]] bool probe_due(Instant now) const override {
    const Rate enough = std::max(state_.stream * kStreamsPadded, state_.worth_finding);
    return ramp_.probe_due(now, std::min(state_.cap, enough));
  }

  void start_probe(Instant now, std::span<const NeighborId> /*witnesses*/,
                   const ProbePaths& /*paths*/) override {
    ramp_.start_probe(now);
  }

  [[nodiscard]] bool wants_load() const override { return ramp_.probing(); }
  void abandon_probe(Instant /*now*/) override { ramp_.end_probe(); }

 private:
  // A host that believes in so many streams wins receivers, and their keyframes show it the rest.
  static constexpr double kStreamsPadded = 0.75;

  const UplinkState& state_;
  QueueGauge gauge_;
  RateRamp ramp_;
};

}  // namespace mixcast
