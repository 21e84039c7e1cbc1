#pragma once

#include <algorithm>

#include "base/units.h"

namespace mixcast {

// Input ages from when it was written, which its reader cannot see. While the reader keeps looking, that is
// when it is read. After a time without a look, a pause for one, all that has piled up is dated to the last
// look: better skipped as too old than played as live.
class InputDater {
 public:
  explicit InputDater(Instant now) : last_look_(now) {}

  // Returns the birth of whatever this look finds.
  Instant look(Instant now, bool found) {
    if (now - last_look_ > kStall) {
      backlog_born_ = std::min(backlog_born_, last_look_);
      resumed_ = last_found_ = now;
    } else if ((!found && now - last_found_ >= kQuiet) || now - resumed_ > kStall) {
      backlog_born_ = kNever;  // Caught up. A source that trickles is never quiet, but catches up as fast.
    }
    last_look_ = now;
    if (found) last_found_ = now;
    return std::min(backlog_born_, now);
  }

  [[nodiscard]] Instant next_look() const {
    return last_look_ + (backlog_born_ == kNever ? kStall / 4 : kQuiet);
  }

 private:
  static constexpr Duration kStall = 200ms;
  static constexpr Duration kQuiet = 10ms;

  Instant last_look_;
  Instant last_found_ = kLongAgo;
  Instant resumed_ = kLongAgo;
  Instant backlog_born_ = kNever;
};

}  // namespace mixcast
