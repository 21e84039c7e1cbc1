#pragma once

#include "lab/record/observation.h"
#include "lab/record/record.h"

namespace mixcast::lab {

// Judges one viewer's life as it is told, in order of time, and keeps only its last six seconds.
// Any thread may call it, one at a time, with that thread's own tally.
class ViewerJudge {
 public:
  ViewerJudge(const Record& record, const ViewerFacts& viewer, Duration started);

  void observe(Tally& tally, Duration at, const Observation& observation);
  // Every second or so, and just before the viewer goes.
  void observe(Tally& tally, Duration at, const ViewerStats& stats);
  // Once, last: when the viewer has gone, or at the run's end.
  void finish(Tally& tally, Duration at);
};

}  // namespace mixcast::lab
