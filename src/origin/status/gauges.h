#pragma once

#include <functional>

#include "edge/report/pulse.h"
#include "host/metrics/vitals.h"
#include "origin/run_origin.h"
#include "origin/status/copy_meter.h"
#include "origin/status/disk_watch.h"
#include "origin/status/holdup.h"
#include "origin/status/input_meter.h"
#include "viewer/run_viewer.h"

// Each role's statistics, as metrics and a verdict on its health.
namespace mixcast {

// Takes a role's vitals, once a second.
using Report = std::function<void(Vitals)>;

// A tracker is healthy once it has heard of an origin.
Vitals tracker_vitals(const Tracker& tracker, const AudienceSummary& all, const Pulse& pulse);

// A viewer is healthy while it plays.
class ViewerGauge {
 public:
  void note(Instant now, const ViewerEvent& event);
  // Once a second.
  [[nodiscard]] Vitals vitals(Instant now, const ViewerStats& stats);

 private:
  [[nodiscard]] std::optional<std::string> ailment(Instant now, const ViewerStats& stats) const;

  AgeHistogram decode_ages_;
  AgeHistogram play_ages_;
  RetryLater retry_;
  Instant told_to_retry_ = kLongAgo;
  std::uint64_t played_ = 0;
  std::uint64_t skipped_ = 0;
};

// Runs a viewer, and reports its vitals. What `options` has asked to be told, it still is.
Result<> run_gauged_viewer(ViewerOptions options, ViewerConfig config, const Report& report);

// An origin is healthy while it publishes, a tracker answers, and most viewers play.
class OriginGauge {
 public:
  OriginGauge(const OriginOptions& options, const OriginConfig& config)
      : uplink_(config.uplink),
        trackers_(config.event.trackers.size()),
        delay_(config.event.delay.value_or(kMaxDelay)),
        disk_(options.data, options.retention) {}

  void note(Instant now, const Segment& published) { input_.add(now, published); }
  void note(const standby::Status& status) { standby_ = status; }
  void note(const InputWait& wait) { wait_ = wait; }
  [[nodiscard]] std::optional<Holdup> holdup(Instant now) const;
  // Once a second.
  [[nodiscard]] Vitals vitals(Instant now, const OriginStats& stats);
  [[nodiscard]] const std::optional<std::string>& ladder_refusal() const { return wait_.ladder_refusal; }
  [[nodiscard]] const InputMeter& input() const { return input_; }
  [[nodiscard]] std::uint64_t disk_free() const { return disk_.free_bytes().value_or(0); }
  [[nodiscard]] std::optional<Duration> disk_lasts(Instant now) const {
    return disk_.lasts(std::max(input_.rate(now), copies_.rate(now)));
  }

 private:
  [[nodiscard]] std::optional<std::string> ailment(Instant now, const OriginStats& stats) const;

  Rate uplink_;
  std::size_t trackers_;
  Duration delay_;
  InputMeter input_;
  CopyMeter copies_;
  DiskWatch disk_;
  InputWait wait_;
  std::optional<standby::Status> standby_;
};

}  // namespace mixcast
