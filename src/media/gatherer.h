#pragma once

#include <optional>

#include "base/segment.h"

namespace mixcast {

// Joins cuts where a segment for each would do harm. An ordinary stream's pass straight through.
//
// A slow stream's frames are a packet or two each. Their manifests would eat the upload, and one could vanish
// without a trace in a single broken lane. And input that has waited until nobody can play it must not hold
// up live input, at one number a millisecond.
class Gatherer {
 public:
  // Returns what had been gathered before, if this cut does not join it.
  [[nodiscard]] std::optional<Cut> add(Instant now, Cut cut);
  // Call it only after adding all the cuts there are.
  [[nodiscard]] std::optional<Cut> poll(Instant now);
  [[nodiscard]] Instant next_wakeup() const;

 private:
  [[nodiscard]] bool takes(Instant now, const Cut& cut) const;
  [[nodiscard]] bool wants_more() const;

  std::optional<Cut> open_;
  int joined_ = 0;
  double mean_size_ = 8000;  // Of a cut. It starts high: a stream has to prove slow.
};

}  // namespace mixcast
