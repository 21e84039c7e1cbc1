#pragma once

#include <optional>

#include "origin/archive/event_number.h"

namespace mixcast::standby {

// What a server's heartbeats say of events. With it a partner needs no etcd to know where it stands.
struct Head {
  EventNumber event = 0;  // That it serves. Whatever else it says of an end is about this one.
  EventNumber ended = 0;  // The last that the organizer is known to have ended, and when.
  EventTime ended_at;

  void add(const Head& other) {
    event = std::max(event, other.event);
    if (other.ended > ended) std::tie(ended, ended_at) = std::pair{other.ended, other.ended_at};
  }
  bool operator==(const Head&) const = default;
};

// What a server's ledger says of its event. Without a ledger, as in `mixcast origin`, all of it is zero.
struct Serving {
  Head head;
  bool awaits_number = false;  // It has yet to hear from etcd or a partner which event this is.
  bool is_closed = false;      // By any server.
  // The End of its event, if it heard of that so late that its input may be the next event's.
  std::optional<EventTime> missed_end;
  // It has passed from an ended event into this one with its input open. What it reads before this is only
  // spooled.
  Instant input_from = kLongAgo;
  std::optional<EventTime> owed_end;  // The End of the event before, if no server has closed that.
  std::uint32_t closed_ordinal = 0;   // As in Occasion.
};

}  // namespace mixcast::standby
