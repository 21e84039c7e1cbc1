#pragma once

#include "base/segment.h"

namespace mixcast {

// The API's id of an event, from 1. It is not the archive's ordinal, which skips an event without video.
// `mixcast origin` has no API, and its events have 0.
using EventNumber = std::int64_t;
inline constexpr EventNumber kLastEventNumber = 0xff'ffff;

// Every record names its event's number, in bits 8 to 31 of EventId::random, above this byte. Before format
// 5 an id without a number was odd, or 0, and a long break ended its event.
inline constexpr std::uint64_t kNumbered = 0xe0;

constexpr bool outlasts_breaks(const EventId& id) { return (id.random & 0xff) == kNumbered; }

constexpr EventNumber number_of(const EventId& id) {
  return outlasts_breaks(id) ? static_cast<EventNumber>(id.random >> 8) & kLastEventNumber : 0;
}

constexpr EventId with_number(EventId id, EventNumber number) {
  if (number != 0) id.random = id.random >> 32 << 32 | static_cast<std::uint64_t>(number) << 8 | kNumbered;
  return id;
}
static_assert(number_of(with_number({1, ~0ULL}, 7)) == 7 && number_of({1, ~0ULL}) == 0);

// What a new run is recorded for.
struct Occasion {
  EventNumber event = 0;
  std::uint32_t closed_ordinal = 0;  // The highest that is an earlier event's recording.
};

}  // namespace mixcast
