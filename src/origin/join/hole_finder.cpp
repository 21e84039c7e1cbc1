#include "origin/join/hole_finder.h"

#include "media/restamp.h"
#include "origin/join/pictures.h"

namespace mixcast::joiner {
namespace {

// Audio is written up to a second from its picture, and two servers may date that a second apart.
constexpr Duration kNear = 3s;

bool has_near(const std::set<EventTime>& times, EventTime time) {
  return times.lower_bound(time - kNear) != times.upper_bound(time + kNear);
}

}  // namespace

void HoleFinder::add(const TsPacket& packet, std::int64_t shift, EventTime born) {
  Track& track = tracks_[packet.pid()];
  if (packet.payload().empty() || track.repeats.is_repeat(packet)) return;
  const ElementaryStream* stream = reader_.tables().find(packet.pid());
  if (stream != nullptr && stream->kind() == ElementaryStream::Kind::kVideo) return;
  std::array<std::uint8_t, kTsPacketBytes> copy{};
  std::ranges::copy(packet.bytes(), copy.begin());
  shift_timestamps(copy, shift);
  track.counter = (track.counter + 1) % 16;  // Each muxer has counted for itself.
  copy[3] = (copy[3] & 0xf0) | track.counter;
  const PacketReading& reading = reader_.add(TsPacket{copy});
  if (reading.track == nullptr || reading.track->syntax() != ElementaryStream::Syntax::kAdts) return;
  for (const AccessUnit& frame : reading.finished) {
    const std::int64_t due = std::exchange(track.due, frame.dts + frame.duration).value_or(frame.dts);
    if (is_audio_loss(ticks_between(due, frame.dts))) holes_.insert(born);
  }
}

void HoleFinder::note_input(const TsPacket& packet, EventTime born) {
  if (packet.pid() == kPatPid) pat_counter_ = packet.counter();
  if ((packet.pes_stream().value_or(0) & 0xf0) != 0xe0 || !std::exchange(has_video_, true)) return;
  if (packet.random_access() && packet.counter() == 0 && pat_counter_ == 0) restarts_.insert(born);
}

std::set<EventTime> HoleFinder::holes() const {
  std::set<EventTime> holes = holes_;
  std::erase_if(holes, [&](EventTime hole) { return !has_near(seams_, hole) || has_near(restarts_, hole); });
  return holes;
}

}  // namespace mixcast::joiner
