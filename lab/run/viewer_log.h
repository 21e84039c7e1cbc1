#pragma once

#include <deque>
#include <functional>
#include <mutex>

#include "lab/record/observation.h"
#include "lab/record/record.h"
#include "lab/run/transcript.h"

namespace mixcast::lab {

// All that one viewer process did, and all that was done to it. Any thread may add to it.
// It is judged after the run, because the origin's word of a segment may be read later than a viewer's.
class ViewerLog {
 public:
  explicit ViewerLog(Duration started) : started_(started) {}

  void add_event(Duration at, const Event& event);  // Of its Transcript.
  void add_change(Duration at, Change change);

  // Once nothing is added any more. `host_at` tells whom a ban hit.
  void judge(Record& record, const ViewerFacts& viewer, const std::function<int(const Address&)>& host_at);

 private:
  Duration started_;
  std::mutex mutex_;
  Ladder ladder_;
  std::deque<std::pair<Duration, Observation>> observations_;
  std::deque<std::pair<Duration, ViewerStats>> samples_;
};

}  // namespace mixcast::lab
