#include "origin/export/splitter.h"

#include <bitstream/mpeg/psi/psi.h>

#include "media/pes_writer.h"
#include "origin/export/excerpt.h"

namespace mixcast {
namespace {

using Kind = ElementaryStream::Kind;

constexpr int kPmtPid = 0x20;
constexpr int kTrackPid = 0x21;
constexpr std::size_t kMaxBeforeTables = 16 << 20;

std::uint8_t byte(std::size_t value) { return static_cast<std::uint8_t>(value); }

void append_table(Bytes& output, int pid, int table, Bytes body) {
  const std::size_t length = body.size() + 9;
  body.insert(body.begin(), {byte(table), byte(0xb0 | length >> 8), byte(length), 0, 1, 0xc1, 0, 0});
  body.resize(body.size() + PSI_CRC_SIZE);
  psi_set_crc(body.data());
  int counter = 0;
  std::ranges::copy(section_packets(pid, body, counter), std::back_inserter(output));
}

Bytes tables_for(const ElementaryStream& stream) {
  const std::size_t length = stream.descriptors.size();
  Bytes map{0xff, 0xff, 0xf0, 0, byte(stream.type), 0xe0, kTrackPid, byte(0xf0 | length >> 8), byte(length)};
  map.insert(map.end(), stream.descriptors.begin(), stream.descriptors.end());
  Bytes tables;
  append_table(tables, kPatPid, 0, {0, 1, 0xe0, kPmtPid});
  append_table(tables, kPmtPid, 2, map);
  return tables;
}

// The profile, sampling rate and channels.
int aac_format(ByteView adts) { return (adts[2] & 0xfd) << 8 | (adts[3] & 0xc0); }

}  // namespace

Result<> Splitter::add(const Segment& segment) {
  begun_ = begun_ || segment.keyframe;  // Pruning leaves frames that nothing can decode.
  if (!begun_) return {};
  born_ = segment.born;
  if (segment.id != std::exchange(last_id_, segment.id) + 1) {
    for (Track& track : tracks_) track.unbroken_since.reset();
  }
  if (reader_.packets() > 0) return read(segment.media);
  // Tables that come on a timer may follow the first keyframe.
  first_tables_.observe(segment.media);
  before_tables_.insert(before_tables_.end(), segment.media.begin(), segment.media.end());
  if (first_tables_.tables().streams().empty() && before_tables_.size() < kMaxBeforeTables) return {};
  return read(first_tables_.lacked_by({})).and_then([&] { return read(std::exchange(before_tables_, {})); });
}

void Splitter::finish() {
  for (const AccessUnit& unit : reader_.flush()) write(unit);
}

Result<> Splitter::read(ByteView media) {
  for (const TsPacket packet : ts_packets(media)) {
    const PacketReading& reading = reader_.add(packet);
    if (const auto found = track_of_pid_.find(packet.pid()); found == track_of_pid_.end()) {
      note_unassigned(packet, reading.track);
    } else {
      if (reading.follows_gap) tracks_[found->second].unbroken_since.reset();
      if (reading.spoils_pes && !reading.is_video) broken_sound_.push_back(born_);
    }
    for (const AccessUnit& picture : reading.begun) begun_pictures_[picture.pid].push_back(place(picture));
    for (const AccessUnit& unit : reading.finished) write(unit);
    if (!reading.tables_changed) continue;
    if (auto assigned = assign_tracks(); !assigned) return assigned;
  }
  return {};
}

Result<> Splitter::assign_tracks() {
  if (reader_.tables().streams().empty()) return {};  // A new PAT has come, and its PMT will.
  track_of_pid_.clear();
  std::map<Kind, int> seen;
  for (const ElementaryStream& stream : reader_.tables().streams()) {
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
          track->stream.codec(), stream.codec(), to_local_time(born_));
    }
    track_of_pid_[stream.pid] = static_cast<int>(track - tracks_.begin());
  }
  return {};
}

void Splitter::note_unassigned(const TsPacket& packet, const ElementaryStream* stream) {
  if (!packet.starts_unit()) return;
  const auto lists_it = [&](const ProgramMap& program) {
    return std::ranges::count(program.streams, packet.pid(), &ElementaryStream::pid) > 0;
  };
  if (stream != nullptr && !lists_it(reader_.tables().main())) {
    passed_over_.insert(
        fmt::format("program {}", std::ranges::find_if(reader_.tables().programs(), lists_it)->number));
  } else if (stream != nullptr && stream->is_known()) {
    passed_over_.insert(fmt::format("{} on PID {}", stream->codec(), packet.pid()));
  } else if (packet.pes_stream()) {
    left_out_.insert(packet.pid());
  }
}

std::optional<Splitter::Place> Splitter::place(const AccessUnit& unit) {
  const auto found = track_of_pid_.find(unit.pid);
  if (found == track_of_pid_.end()) return std::nullopt;
  Track& track = tracks_[found->second];
  // Before a track's first timestamp there is only the end of something.
  if (!unit.stamped && track.stamped_units == 0 && !unit.keyframe && !track.unbroken_since)
    return std::nullopt;
  track.stamped_units += unit.stamped ? 1 : 0;
  const Duration pause =
      std::max<Duration>(born_ - std::exchange(track.unbroken_since, born_).value_or(born_), 0s);
  return Place{found->second,
               timeline_.place(found->second, unit.dts, unit.pts, pause / 1ms * kTsTicksPerSecond / 1000)};
}

void Splitter::write(const AccessUnit& unit) {
  auto& begun = begun_pictures_[unit.pid];
  const std::optional<Place> at = begun.empty() ? place(unit) : begun.front();
  if (!begun.empty()) begun.pop_front();
  if (!at) return;
  Track& track = tracks_[at->track];
  const bool is_video = track.stream.kind() == Kind::kVideo;
  if (unit.damaged && !is_video) return;  // FFmpeg gives up at the first sound that is not whole.
  if (track.stream.syntax() == ElementaryStream::Syntax::kAdts && unit.bytes.size() > 3)
    track.aac_formats.insert(aac_format(unit.bytes));
  PesPacket pes{
      is_video ? PesPacket::kVideoStream : PesPacket::kAudioStream, {.flagged = unit.keyframe}, unit.bytes};
  if (unit.stamped || !is_video) pes.label.stamps = {unit.pts + at->shift, unit.dts + at->shift};
  append_pes(track.output, kTrackPid, track.counter, pes);
}

}  // namespace mixcast
