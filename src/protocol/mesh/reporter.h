#pragma once

#include "protocol/mesh/demand/lanes.h"
#include "protocol/mesh/playback/playback.h"
#include "protocol/tracking/client/tracker_client.h"

namespace mixcast {

// What a viewer tells the trackers: how it fares, where its lanes come from, and whom it serves.
class Reporter {
 public:
  Reporter(Instant now, const Neighborhood& neighbors, const Store& store, Exchange& exchange,
           const Lanes& lanes, const Playback& playback, TrackerClient& trackers, bool relay);

  void tick(Instant now, bool shed, Rate net_rate);

 private:
  [[nodiscard]] tracking::Sources sources(Instant now) const;

  const Neighborhood& neighbors_;
  const Store& store_;
  Exchange& exchange_;
  const Lanes& lanes_;
  const Playback& playback_;
  TrackerClient& trackers_;
  bool relay_;
  Instant reported_;
  std::uint64_t reported_bytes_ = 0;
};

}  // namespace mixcast
