#pragma once

#include "mesh/exchange.h"

namespace mixcast {

// The origin's care that every segment is decoded by somebody.
//
// When several lanes are broken at once, each reaches a few viewers and nobody has them all. Then nobody can
// repair from anybody. So the origin gives such a segment whole to one root, from where repairs spread it.
class Rescue {
 public:
  explicit Rescue(Exchange& exchange) : exchange_(exchange) {}

  void tick(Instant now, Duration delay);

 private:
  struct Gift {
    SegmentId segment = 0;
    Instant given;
  };

  [[nodiscard]] bool roots_are_failing(Instant now) const;
  [[nodiscard]] bool decoded_anywhere(SegmentId id) const;
  [[nodiscard]] Neighbor* next_root();
  void give(Instant now, const HeldSegment& segment);

  Exchange& exchange_;
  std::deque<Gift> gifts_;  // The recent ones.
  std::size_t turn_ = 0;
};

}  // namespace mixcast
