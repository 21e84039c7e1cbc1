#pragma once

#include <deque>
#include <mutex>
#include <string>

#include "lab/record/observation.h"
#include "lab/record/record.h"

namespace mixcast::lab {

// All that one viewer process did, and all that was done to it. Any thread may add to it.
// It is judged after the run, because the origin's word of a segment may be read later than a viewer's.
class ViewerLog {
 public:
  explicit ViewerLog(Duration started) : started_(started) {}

  void add_event(Duration at, std::string_view line);
  void add_output(Duration at, std::string_view bytes);
  void add_change(Duration at, Change change);

  // Once nothing is added any more.
  void judge(Record& record, const ViewerFacts& viewer);

 private:
  void match_output(Duration at);

  Duration started_;
  std::mutex mutex_;
  // A segment is played when both its line and its last byte have come. Skips keep their place in that queue.
  std::deque<Observation> announced_;
  std::string output_;
  std::deque<std::pair<Duration, Observation>> observations_;
  std::deque<std::pair<Duration, ViewerStats>> samples_;
};

}  // namespace mixcast::lab
