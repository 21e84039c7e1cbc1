#include "origin/join/overlay.h"

#include "origin/join/seam_track.h"

namespace mixcast::joiner {
namespace {

// On either side of a seam. Two muxers are no further apart.
constexpr std::int64_t kMostBytes = 64 << 10;
constexpr std::int64_t kFewestShared = 32;

// Nothing unless it is there just once. Silence would fit in many places.
std::optional<std::int64_t> place_of(const Bytes& part, const Bytes& whole) {
  const std::boyer_moore_horspool_searcher searcher{part.begin(), part.end()};
  const auto found = std::search(whole.begin(), whole.end(), searcher);
  if (std::ssize(part) < kFewestShared || found == whole.end() ||
      std::search(found + 1, whole.end(), searcher) != whole.end())
    return std::nullopt;
  return found - whole.begin();
}

}  // namespace

Overlay::Overlay(int pid, Surroundings old_input, Surroundings new_input, EventTime born, bool may_abut)
    : pid_(pid), born_(born), may_abut_(may_abut), old_(near_seam(old_input)), new_(near_seam(new_input)) {}

bool Overlay::is_proved() const {
  const auto old = place_of(old_, result_.bytes);
  const auto next = place_of(new_, result_.bytes);
  if (!old || !next) return false;
  const std::int64_t old_end = *old + std::ssize(old_);
  const std::int64_t shared = std::min(old_end, *next + std::ssize(new_)) - std::max(*old, *next);
  return shared >= kFewestShared || (may_abut_ && old_end == *next);
}

void Overlay::Track::add(int pid, const TsPacket& packet) {
  if (packet.pid() != pid || packet.payload().empty() || repeats.is_repeat(packet)) return;
  SeamTrack::append(bytes, packet.elementary_bytes());
}

Bytes Overlay::near_seam(Surroundings input) const {
  Track track;
  for (const TsPacket packet : ts_packets(input.before)) track.add(pid_, packet);
  const std::int64_t seam = std::ssize(track.bytes);
  for (const TsPacket packet : ts_packets(input.after)) track.add(pid_, packet);
  return {track.bytes.begin() + std::max<std::int64_t>(seam - kMostBytes, 0),
          track.bytes.begin() + std::min(seam + kMostBytes, std::ssize(track.bytes))};
}

bool begins_at_restart(int video_pid, int pid, Surroundings old_input, Surroundings new_input,
                       std::int64_t offset) {
  const SeamTrack next{video_pid, new_input};
  std::optional<std::int64_t> last;
  bool has_restarted = false;
  for (const ByteView media : {old_input.before, old_input.after}) {
    for (const TsPacket packet : ts_packets(media)) {
      if (packet.pid() == pid && !packet.payload().empty()) has_restarted = false;
      const auto dts = packet.pid() == video_pid ? packet.dts() : std::nullopt;
      if (!dts || next.all.empty()) continue;
      const std::int64_t step = ticks_between(std::exchange(last, dts).value_or(*dts), *dts);
      if (step < 0)
        has_restarted = std::abs(ticks_between(*dts + offset, next.all.front().time)) <= kRounding;
    }
  }
  return has_restarted;
}

}  // namespace mixcast::joiner
