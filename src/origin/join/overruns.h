#pragma once

#include <functional>
#include <set>

#include "origin/join/moments.h"

// An encoder may run on at a server that has missed the End, while its partner records the next event.
namespace mixcast::joiner {

// What the archive knows of its events.
struct Borders {
  std::set<EventTime> ends;
  std::function<bool(const Clip&)> overruns;  // Whether a stored segment is beyond its event's end.
};

// Removes what has run on through an End, from each later event that has other video beside it. Had it been
// that event's encoder, the two would be tied. Returns the gaps in those events that it might have filled.
std::vector<Guess> remove_overruns(std::vector<const Moment*>& moments, const Borders& borders);

}  // namespace mixcast::joiner
