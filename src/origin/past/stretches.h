#pragma once

#include "origin/archive/catalog.h"

namespace mixcast::past {

// What is played of a StoredRun.
struct Stretch {
  SegmentId first = 0;
  SegmentId last = 0;
  // Of those, the ones from a keyframe that is born in this time.
  EventTime from = EventTime::min();
  EventTime until = EventTime::max();
  bool precedes_hole = false;
  bool is_in_doubt = false;  // A partner's disk may have a run that replaces it.
};

struct Stretches {
  std::vector<Stretch> all;  // In the order of play.
  bool has_beginning = false;
};

// The catalog's last event, with each moment once. Of two versions that a failover has left it has the
// successor's, unless the replaced origin went on publishing after that had stopped.
[[nodiscard]] Stretches find_stretches(const Catalog& catalog);

}  // namespace mixcast::past
