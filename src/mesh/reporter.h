#pragma once

#include "mesh/demand/lanes.h"
#include "mesh/playback/playback.h"
#include "tracker/tracker_client.h"

namespace mixcast {

// What a viewer says of itself: how it fares, to the trackers, and where its lanes come from, to the origin.
class Reporter {
 public:
  Reporter(Instant now, Exchange& exchange, const Lanes& lanes, const Playback& playback,
           TrackerClient& trackers, bool relay);

  void tick(Instant now);

 private:
  void report_sources(Instant now);

  Exchange& exchange_;
  const Lanes& lanes_;
  const Playback& playback_;
  TrackerClient& trackers_;
  bool relay_;
  Instant reported_;
  std::uint64_t reported_bytes_ = 0;
};

}  // namespace mixcast
