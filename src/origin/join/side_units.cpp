#include "origin/join/side_units.h"

#include "media/audio_frame.h"
#include "origin/join/pes_losses.h"
#include "origin/join/transcoded_rung.h"

namespace mixcast::joiner {
namespace {

// The reader has left these codecs' PES packets in one piece.
void append_frames(SideUnits::Unit pes, const AudioFrameHeader& latm, std::vector<SideUnits::Unit>& units) {
  const Bytes payload = pes.bytes;
  ByteView rest = payload;
  for (const AudioFrameHeader& header : whole_frames_in(payload, latm)) {
    if (header.sample_rate == 0) break;
    SideUnits::Unit& frame = units.emplace_back(pes);
    frame.bytes.resize(header.size);
    frame.duration = header.ticks();
    frame.damaged = false;
    rest = rest.subspan(header.size);
    pes.bytes.assign(rest.begin(), rest.end());
    pes.fragments.front().begins_pes = false;
    for (std::int64_t* time : {&pes.pts, &pes.dts, &pes.time}) *time += frame.duration;
  }
  if (!rest.empty() && !pes.damaged) units.push_back(std::move(pes));
}

std::vector<SideUnits::Unit> frames_of(std::vector<SideUnits::Unit> packets) {
  std::optional<AudioFrameHeader> first;
  for (auto each = packets.begin(); !first && each != packets.end(); ++each)
    first = latm_config_in(each->bytes);
  AudioFrameHeader latm = first.value_or(AudioFrameHeader{});
  std::vector<SideUnits::Unit> frames;
  for (SideUnits::Unit& pes : packets) {
    latm = latm_config_in(pes.bytes).value_or(latm);
    append_frames(std::move(pes), latm, frames);
  }
  return frames;
}

}  // namespace

SideUnits::SideUnits(ByteView tables) {
  for (const TsPacket packet : ts_packets(tables)) reader_.add(packet);
  table_packets_ = reader_.packets();
}

void SideUnits::add(const TsPacket& packet, std::int64_t shift) {
  contexts_.push_back({shift, pictures(), is_stuffed(packet)});
  PacketReading& reading = reader_.add(packet);
  contexts_.back().follows_gap = reading.follows_gap;
  if (packet.pid() == reader_.video_pid()) {
    for (const AccessUnit& picture : reading.begun) {
      const std::int64_t time = picture.dts + shift;
      const bool begins_anew = ticks_between(std::exchange(last_picture_time_, time), time) <= 0;
      shots_.push_back(shots_.empty() ? 0 : shots_.back() + (begins_anew ? 1 : 0));
      first_picture_time_ = first_picture_time_.value_or(time);
    }
  } else if (reading.kind != ElementaryStream::Kind::kOther && packet.pes_stream() &&
             !(reading.is_video && is_transcoded(reader_.tables().videos()))) {
    tracks_.try_emplace(packet.pid(),
                        Track{{}, static_cast<std::uint8_t>(*packet.pes_stream()), reading.is_video});
  }
  take(std::move(reading.finished));
}

void SideUnits::finish() {
  std::vector<AccessUnit> last = reader_.flush();
  for (AccessUnit& unit : last) unit.damaged |= unit.has_slice;
  take(std::move(last));
  for (auto& [pid, track] : tracks_) {
    if (!track.is_video) track.units = frames_of(std::move(track.units));
  }
}

std::optional<std::int64_t> SideUnits::shot_of(const Unit& unit) const {
  if (unit.picture == 0) return std::nullopt;
  const std::int64_t shot = shots_[unit.picture - 1];
  return unit.picture == pictures() || shots_[unit.picture] == shot ? std::optional{shot} : std::nullopt;
}

// Before a gap, or at the stream's end, only stuffing shows that.
bool SideUnits::has_come_to_its_end(const AccessUnit& picture) const {
  const auto follows_gap = [&](const Fragment& each) { return contexts_[place_of(each.packet)].follows_gap; };
  return contexts_[place_of(picture.last_packet())].is_stuffed &&
         std::ranges::none_of(std::span{picture.fragments}.subspan(1), follows_gap);
}

bool SideUnits::overruns(const AccessUnit& picture) const {
  return std::ranges::adjacent_find(picture.fragments, [&](const Fragment& one, const Fragment& next) {
           return contexts_[place_of(one.packet)].is_stuffed && next.pes_packet == one.pes_packet;
         }) != picture.fragments.end();
}

void SideUnits::take(std::vector<AccessUnit> units) {
  for (AccessUnit& unit : units) {
    const auto track = tracks_.find(unit.pid);
    if (track == tracks_.end() || unit.fragments.empty()) continue;
    const Context& context = contexts_[place_of(unit.pes_packet())];
    unit.time = unit.dts + context.shift;
    if (track->second.is_video) unit.damaged = unit.damaged && !has_come_to_its_end(unit);
    const bool is_overrun = track->second.is_video && overruns(unit);
    track->second.units.push_back({std::move(unit), context.picture, is_overrun});
  }
}

}  // namespace mixcast::joiner
