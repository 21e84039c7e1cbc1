#pragma once

#include <cstdint>
#include <vector>

#include "base/ladder.h"
#include "base/units.h"

namespace mixcast::lab {

inline constexpr std::size_t kTsPacketBytes = 188;

struct RungShape {
  RungInfo info;
  Rate bitrate;
  double fps = 30;
};

// A scenario's [stream].
struct StreamShape {
  Rate bitrate = Rate::kbps(2500);
  double fps = 30;
  Duration keyframe_interval = 1s;
  double keyframe_weight = 5;
  double swing = 0;
  double frame_spread = 0;
  bool constant_rate = false;    // Each keyframe interval's bytes are written evenly over its length.
  std::vector<RungShape> rungs;  // Highest first. They replace `bitrate`.

  [[nodiscard]] Ladder ladder() const;
  [[nodiscard]] Rate least_bitrate() const { return rungs.empty() ? bitrate : rungs.back().bitrate; }
};

struct Frame {
  Duration due{};          // When the source begins to write it.
  std::size_t offset = 0;  // Of its first byte in the stream.
  std::size_t size = 0;    // Whole TS packets, a keyframe's PAT and PMT included. May exceed one segment.
  bool keyframe = false;
  // At a constant rate: how far `due` lies behind its timestamp, and how long it takes to write.
  Duration queued{};
  Duration writing{};
  Rung rung = kWholeStream;

  // In a ladder, the top rung's keyframe comes first, and has the tables of all programs before it.
  [[nodiscard]] bool begins_group() const { return keyframe && rung <= kTopRung; }
};

// Every frame due in [0, duration).
std::vector<Frame> plan_frames(const StreamShape& shape, Duration duration, std::uint64_t seed);

}  // namespace mixcast::lab
