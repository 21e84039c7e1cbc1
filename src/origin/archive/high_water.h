#pragma once

#include "base/segment.h"
#include "base/term.h"
#include "platform/os/system.h"

namespace mixcast {

// How far an event's numbering is known to have come. A new run must begin beyond all three.
struct HighWater {
  SegmentId number = 0;
  Term term = 0;
  // No segment's birth is beyond it, nor any number of term 0, read as a time.
  std::optional<EventTime> time;
  EventTime born;  // The latest birth.
  EventId event;   // Of that segment.

  void add(const Segment& segment);
  void add(const HighWater& other);
  // What a run must begin beyond if it stays in `term`, as one without partners does.
  [[nodiscard]] std::optional<EventTime> time_in_term() const {
    return time ? std::optional{std::max(*time, time_of(number, term))} : std::nullopt;
  }
};

// Of an archive's own segments and its copies.
Result<HighWater> read_high_water(const Path& folder);

}  // namespace mixcast
