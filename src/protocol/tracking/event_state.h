#pragma once

#include "protocol/tracking/beacon.h"
#include "protocol/tracking/level.h"

namespace mixcast {

// What a server must know of the event to let viewers in.
struct EventState {
  SignedBeacon beacon;
  Duration clock_offset{};                 // From this host's clock to the event's.
  std::optional<ticket::Secrets> secrets;  // For an event with tickets.
  Level level;                             // Empty in an event with one quality.
  bool level_is_old = false;               // It is an earlier run's, and this run may have other rungs.

  [[nodiscard]] EventTime time(Instant now) const { return EventTime{now.time_since_epoch() + clock_offset}; }
};

}  // namespace mixcast
