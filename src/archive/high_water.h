#pragma once

#include "base/segment.h"
#include "base/term.h"
#include "os/system.h"

namespace mixcast {

// How far an event's numbering is known to have come. A new run must begin beyond all three.
struct HighWater {
  SegmentId number = 0;
  Term term = 0;
  // Neither the birth nor the number, read as a time, of any segment is beyond it.
  std::optional<EventTime> time;
  EventTime born;  // The latest birth.

  void add(const Segment& segment);
  void add(const HighWater& other);
};

// Of an archive's own segments and its copies.
Result<HighWater> read_high_water(const Path& folder);

}  // namespace mixcast
