#include "origin/join/side_units.h"

namespace mixcast::joiner {

SideUnits::SideUnits(ByteView tables) {
  for (const TsPacket packet : ts_packets(tables)) reader_.add(packet);
  table_packets_ = reader_.packets();
}

void SideUnits::add(const TsPacket& packet, std::int64_t shift) {
  contexts_.push_back({shift, pictures()});
  PacketReading& reading = reader_.add(packet);
  if (packet.pid() == reader_.video_pid()) {
    for (const AccessUnit& picture : reading.begun) {
      const std::int64_t time = picture.dts + shift;
      const bool begins_anew = ticks_between(std::exchange(last_picture_time_, time), time) <= 0;
      shots_.push_back(shots_.empty() ? 0 : shots_.back() + (begins_anew ? 1 : 0));
      first_picture_time_ = first_picture_time_.value_or(time);
    }
  } else if (reading.kind != ElementaryStream::Kind::kOther && packet.pes_stream()) {
    tracks_.try_emplace(packet.pid(),
                        Track{{}, static_cast<std::uint8_t>(*packet.pes_stream()), reading.is_video});
  }
  take(std::move(reading.finished));
}

void SideUnits::finish() {
  constexpr std::size_t kFullPayload = kTsPacketBytes - 4;
  std::vector<AccessUnit> last = reader_.flush();
  // Only stuffing shows that a stream's last picture has come to its end.
  for (AccessUnit& unit : last) unit.damaged |= unit.has_slice && unit.fragments.back().size == kFullPayload;
  take(std::move(last));
}

std::optional<std::int64_t> SideUnits::shot_of(const Unit& unit) const {
  if (unit.picture == 0) return std::nullopt;
  const std::int64_t shot = shots_[unit.picture - 1];
  return unit.picture == pictures() || shots_[unit.picture] == shot ? std::optional{shot} : std::nullopt;
}

void SideUnits::take(std::vector<AccessUnit> units) {
  for (AccessUnit& unit : units) {
    const auto track = tracks_.find(unit.pid);
    if (track == tracks_.end() || unit.fragments.empty()) continue;
    const Context& context = contexts_[place_of(unit.pes_packet())];
    unit.time = unit.dts + context.shift;
    track->second.units.push_back({std::move(unit), context.picture});
  }
}

}  // namespace mixcast::joiner
