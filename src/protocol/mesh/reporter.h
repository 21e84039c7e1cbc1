#pragma once

#include "protocol/mesh/swarm.h"

namespace mixcast {

// What a viewer tells the trackers: how it fares, where its lanes come from, and whom it serves.
class Reporter {
 public:
  Reporter(Instant now, const Playback& playback, TrackerClient& trackers, bool relay);

  void tick(Instant now, Swarm& swarm, bool shed, Rate net_rate);

 private:
  const Playback& playback_;
  TrackerClient& trackers_;
  bool relay_;
  Instant reported_;
  std::uint64_t reported_bytes_ = 0;
};

}  // namespace mixcast
