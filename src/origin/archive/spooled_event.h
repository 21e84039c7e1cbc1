#pragma once

#include "origin/archive/ledger.h"

// An event of which servers have spooled input, and published none, has no run and so no ordinal. It is found
// by the times in the ledger.
namespace mixcast {

// A server that passes into an event with its input open has dropped the last one's encoder by then.
inline constexpr Duration kDrained = 3s;

struct EventSpan {
  EventTime after;  // All that came before the event.
  EventTime end;

  [[nodiscard]] bool contains(EventTime time) const { return after < time && time <= end; }
};

// Nothing unless the organizer has ended it.
[[nodiscard]] std::optional<EventSpan> span_of(EventNumber event, const Ledger& ledger,
                                               const Catalog& catalog);

// Input that has only run on from the event before does not count.
Result<bool> has_spooled_input(const Path& data, const EventSpan& span, const Catalog& catalog);
// Whether there was such input, and all of it has made room for newer input.
[[nodiscard]] bool was_given_up(const Path& data, const EventSpan& span);

}  // namespace mixcast
