#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "origin/archive/proof.h"

namespace mixcast {

// A place in an edit list: so many of its clips and of its fills lie before it.
struct Place {
  std::size_t clip = 0;
  std::size_t fill = 0;

  auto operator<=>(const Place&) const = default;
};

// One folder holds the rehearsal, the final and next week's too. An event runs to where the organizer ended
// it or, with an id of an earlier format, to a long break. Kept input counts as if it had been published.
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
  EventId id;
  EventNumber api_id = 0;
  std::vector<Keyframe> keyframes;  // At least one. It begins with the first.
  std::size_t edge = 0;  // Its first clip, which lies before that keyframe if the true one is lost.
  Place end;
  EventTime last_born;
  std::uint64_t bytes = 0;
  // What it answers for: its own slot or, if it was only kept, all between its neighbors'.
  EventSlot first_slot = 0;
  EventSlot last_slot = SIZE_MAX;
  bool has_end = false;
  bool undated = false;  // It begins with kept input whose births do not fit.

  [[nodiscard]] bool published() const { return number != 0; }
  [[nodiscard]] bool ended() const { return has_end; }
  [[nodiscard]] EventTime began() const { return keyframes.front().born; }
};

// Oldest first. What only runs on beyond an end is in none.
std::vector<Event> list_events(const EditList& list, const Catalog& catalog);

}  // namespace mixcast
