#pragma once

#include <optional>

#include "base/units.h"

namespace mixcast {

// How much of the stream's own time lies between one frame and the next. Timestamps tell, if they have kept
// pace with our clock so far. Where they are missing, stand still or run at another speed, the measured frame
// rate stands in for them.
class StreamClock {
 public:
  struct Step {
    Duration length{};
    Duration stamped{};      // Zero without a usable timestamp.
    bool restarted = false;  // The timestamps are another encoder's, and say nothing of the time between.
  };

  // For each frame. `elapsed` is our time since the birth of the one before.
  Step advance(std::optional<std::int64_t> dts, Duration elapsed);
  // For each frame that came when it was due.
  void compare(const Step& step, Duration elapsed);

 private:
  [[nodiscard]] bool trusts_timestamps() const;

  std::optional<std::int64_t> last_dts_;
  // Of recent frames.
  Duration elapsed_{};
  Duration stamped_{};
  int frames_ = 0;
};

}  // namespace mixcast
