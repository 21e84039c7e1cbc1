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
  // For each survey of the neighbors: whether a joiner has called since the last.
  void note_joiners(Instant now, bool has_called);
  // Whether faults further up are hidden from it: relays bridge its lanes, and no congestion window halves
  // on their way.
  void set_sheltered(bool sheltered) { sheltered_ = sheltered; }

  [[nodiscard]] Duration peak() const { return peak_; }
  // Higher in a crowd. It is what it tells its neighbors, so those whom no joiner calls prepare too.
  [[nodiscard]] Duration expected_peak() const;
  [[nodiscard]] Duration neighbors_peak() const { return neighbors_peak_; }
  // `usual`: the typical decode age. `overdue`: the age of a segment that has yet to come.
  [[nodiscard]] Duration target(Duration usual, Duration overdue) const;

 private:
  Duration peak_{};
  Duration neighbors_peak_{};
  Duration observed_{};  // For how long segments have been coming.
  Instant noted_ = kLongAgo;
  Instant called_ = kLongAgo;  // A leaky bucket of joiners' calls: when it will be empty.
  bool sheltered_ = false;
};

}  // namespace mixcast
