#pragma once

#include "origin/archive/catalog.h"
#include "origin/archive/edit_list.h"

namespace mixcast {

// The part of an archive that an export has to read.
struct Scope {
  SegmentRange numbers;
  EventTime from = EventTime::min();  // For kept input.
  EventTime to = EventTime::max();
};

// For an event's ordinal or "last": its chunks, and one on either side, which show where it ends. Events
// whose numbers or births interleave are read together. For any other name it is the whole archive.
[[nodiscard]] Scope scope_of(std::span<const ChunkSummary> chunks, const std::string& event,
                             const std::set<RunNote>& run_notes);
// For the input between two times, likewise.
[[nodiscard]] Scope scope_between(std::span<const ChunkSummary> chunks, EventTime from, EventTime to);

}  // namespace mixcast
