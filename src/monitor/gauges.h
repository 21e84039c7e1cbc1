#pragma once

#include <functional>

#include "mesh/origin.h"
#include "mesh/viewer_types.h"
#include "monitor/input_meter.h"
#include "monitor/vitals.h"
#include "tracker/tracker.h"

// Each role's statistics, as metrics and a verdict on its health.
namespace mixcast {

// Takes a role's vitals, once a second.
using Report = std::function<void(Vitals)>;

// A tracker is healthy once it has heard of an origin.
Vitals tracker_vitals(const Tracker& tracker, const AudienceSummary& all);

// For ViewerOptions::on_stats. A viewer is healthy while it plays.
std::function<void(const ViewerStats&)> report_viewer(Report report);

// An origin is healthy while it publishes.
class OriginGauge {
 public:
  explicit OriginGauge(const OriginConfig& config)
      : uplink_(config.uplink), delay_(config.event.delay.value_or(kMaxDelay)) {}

  void note(Instant now, const Segment& published) { input_.add(now, published); }
  [[nodiscard]] Vitals vitals(Instant now, const OriginStats& stats) const;
  [[nodiscard]] const InputMeter& input() const { return input_; }

 private:
  Rate uplink_;
  Duration delay_;
  InputMeter input_;
};

}  // namespace mixcast
