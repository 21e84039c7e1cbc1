#pragma once

#include "base/units.h"

namespace mixcast {

// Chooses how far behind live a viewer plays, as WebRTC's NetEq does for speech.
class JitterBuffer {
 public:
  // A live segment was decoded at this age.
  void note_decoded(Instant now, Duration age);
  [[nodiscard]] Duration target() const;

 private:
  Duration peak_{};
  Instant first_ = kNever;
  Instant noted_ = kNever;
};

}  // namespace mixcast
