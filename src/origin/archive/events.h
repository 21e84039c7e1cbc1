#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "origin/archive/catalog.h"
#include "origin/archive/edit_list.h"
#include "origin/archive/notes.h"

namespace mixcast {

// A place in an edit list: so many of its clips and of its fills lie before it.
struct Place {
  std::size_t clip = 0;
  std::size_t fill = 0;
};

// One folder holds the rehearsal, the final and next week's too. An event runs to where the organizer ended
// it, or to a break so long that nobody has waited through it. Kept input counts as if it had been published.
struct Event {
  struct Keyframe {
    Place at;
    EventTime born;
  };

  // From 1. Those that are gone keep theirs. A show that was only kept has 0, since a partner may lack it.
  std::size_t number = 0;
  // That number. "2.1" is the first show after event 2 that has no ordinal of its own, and "3-7f2c" is one of
  // two with the same.
  std::string name;
  EventId id;                       // That of its first segment.
  std::vector<Keyframe> keyframes;  // At least one. It begins with the first.
  std::size_t edge = 0;  // Its first clip, which lies before that keyframe if the true one is lost.
  Place end;
  EventTime last_born;
  std::uint64_t bytes = 0;
  SegmentRange numbers;  // From beyond the end before it to its own, as far as there are any.
  bool undated = false;  // It begins with kept input whose births do not fit.

  [[nodiscard]] bool published() const { return number != 0; }
  [[nodiscard]] bool ended() const { return numbers.last != SegmentRange{}.last; }
  [[nodiscard]] EventTime began() const { return keyframes.front().born; }
};

// Segments of an origin that was out of touch when its event was ended, and so went on.
struct Overrun {
  SegmentRange numbers;
  SegmentId last = 0;  // The one that the end names.
  EventTime ended;

  [[nodiscard]] bool has(const Clip& clip) const {
    return numbers.contains(clip.segment) && clip.born > ended;
  }
};

// A run of a server that had missed a term. Its numbers lie below those of what was published before it.
struct Stray {
  SegmentRange numbers;
  SegmentId after = 0;  // The numbers up to this one are earlier, and the higher ones later.
};

// Where events end.
struct Borders {
  std::set<SegmentId> ends;    // The last numbers of those that the organizer ended,
  std::set<SegmentId> breaks;  // and of those that a break did.
  std::set<EventTime> times;   // Of the former, for kept input, which has no numbers.
  std::vector<Overrun> overruns;
  std::vector<Stray> strays;
  Numbers pruned;
  std::map<SegmentId, EventId> events;  // Each holds from that number up to the next.

  std::map<SegmentId, EventId> counted;  // The same for formats 1 to 3, as far as a prune has noted it.

  [[nodiscard]] EventId event_of(SegmentId id) const;

  // Sorts numbers by when they were used.
  using Turn = std::pair<SegmentId, SegmentId>;
  [[nodiscard]] Turn turn_of(SegmentId id) const;
};

// Oldest first. What only runs on beyond an end is in none.
std::vector<Event> list_events(const EditList& list, const Borders& borders);

}  // namespace mixcast
