#pragma once

#include "lab/check/exact.h"
#include "lab/check/order.h"
#include "lab/check/smooth.h"
#include "lab/check/stall.h"
#include "lab/check/switch_figures.h"
#include "lab/check/viewer_figures.h"

namespace mixcast::lab {

// Judges one viewer's life as it is told, in order of time, and keeps only its last six seconds.
// Any thread may call it, one at a time, with that thread's own tally.
class ViewerJudge {
 public:
  ViewerJudge(const Record& record, const ViewerFacts& viewer, Duration started);

  void observe(Tally& tally, Duration at, const Observation& observation);
  // Every second or so, and just before the viewer goes.
  void observe(Tally& tally, Duration at, const ViewerStats& stats);
  void observe_ban(Tally& tally, Duration at, int host);
  // Once, last: when the viewer has gone, or at the run's end.
  void finish(Tally& tally, Duration at);
  void list_hot(HotMemory& hot) const { smooth_.list_hot(hot); }

 private:
  void see(const Moment& now, const Decoded& decoded);
  void see(const Moment& now, const Output& output);
  void see(const Moment& now, const Skipped& skip);
  void see(const Moment& now, const Retry& retry);
  void see(const Moment& now, Change change);
  void see(const Moment& now, PageLoad load) { stall_.loaded(now, load); }
  // Whether promises 3 and 4 still bind.
  [[nodiscard]] bool is_owed_service() const { return running_ && viewer_.honest; }

  const Record* record_;
  ViewerFacts viewer_;
  bool running_ = true;
  ExactChecker exact_;
  OrderChecker order_;
  SmoothChecker smooth_;
  StallChecker stall_;
  ViewerFigures figures_;
  BadMinutes minutes_;
  SwitchFigures switches_;
};

}  // namespace mixcast::lab
