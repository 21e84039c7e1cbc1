#include "origin/export/splitter.h"

#include <isa-l/crc.h>

#include "origin/export/excerpt.h"

namespace mixcast {
namespace {

using Kind = ElementaryStream::Kind;

constexpr int kPmtPid = 0x20;
constexpr int kTrackPid = 0x21;
constexpr std::size_t kPesPrefixBytes = 6;  // Up to its length.
constexpr std::size_t kMaxBeforeTables = 16 << 20;

void append_table(Bytes& output, int pid, int table, Bytes body) {
  const auto byte = [](std::size_t value) { return static_cast<std::uint8_t>(value); };
  body.insert(body.begin(), {byte(table), 0xb0, byte(body.size() + 9), 0, 1, 0xc1, 0, 0});
  const std::uint32_t crc = ~crc32_ieee(0, body.data(), body.size());
  body.insert(body.end(), {byte(crc >> 24), byte(crc >> 16), byte(crc >> 8), byte(crc)});
  body.insert(body.begin(), {kTsSyncByte, 0x40, byte(pid), 0x10, 0});
  body.resize(kTsPacketBytes, 0xff);
  output.insert(output.end(), body.begin(), body.end());
}

Bytes tables_for(const ElementaryStream& stream) {
  Bytes map{0xff,
            0xff,
            0xf0,
            0,
            static_cast<std::uint8_t>(stream.type),
            0xe0,
            kTrackPid,
            0xf0,
            static_cast<std::uint8_t>(stream.descriptors.size())};
  map.insert(map.end(), stream.descriptors.begin(), stream.descriptors.end());
  Bytes tables;
  append_table(tables, kPatPid, 0, {0, 1, 0xe0, kPmtPid});
  append_table(tables, kPmtPid, 2, map);
  return tables;
}

std::int64_t read_stamp(ByteView at) {
  return std::int64_t{at[0] & 0x0e} << 29 | at[1] << 22 | (at[2] & 0xfe) << 14 | at[3] << 7 | at[4] >> 1;
}

void shift_stamp(ByteSpan at, std::int64_t shift) {
  const std::int64_t time = read_stamp(at) + shift;
  at[0] = (at[0] & 0xf1) | (time >> 29 & 0x0e);
  at[1] = time >> 22;
  at[2] = time >> 14 | 1;
  at[3] = time >> 7;
  at[4] = time << 1 | 1;
}

void retime(ByteSpan pes, int track, Duration pause, Timeline& timeline) {
  const bool has_dts = pes.size() >= 19 && (pes[7] & 0x40) != 0;
  if (pes.size() < 14 || (pes[7] & 0x80) == 0) return;
  const ByteSpan pts = pes.subspan(9);
  const ByteSpan dts = pes.subspan(has_dts ? 14 : 9);
  const std::int64_t shift =
      timeline.place(track, read_stamp(dts), read_stamp(pts), pause / 1ms * kTsTicksPerSecond / 1000);
  shift_stamp(pts, shift);
  if (has_dts) shift_stamp(dts, shift);
}

// The profile, sampling rate and channels, if the packet begins with an ADTS header.
std::optional<int> aac_format(ByteView pes) {
  if (pes.size() < 9 || pes.size() < 13U + pes[8]) return std::nullopt;
  const ByteView adts = pes.subspan(9 + pes[8]);
  if (adts[0] != 0xff || (adts[1] & 0xf6) != 0xf0) return std::nullopt;
  return (adts[2] & 0xfd) << 8 | (adts[3] & 0xc0);
}

template <typename Visit>
void for_each_packet(ByteView bytes, Visit visit) {
  for (; bytes.size() >= kTsPacketBytes; bytes = bytes.subspan(kTsPacketBytes))
    visit(TsPacket{bytes.first(kTsPacketBytes)});
}

}  // namespace

Result<> Splitter::add(const Segment& segment) {
  begun_ = begun_ || segment.keyframe;  // Pruning leaves frames that nothing can decode.
  if (!begun_) return {};
  born_ = segment.born;
  if (segment.id != std::exchange(last_id_, segment.id) + 1) {
    for (Track& track : tracks_) track.unbroken_since.reset();
  }
  Result<> outcome;
  for_each_packet(segment.media, [&](const TsPacket& packet) {
    if (!program_.is_table(packet)) return route(packet);
    program_.observe(packet);
    if (!outcome || program_.streams() == assigned_) return;
    outcome = assign_tracks(segment.born);
    for_each_packet(std::exchange(before_tables_, {}), [&](const TsPacket& early) { route(early); });
  });
  return outcome;
}

Result<> Splitter::assign_tracks(EventTime when) {
  assigned_ = program_.streams();
  track_of_pid_.clear();
  std::map<Kind, int> seen;
  for (const ElementaryStream& stream : assigned_) {
    if (stream.kind() == Kind::kOther) continue;
    const int ordinal = seen[stream.kind()]++;
    auto track = std::ranges::find_if(tracks_, [&](const Track& each) {
      return each.stream.kind() == stream.kind() && each.ordinal == ordinal;
    });
    if (track == tracks_.end()) track = tracks_.insert(track, {stream, ordinal, tables_for(stream)});
    if (track->stream.codec() != stream.codec()) {
      return fail(
          "the encoder changed from {} to {} at {}, and one file cannot hold both. Export each part with "
          "--event, or --from and --to",
          track->stream.codec(), stream.codec(), to_local_time(when));
    }
    track_of_pid_[stream.pid] = static_cast<int>(track - tracks_.begin());
  }
  return {};
}

void Splitter::route(const TsPacket& packet) {
  const ByteView bytes = packet.bytes();
  if (assigned_.empty() && before_tables_.size() < kMaxBeforeTables)
    return void(before_tables_.insert(before_tables_.end(), bytes.begin(), bytes.end()));
  const auto found = track_of_pid_.find(packet.pid());
  if (found == track_of_pid_.end()) {
    if (packet.pes_stream()) left_out_.insert(packet.pid());
    return;
  }
  Track& track = tracks_[found->second];
  track.output.insert(track.output.end(), bytes.begin(), bytes.end());
  const ByteSpan copy = ByteSpan{track.output}.last(kTsPacketBytes);
  copy[1] &= 0xe0;
  copy[2] = kTrackPid;
  const int counter = bytes[3] & 0x0f;
  if (!packet.payload().empty() && counter != (std::exchange(track.counter, counter) + 1) % 16)
    track.unbroken_since.reset();
  if (packet.pes_stream()) {
    const Duration pause =
        std::max<Duration>(born_ - std::exchange(track.unbroken_since, born_).value_or(born_), 0s);
    ++track.pes_packets;
    retime(copy.last(packet.payload().size()), found->second, pause, timeline_);
    if (const auto format = aac_format(packet.payload())) track.aac_formats.insert(*format);
  }
  if (track.stream.kind() != Kind::kVideo) hold_back(track, packet);
}

// The packet is the last in the track's output.
void Splitter::hold_back(Track& track, const TsPacket& packet) {
  const ByteView payload = packet.payload();
  if (packet.pes_stream()) {
    if (!std::exchange(track.unfinished, {}).empty()) broken_sound_.push_back(born_);
    const int length = payload.size() < kPesPrefixBytes ? 0 : payload[4] << 8 | payload[5];
    track.owed = length == 0 ? std::nullopt : std::optional<std::int64_t>{kPesPrefixBytes + length};
  }
  if (!track.owed) return;
  const auto begin = track.output.end() - kTsPacketBytes;
  if (*track.owed > 0) track.unfinished.insert(track.unfinished.end(), begin, track.output.end());
  track.output.erase(begin, track.output.end());
  *track.owed -= std::ssize(payload);
  // Some muxers fill the last packet up after the sound, and not before it.
  const bool whole = *track.owed <= 0 && -*track.owed <= std::ssize(payload) &&
                     std::ranges::all_of(payload.last(-*track.owed), [](int byte) { return byte == 0xff; });
  if (whole) std::ranges::copy(std::exchange(track.unfinished, {}), std::back_inserter(track.output));
}

}  // namespace mixcast
