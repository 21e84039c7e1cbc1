#pragma once

#include "lab/failover/world.h"

namespace mixcast::lab::failover {

// The encoder's MPEG-TS, in tiny frames of which no two are alike.
class Footage {
 public:
  // After 20 s its timestamps go back by `step_back`.
  Footage(Duration length, Duration keyframe_interval, Duration step_back = {});

  // The frames that `media` consists of. Bytes that are no whole frame count as -1.
  [[nodiscard]] std::vector<int> frames_in(ByteView media) const;
  [[nodiscard]] Cut cut(int frame, Instant born, bool other_encoder = false) const;
  [[nodiscard]] bool steps_back() const { return step_back_ != 0; }
  [[nodiscard]] int size() const { return static_cast<int>(frames_.size()); }

 private:
  [[nodiscard]] bool begins_with(ByteView media, int frame) const;
  [[nodiscard]] ByteView bytes_of(int frame, bool other_encoder) const;

  int step_back_;  // In frames.
  std::vector<Frame> frames_;
  std::array<Bytes, 2> streams_;  // By two encoders.
};

}  // namespace mixcast::lab::failover
