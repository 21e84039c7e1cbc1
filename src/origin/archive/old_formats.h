#pragma once

#include "origin/archive/catalog.h"
#include "origin/archive/high_water.h"

namespace mixcast {

// The converter. Earlier formats stored no terms, events or dates, so it takes those from the numbers.
// Nothing else does. It only adds notes, at a start or before a prune, and a reader does the same in its
// memory.

// The term in which it was stored. Before format 4 that is the lowest which its number allows.
[[nodiscard]] Term term_of(const Segment& segment);

// When an origin without partners gave a run's first segment its number.
[[nodiscard]] EventTime numbered_at(const Segment& first);

// For a note without a date: whether its term, or one that had handed over to it, used its number then.
[[nodiscard]] bool was_numbered_between(const Note& note, EventTime from, EventTime to);

// Formats 2 to 4 had a file that failed every export while a partner might have more.
struct IncompleteMark {
  std::string reason;
  EventTime since;  // It says nothing of the events that began before.
};
[[nodiscard]] std::optional<IncompleteMark> read_incomplete_mark(const Path& folder, const Catalog& catalog);

// Gives each run of formats 1 to 3 its event's ordinal for good.
Result<> note_ordinals(const Path& folder);
// The same, unless that has been done, or there is no such run.
Result<> count_old_events(const Path& folder);

// For a server that starts. `marked` is by its key's mark.
void convert_old_formats(const Path& folder, const HighWater& stored, const HighWater& marked,
                         bool has_partners);

}  // namespace mixcast
