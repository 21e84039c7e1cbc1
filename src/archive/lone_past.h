#pragma once

#include "archive/notes.h"
#include "base/segment.h"

namespace mixcast {

// What an origin without partners finds when it starts.
struct LonePast {
  Notes notes;
  SegmentId stored = 0;  // The highest number in its archive.
  SegmentId marked = 0;  // The same in its key's mark.

  [[nodiscard]] SegmentId on_disk() const {
    const std::set<SegmentId> owed = notes.owed();
    return std::max({stored, notes.floor, owed.empty() ? 0 : *owed.rbegin()});
  }
  // The highest number that anybody knows of. `told` is what the trackers know.
  [[nodiscard]] SegmentId last(SegmentId told) const { return std::max({on_disk(), marked, told}); }
  // Joins its first segment to that, so that the archive shows what it lacks.
  void link(Segment& first, SegmentId told) const {
    first.known.number = told < first.id ? told : 0;
    first.previous = last(first.known.number);
    first.joint = first.previous == 0 || notes.ends.contains(first.previous) ? Joint::kBeginsEvent
                  : on_disk() == 0                                           ? Joint::kBeginsArchive
                                                                             : Joint::kRestarts;
  }
};

}  // namespace mixcast
