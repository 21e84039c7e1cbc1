#include "lab/source/frames.h"

#include <algorithm>
#include <cmath>
#include <span>
#include <utility>

#include "lab/source/distributions.h"

namespace mixcast::lab {
namespace {

constexpr Duration kSwingPeriod = 5s;
constexpr long kTablePackets = 2;

double swing_at(Duration due, double swing, std::uint64_t seed) {
  Random random(Random(seed).next() + static_cast<std::uint64_t>(due / kSwingPeriod));
  return random.between(1 - swing, 1 + swing);
}

// The mean size of each frame of one keyframe interval, in TS packets.
std::vector<double> share_out(const StreamShape& shape, long frames, Random& random) {
  std::vector<double> sizes(frames, 1);
  sizes[0] = shape.keyframe_weight;
  double total = frames - 1 + shape.keyframe_weight;
  for (long index = 0; index < frames; ++index) {
    const double weight = sizes[index] * log_normal(random, shape.frame_spread / (index == 0 ? 4 : 1));
    total += weight - std::exchange(sizes[index], weight);
  }
  const double packets = shape.bitrate.to_kbps() * 125 / kTsPacketBytes * frames / shape.fps;
  for (double& size : sizes) size *= packets / total;
  return sizes;
}

// The frames of one keyframe interval.
void pace_evenly(std::span<Frame> frames, double fps) {
  const Frame first = frames.front();
  const double bytes = frames.back().offset + frames.back().size - first.offset;
  const auto time_for = [&](std::size_t part) { return from_ms(1000 * frames.size() / fps * part / bytes); };
  for (Frame& frame : frames) {
    frame.queued = first.due + time_for(frame.offset - first.offset) - frame.due;
    frame.due += frame.queued;
    frame.writing = time_for(frame.size);
  }
}

std::vector<Frame> plan_ladder(const StreamShape& shape, Duration duration, std::uint64_t seed) {
  std::vector<Frame> frames;
  StreamShape single = shape;
  single.rungs.clear();
  for (Rung rung = kTopRung; rung <= shape.rungs.size(); ++rung) {
    single.bitrate = shape.rungs[rung - kTopRung].bitrate;
    single.fps = shape.rungs[rung - kTopRung].fps;
    for (Frame frame : plan_frames(single, duration, seed)) {
      frame.rung = rung;
      if (frame.keyframe) frame.size -= kTablePackets * kTsPacketBytes;
      if (frame.begins_group()) frame.size += (1 + shape.rungs.size()) * kTsPacketBytes;
      frames.push_back(frame);
    }
  }
  std::ranges::stable_sort(frames, {}, &Frame::due);
  std::size_t offset = 0;
  for (Frame& frame : frames) frame.offset = std::exchange(offset, offset + frame.size);
  return frames;
}

}  // namespace

Ladder StreamShape::ladder() const {
  Ladder ladder;
  for (const RungShape& rung : rungs) ladder.push_back(rung.info);
  return ladder;
}

std::vector<Frame> plan_frames(const StreamShape& shape, Duration duration, std::uint64_t seed) {
  if (!shape.rungs.empty()) return plan_ladder(shape, duration, seed);
  const long group = std::max(1L, std::lround(to_seconds(shape.keyframe_interval) * shape.fps));
  Random random(Random(~seed).next());
  std::vector<double> sizes;

  std::vector<Frame> frames;
  std::size_t offset = 0;
  double owed = 0;  // Rounding is carried over, so that the mean rate is exact.
  for (long index = 0;; ++index) {
    const Duration due{std::llround(index * 1e6 / shape.fps)};
    if (due >= duration) break;
    const bool keyframe = index % group == 0;
    if (keyframe) sizes = share_out(shape, group, random);
    owed += sizes[index % group] * swing_at(due, shape.swing, seed);
    const long packets = std::max(std::lround(owed), keyframe ? kTablePackets + 1 : 1);
    owed -= packets;
    frames.push_back({due, offset, packets * kTsPacketBytes, keyframe});
    offset += frames.back().size;
  }
  for (std::size_t first = 0; shape.constant_rate && first < frames.size(); first += group)
    pace_evenly(std::span{frames}.subspan(first, std::min<std::size_t>(group, frames.size() - first)),
                shape.fps);
  return frames;
}

}  // namespace mixcast::lab
