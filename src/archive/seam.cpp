#include "archive/seam.h"

#include <algorithm>

#include "media/ts_packet.h"

namespace mixcast {
namespace {

// Two origins usually date one frame less differently than this.
constexpr Duration kUsualSkew = 100ms;

// The coded pictures in a run of segments, without the headers that a muxer puts around them.
class Video {
 public:
  explicit Video(std::span<const Segment> segments) {
    for (const Segment& segment : segments) each_packet(segment, &Video::learn_pid);
    for (const Segment& segment : segments) {
      each_packet(segment, &Video::add);
      starts_.push_back(bytes_.size());
    }
  }

  [[nodiscard]] ByteView from(std::size_t segment) const {
    return ByteView{bytes_}.subspan(starts_[segment]);
  }
  [[nodiscard]] bool is_in(std::size_t segment) const { return starts_[segment] < starts_[segment + 1]; }

 private:
  void each_packet(const Segment& segment, void (Video::*visit)(const TsPacket&)) {
    for (std::size_t at = 0; at + kTsPacketBytes <= segment.media.size(); at += kTsPacketBytes)
      (this->*visit)(TsPacket{ByteView{segment.media}.subspan(at, kTsPacketBytes)});
  }

  // The tables may be a keyframe away.
  void learn_pid(const TsPacket& packet) {
    if (!pid_ && (packet.pes_stream().value_or(0) & 0xf0) == 0xe0) pid_ = packet.pid();
  }

  void add(const TsPacket& packet) {
    if (packet.pid() != pid_) return;
    const ByteView pictures = packet.elementary_bytes();
    bytes_.insert(bytes_.end(), pictures.begin(), pictures.end());
  }

  std::optional<int> pid_;
  Bytes bytes_;
  std::vector<std::size_t> starts_{0};
};

bool begin_alike(ByteView one, ByteView other) {
  const std::size_t size = std::min(one.size(), other.size());
  return size > 0 && std::ranges::equal(one.first(size), other.first(size));
}

// A still picture repeats itself, so the nearest match wins, and one that is much farther than the end of
// `before` is taken for chance.
std::optional<SegmentId> by_pictures(std::span<const Segment> before, const Video& ours, const Video& theirs,
                                     EventTime born) {
  std::optional<SegmentId> seam;
  Duration nearest = std::chrono::abs(before.back().born - born) + 3 * kUsualSkew;
  for (std::size_t i = 0; i < before.size(); ++i) {
    const Duration distance = std::chrono::abs(before[i].born - born);
    if (distance >= nearest || ours.is_in(i) != theirs.is_in(0)) continue;
    if (!begin_alike(ours.from(i), theirs.from(0))) continue;
    nearest = distance;
    seam = before[i].id;
  }
  return seam;
}

std::optional<SegmentId> by_birth(std::span<const Segment> before, EventTime born) {
  const auto seam =
      std::ranges::find_if(before, [&](const Segment& segment) { return segment.born >= born; });
  return seam == before.end() ? std::nullopt : std::optional{seam->id};
}

}  // namespace

std::optional<SegmentId> find_seam(std::span<const Segment> before, std::span<const Segment> after) {
  if (before.empty() || after.empty()) return std::nullopt;
  const Segment& first = after.front();
  const Video ours{before};
  const Video theirs{after};
  if (ours.from(0).empty() || theirs.from(0).empty()) return by_birth(before, first.born);
  if (const auto seam = by_pictures(before, ours, theirs, first.born)) return seam;
  // Another encoder's stream begins with a keyframe. Otherwise the successor went on with the next packet.
  const Duration overlap = before.back().born - first.born;
  return overlap >= (first.keyframe ? kUsualSkew : kSeamReach) ? by_birth(before, first.born) : std::nullopt;
}

}  // namespace mixcast
