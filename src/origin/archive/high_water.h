#pragma once

#include "base/segment.h"
#include "base/term.h"
#include "platform/os/system.h"

namespace mixcast {

// How far an event's numbering is known to have come. A new run must begin beyond all three.
struct HighWater {
  SegmentId number = 0;
  Term term = 0;
  std::optional<EventTime> time;  // The latest birth.
  EventTime born;                 // The same, but not by a key's mark.
  EventId event;                  // Of that segment.

  void add(const Segment& segment);
  void add(const HighWater& other);
};

// Of an archive's own segments and its copies.
Result<HighWater> read_high_water(const Path& folder);

}  // namespace mixcast
