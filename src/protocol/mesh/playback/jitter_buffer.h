#pragma once

#include <vector>

#include "base/units.h"

namespace mixcast {

// Chooses how far behind live a viewer plays, as WebRTC's NetEq does for speech.
//
// It follows the *peak* of the ages at which live segments are decoded: up at once, and down toward the usual
// age over a minute or so. One late segment is a glitch, so no percentile will do. The target adds headroom
// to the peak, since the next one may be higher.
//
// A peak of its own comes too late to prevent the first glitch. So it also expects what its neighbors have
// met, and keeps more headroom while it is new. journal/playout.md has what each number costs.
class JitterBuffer {
 public:
  void note_decoded(Instant now, Duration age);
  void note_neighbors(std::vector<Duration> peaks);

  [[nodiscard]] Duration peak() const { return peak_; }
  [[nodiscard]] Duration neighbors_peak() const { return neighbors_peak_; }
  // `overdue`: the age of a segment that has yet to come.
  [[nodiscard]] Duration target(Duration overdue = {}) const;

 private:
  Duration peak_{};
  Duration neighbors_peak_{};
  Duration observed_{};  // For how long segments have been coming.
  Instant noted_ = kLongAgo;
};

}  // namespace mixcast
