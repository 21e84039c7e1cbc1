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
  // For each frame, once it is dated. Returns how long the source took to make it, which is more than
  // `elapsed` in the burst with which an encoder begins, and nothing across a break.
  Duration compare(const Step& step, Duration elapsed);

 private:
  void forget_half();
  [[nodiscard]] bool trusts_timestamps() const;

  std::optional<std::int64_t> last_dts_;
  // Of recent frames.
  Duration elapsed_{};
  Duration stamped_{};
  int frames_ = 0;
  Duration burst_{};  // How much of this encoder's stream had piled up when it began.
};

}  // namespace mixcast
