#pragma once

#include "mesh/tuning.h"
#include "wire/messages.h"

namespace mixcast {

// What the rest of the viewer knows, and a new order depends on.
struct Situation {
  Duration delay{};
  bool playing = false;
  Duration waited{};  // For its first picture.
  bool wary = false;
  bool interrupted = false;  // It has been paused or cut off since it started.
  Duration missed{};  // How much of the stream a viewer that is back from a fault wants to catch up on.
  std::optional<wire::Lane> duty;  // The lane in which it stands by.

  // How much longer than is usual it has waited. Waiting out a long delay is no hardship.
  [[nodiscard]] Duration overdue() const {
    return waited - tuning::kLongWait - (delay - tuning::horizon(delay));
  }
  // It wants nothing but one whole keyframe, and all its seats to get it.
  [[nodiscard]] bool starving() const { return overdue() > tuning::kStarving; }
};

}  // namespace mixcast
