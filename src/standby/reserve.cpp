#include "standby/reserve.h"

#include <ranges>

namespace mixcast::standby {
namespace {

// Enough for an election that etcd holds up, and for an encoder that reaches one server seconds later.
constexpr Duration kKept = 20s;
constexpr std::size_t kMostCuts = 4096;
// Spans several frames even of a still picture, whose frames differ only in a counter.
constexpr std::size_t kFingerprintBytes = 1024;

// The coded pictures in a run of packets, without the headers that a muxer puts around them.
struct Pictures {
  struct Packet {
    std::size_t video_end = 0;
    std::size_t stream_end = 0;
  };

  Pictures(const auto& pieces, const VideoFinder& finder) {
    for (const auto& piece : pieces) {
      for (std::size_t at = 0; at + kTsPacketBytes <= piece.media.size(); at += kTsPacketBytes)
        add(TsPacket{ByteView{piece.media}.subspan(at, kTsPacketBytes)}, finder);
    }
  }

  void add(const TsPacket& packet, const VideoFinder& finder) {
    stream.insert(stream.end(), packet.bytes().begin(), packet.bytes().end());
    if (!finder.is_video(packet)) return;
    const ByteView payload = packet.elementary_bytes();
    video.insert(video.end(), payload.begin(), payload.end());
    packets.push_back({video.size(), stream.size()});
  }

  // Where in our stream the other one ends, if it does.
  [[nodiscard]] std::optional<std::size_t> find_end_of(const Pictures& other) const {
    if (other.video.size() < kFingerprintBytes) return std::nullopt;
    const ByteView fingerprint = ByteView{other.video}.last(kFingerprintBytes);
    for (const Packet& packet : std::views::reverse(packets)) {
      if (packet.video_end < kFingerprintBytes) break;
      if (std::ranges::equal(ByteView{video}.first(packet.video_end).last(kFingerprintBytes), fingerprint))
        return packet.stream_end + shared_after(packet.stream_end, other);
    }
    return std::nullopt;
  }

  // Of the sound and tables that follow the other's last picture.
  [[nodiscard]] std::size_t shared_after(std::size_t from, const Pictures& other) const {
    const ByteView ours = ByteView{stream}.subspan(from);
    const ByteView theirs = ByteView{other.stream}.subspan(other.packets.back().stream_end);
    const auto same = static_cast<std::size_t>(std::ranges::mismatch(ours, theirs).in1 - ours.begin());
    return same - same % kTsPacketBytes;
  }

  Bytes stream;
  Bytes video;
  std::vector<Packet> packets;
};

}  // namespace

void Reserve::add(Cut cut) {
  for (std::size_t at = 0; cut.keyframe && at < cut.media.size(); at += kTsPacketBytes)
    video_.observe(TsPacket{ByteView{cut.media}.subspan(at, kTsPacketBytes)});
  cuts_.push_back(std::move(cut));
}

bool Reserve::note_published(const Segment& segment) {
  if (!published_.empty() && segment.id <= published_.back().id) return false;
  published_.push_back(segment);
  while (segment.born - published_.front().born > kKept / 2 || published_.size() > kMostCuts)
    published_.pop_front();
  return true;
}

void Reserve::forget_old(Instant now) {
  while (!cuts_.empty() && (now - cuts_.front().born > kKept || cuts_.size() > kMostCuts)) cuts_.pop_front();
}

Reserve::Splice Reserve::splice(Duration offset, Instant fallback, bool may_wait) {
  const Pictures ours{cuts_, video_};
  const Pictures theirs{published_, video_};
  if (const auto end = ours.find_end_of(theirs)) {
    drop_front(*end);
    return Splice::kExact;
  }
  if (may_wait && theirs.find_end_of(ours)) return Splice::kNotYet;

  const Instant reached =
      published_.empty() ? fallback : Instant{published_.back().born.time_since_epoch() - offset};
  const auto keyframe =
      std::ranges::find_if(cuts_, [&](const Cut& cut) { return cut.keyframe && cut.born > reached; });
  if (keyframe == cuts_.end()) return Splice::kNotYet;
  cuts_.erase(cuts_.begin(), keyframe);
  return Splice::kAtKeyframe;
}

std::optional<Cut> Reserve::poll_cut() {
  if (cuts_.empty()) return std::nullopt;
  Cut cut = std::move(cuts_.front());
  cuts_.pop_front();
  return cut;
}

void Reserve::drop_front(std::size_t bytes) {
  for (; bytes > 0 && bytes >= cuts_.front().size; cuts_.pop_front()) bytes -= cuts_.front().size;
  if (bytes == 0) return;
  Cut& cut = cuts_.front();
  cut.media.erase(cut.media.begin(), cut.media.begin() + static_cast<std::ptrdiff_t>(bytes));
  cut.size = cut.media.size();
  cut.keyframe = false;
}

}  // namespace mixcast::standby
