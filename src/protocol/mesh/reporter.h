#pragma once

#include "protocol/mesh/ladder/switcher.h"

namespace mixcast {

// What a viewer tells the trackers: how it fares, where its lanes come from, and whom it serves.
class Reporter {
 public:
  Reporter(Instant now, const Playback& playback, TrackerClient& trackers, bool relay, Conduct* conduct);

  void tick(Instant now, const Switcher& swarms, bool shed, Rate net_rate);

 private:
  void state(Instant now, Swarm& swarm);

  const Playback& playback_;
  TrackerClient& trackers_;
  bool relay_;
  Conduct* conduct_;  // May be null.
  Instant reported_;
  std::uint64_t reported_bytes_ = 0;
};

}  // namespace mixcast
