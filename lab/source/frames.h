#pragma once

#include <cstdint>
#include <vector>

#include "base/units.h"

namespace mixcast::lab {

inline constexpr std::size_t kTsPacketBytes = 188;

// A scenario's [stream].
struct StreamShape {
  Rate bitrate = Rate::kbps(2500);
  double fps = 30;
  Duration keyframe_interval = 1s;
  double keyframe_weight = 5;
  double swing = 0;
  double frame_spread = 0;
};

struct Frame {
  Duration due{};          // When the source writes it, all at once.
  std::size_t offset = 0;  // Of its first byte in the stream.
  std::size_t size = 0;    // Whole TS packets, a keyframe's PAT and PMT included. May exceed one segment.
  bool keyframe = false;
};

// Every frame due in [0, duration).
std::vector<Frame> plan_frames(const StreamShape& shape, Duration duration, std::uint64_t seed);

}  // namespace mixcast::lab
