#pragma once

#include "base/units.h"

namespace mixcast {

// Chooses how far behind live a viewer plays, as WebRTC's NetEq does for speech.
//
// It follows the *peak* of the ages at which live segments are decoded: up at once, and down toward the usual
// age over a minute or so. One late segment is a glitch, so no percentile will do. The target adds headroom
// to the peak, since the next one may be higher.
//
// A joiner has seen no peak yet, and its first large keyframe would be a glitch. So it begins with its
// neighbors'. journal/playout.md has what each number costs.
class JitterBuffer {
 public:
  void assume_peak(Duration peak) { peak_ = peak; }
  void note_decoded(Instant now, Duration age);

  [[nodiscard]] Duration peak() const { return peak_; }
  [[nodiscard]] Duration target() const;

 private:
  Duration peak_{};
  Instant noted_ = kLongAgo;
};

}  // namespace mixcast
