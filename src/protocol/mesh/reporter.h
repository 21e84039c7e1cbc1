#pragma once

#include "protocol/mesh/ladder/switcher.h"
#include "protocol/mesh/playback/play_meter.h"

namespace mixcast {

// What a viewer tells the trackers: how it fares, where its lanes come from, and whom it serves.
class Reporter {
 public:
  Reporter(Instant now, Duration startup, const Playback& playback, TrackerClient& trackers, bool relay,
           Conduct* conduct);

  void note(const ViewerEvent& event) { meter_.note(now_, event); }
  void set_reports_elsewhere(bool does) { reports_elsewhere_ = does; }
  void tick(Instant now, const Switcher& swarms, const ViewerStats& stats, bool shed, Rate net_rate);

 private:
  void state(Instant now, Swarm& swarm);
  void add_lan(Instant now, Swarm& swarm, const ViewerStats& stats, Presence& presence);

  const Playback& playback_;
  TrackerClient& trackers_;
  bool relay_;
  Conduct* conduct_;  // May be null.
  PlayMeter meter_;
  bool reports_elsewhere_ = false;
  Instant now_;
  Instant reported_;
  std::uint64_t reported_bytes_ = 0;
  std::uint64_t reported_lan_bytes_ = 0;
  double lan_kbps_ = 0;
};

}  // namespace mixcast
