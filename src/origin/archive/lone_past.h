#pragma once

#include "origin/archive/event_number.h"
#include "origin/archive/high_water.h"
#include "origin/archive/notes.h"

namespace mixcast {

// What an origin without partners knows of the runs before its own. Its folder may be old or empty, so it
// writes down there what the key's mark, trackers and viewers prove, and an export then holds it to that.
struct LonePast {
  Notes notes;
  SegmentId stored = 0;                // The highest number in its archive before this run.
  SegmentId marked = 0;                // The same in its key's mark.
  std::optional<EventTime> marked_at;  // About when that was born.
  SegmentId told = 0;                  // The same as trackers and viewers tell.
  SegmentId ended = 0;                 // All up to this number belongs to events that were ended.
  EventId marked_event;                // That of `marked`.
  bool had_partners = false;           // Its key has had a term.

  [[nodiscard]] SegmentId on_disk() const { return std::max(stored, notes.highest()); }
  // The highest number that anybody knows of.
  [[nodiscard]] SegmentId last() const { return std::max({on_disk(), marked, told}); }
  // The same, less a partner's later term of which it has only a note.
  [[nodiscard]] SegmentId own_last() const;
  // The last number of an event that is ended before its run has begun.
  [[nodiscard]] SegmentId end_without_run(const Path& folder) const;

  // Notes in that folder what it lacks. A new folder that follows an ended event lacks nothing.
  Result<> note_loss(const Path& folder);
  // Joins the run's first segment to own_last(). It is always higher than last().
  void link(Segment& first) const;
  // After link(): so that a folder which has missed an event that a break ended can export the next.
  Result<> note_break(const Path& folder, const Segment& first) const;
};

}  // namespace mixcast
