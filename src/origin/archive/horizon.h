#pragma once

#include "base/segment.h"

namespace mixcast {

// How much of what an archive holds the audience may have. The default is a lone origin's, which publishes
// all that it stores, and has no successor.
struct Horizon {
  // The newest segment that is known to be published. Its number is 0 until the server has caught up.
  Witness published{INT64_MAX, EventTime::max()};
  // No successor will publish a version of its own of what was born by then.
  EventTime settled = EventTime::max();
  // A partner may have an event that has yet to reach this archive.
  bool may_lack_event = false;

  [[nodiscard]] static Horizon unknown() { return {{}, {}, true}; }
};

}  // namespace mixcast
