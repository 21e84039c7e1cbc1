#include "lab/source/frames.h"

#include <algorithm>
#include <cmath>

#include "base/random.h"

namespace mixcast::lab {
namespace {

constexpr Duration kSwingPeriod = 5s;
constexpr long kTablePackets = 2;

double swing_at(Duration due, double swing, std::uint64_t seed) {
  Random random(Random(seed).next() + static_cast<std::uint64_t>(due / kSwingPeriod));
  return random.between(1 - swing, 1 + swing);
}

}  // namespace

std::vector<Frame> plan_frames(const StreamShape& shape, Duration duration, std::uint64_t seed) {
  const long group = std::max(1L, std::lround(to_seconds(shape.keyframe_interval) * shape.fps));
  const double group_packets = shape.bitrate.to_kbps() * 125 / kTsPacketBytes * group / shape.fps;
  const double plain_packets = group_packets / (group - 1 + shape.keyframe_weight);

  std::vector<Frame> frames;
  std::size_t offset = 0;
  double owed = 0;  // Rounding is carried over, so that the mean rate is exact.
  for (long index = 0;; ++index) {
    const Duration due{std::llround(index * 1e6 / shape.fps)};
    if (due >= duration) return frames;
    const bool keyframe = index % group == 0;
    owed += plain_packets * (keyframe ? shape.keyframe_weight : 1) * swing_at(due, shape.swing, seed);
    const long packets = std::max(std::lround(owed), keyframe ? kTablePackets + 1 : 1);
    owed -= packets;
    frames.push_back({due, offset, packets * kTsPacketBytes, keyframe});
    offset += frames.back().size;
  }
}

}  // namespace mixcast::lab
