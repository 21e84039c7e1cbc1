#include "origin/ingest/parameter_set_repeater.h"

#include "media/pes_writer.h"

namespace mixcast::ingest {
namespace {

// Video that stops before a picture's first slice must not hold the audio back for good.
constexpr PacketIndex kMostHeld = 256;

}  // namespace

Bytes ParameterSetRepeater::pass(ByteView packets) {
  Bytes out;
  for (; !packets.empty(); packets = packets.subspan(kTsPacketBytes)) {
    const ByteView bytes = packets.first(kTsPacketBytes);
    const TsPacket packet{bytes};
    const PacketReading& reading = reader_.add(packet);
    const bool is_repeat = !packet.payload().empty() && tracks_[packet.pid()].repeats.is_repeat(packet);
    const std::size_t from = reading.elementary.empty() ? 0 : reading.elementary.data() - bytes.data();
    held_.push_back(
        {reading.index, {bytes.begin(), bytes.end()}, from, from + reading.elementary.size(), is_repeat});
    for (const AccessUnit& picture : reading.judged) {
      if (picture.keyframe && picture.lacks_parameter_sets && !picture.undecodable) complete(picture);
    }
    const PacketIndex unjudged = reader_.unjudged_from().value_or(reader_.packets());
    release(reader_.packets() - unjudged > kMostHeld ? reader_.packets() : unjudged, out);
  }
  return out;
}

Bytes ParameterSetRepeater::flush() {
  Bytes out;
  release(reader_.packets(), out);
  return out;
}

void ParameterSetRepeater::complete(const AccessUnit& keyframe) {
  const Bytes sets = reader_.parameter_sets(keyframe.pid)->annex_b();
  const auto place = place_for_sets(keyframe);
  if (!place || !lengthen_pes(*place->held, sets.size())) return;

  const Bytes before = std::exchange(place->held->bytes, {});
  const TsPacket packet{before};
  const std::size_t header = kTsPacketBytes - packet.payload().size();
  Bytes payload{packet.payload().begin(), packet.payload().end()};
  payload.insert(payload.begin() + static_cast<std::ptrdiff_t>(place->offset - header), sets.begin(),
                 sets.end());
  const ByteView adaptation = header > 5 ? packet.bytes().subspan(5, header - 5) : ByteView{};
  Bytes& out = place->held->bytes;
  ByteView rest =
      append_ts_packet(out, packet.pid(), packet.counter(), packet.starts_unit(), adaptation, payload);
  while (!rest.empty()) rest = append_ts_packet(out, packet.pid(), packet.counter(), false, {}, rest);
  has_added_ = tracks_[keyframe.pid].is_changed = true;
}

// At the picture's beginning, but behind its delimiter.
std::optional<ParameterSetRepeater::Place> ParameterSetRepeater::place_for_sets(const AccessUnit& keyframe) {
  const Fragment& first = keyframe.fragments.front();
  const ElementaryStream* track = reader_.tables().find(keyframe.pid);
  if (track == nullptr || first.packet < held_.front().index) return std::nullopt;
  std::vector<Place> places;
  Bytes head;
  for (Held& held : held_) {
    if (held.index < first.packet || held.packet().pid() != keyframe.pid) continue;
    if (held.bytes.size() > kTsPacketBytes) return std::nullopt;  // It has just got them for another picture.
    for (auto at = held.index == first.packet ? first.offset : held.elementary_from; at < held.elementary_to;
         ++at)
      head.push_back(places.emplace_back(Place{&held, at}).byte());
  }
  const auto code = find_start_code(head);
  if (!code) return std::nullopt;
  const Nal nal{track->syntax() == ElementaryStream::Syntax::kHevc,
                ByteView{head}.subspan(*code + kStartCodeBytes)};
  if (nal.role() != Nal::Role::kDelimiter) return places.front();
  const auto next = find_start_code(head, *code + kStartCodeBytes);
  if (!next) return std::nullopt;
  return places[*next - (head[*next - 1] == 0 ? 1 : 0)];
}

// False if the PES packet has stated its length in a TS packet that has left already.
bool ParameterSetRepeater::lengthen_pes(const Held& inside, std::size_t added) {
  const int pid = inside.packet().pid();
  std::vector<Place> pes;
  for (Held& held : held_) {
    if (held.index > inside.index || held.is_repeat || held.packet().pid() != pid) continue;
    if (held.packet().starts_unit()) pes.clear();
    if (pes.empty() && !held.packet().starts_unit()) continue;
    for (auto at = kTsPacketBytes - held.packet().payload().size(); at < kTsPacketBytes; ++at)
      pes.push_back({&held, at});
  }
  if (pes.size() < 6) return tracks_[pid].pes_is_unbounded;
  const std::size_t stated = pes[4].byte() << 8 | pes[5].byte();
  const std::size_t length = stated == 0 || stated + added > UINT16_MAX ? 0 : stated + added;
  pes[4].byte() = static_cast<std::uint8_t>(length >> 8);
  pes[5].byte() = static_cast<std::uint8_t>(length);
  return true;
}

void ParameterSetRepeater::release(PacketIndex until, Bytes& out) {
  for (; !held_.empty() && held_.front().index < until; held_.pop_front()) {
    Held& held = held_.front();
    Track& track = tracks_[held.packet().pid()];
    if (held.is_repeat && track.is_changed) continue;
    if (const ByteView pes = held.packet().payload(); held.packet().starts_unit())
      track.pes_is_unbounded = pes.size() >= 6 && pes[4] == 0 && pes[5] == 0;
    for (std::size_t at = 0; at < held.bytes.size(); at += kTsPacketBytes) {
      if (at > 0) track.added_packets = (track.added_packets + 1) % 16;
      std::uint8_t& flags_and_counter = held.bytes[at + 3];
      flags_and_counter = (flags_and_counter & 0xf0) | ((flags_and_counter + track.added_packets) & 15);
    }
    out.insert(out.end(), held.bytes.begin(), held.bytes.end());
  }
}

}  // namespace mixcast::ingest
