#pragma once

#include <optional>

#include "base/segment.h"

namespace mixcast {

// How a server's part in an event has ended.
struct Closing {
  std::optional<EventTime> ordered;  // By the organizer.
  EventId newest;                    // The last event of which any server is known to have video.
  bool has_all = true;               // No partner is known to have more of it.
  bool met_all = false;              // Every partner has closed its input too, and shown its spool.
};

}  // namespace mixcast
