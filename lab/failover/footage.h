#pragma once

#include "lab/failover/world.h"

namespace mixcast::lab::failover {

// The encoder's MPEG-TS, in tiny frames of which no two are alike.
class Footage {
 public:
  Footage(Duration length, Duration keyframe_interval);

  // The frames that `media` consists of. Bytes that are no whole frame count as -1.
  [[nodiscard]] std::vector<int> frames_in(ByteView media) const;
  [[nodiscard]] Cut cut(int frame, Instant born) const;
  [[nodiscard]] int size() const { return static_cast<int>(frames_.size()); }

 private:
  [[nodiscard]] ByteView bytes_of(int frame) const;

  std::vector<Frame> frames_;
  Bytes stream_;
};

}  // namespace mixcast::lab::failover
