#include "media/stream_reader.h"

namespace mixcast {
namespace {

using Kind = ElementaryStream::Kind;

Kind guess_kind(const TsPacket& packet) {
  constexpr int kPrivateStream = 0xbd;
  const int stream = packet.pes_stream().value_or(0);
  if ((stream & 0xe0) == 0xc0) return Kind::kAudio;
  return (stream & 0xf0) == 0xe0 || (packet.random_access() && stream != kPrivateStream) ? Kind::kVideo
                                                                                         : Kind::kOther;
}

}  // namespace

PacketReading& StreamReader::add(const TsPacket& packet) {
  reading_ = {};
  reading_.index = packets_++;
  reading_.is_table = tables_.is_table(packet);
  if (reading_.is_table) {
    reading_.tables_changed = tables_.observe(packet);
    if (reading_.tables_changed) follow_tables();
    return reading_;
  }
  reading_.track = tables_.find(packet.pid());
  if (packet.starts_unit()) guess_track(packet);
  const auto track = tracks_.find(packet.pid());
  if (track == tracks_.end()) return reading_;
  const TrackReader::Added added = track->second.add(packet, reading_.index, {timeline_, reading_});
  reading_.kind = track->second.kind();
  reading_.is_video = track->second.is_video();
  reading_.elementary = added.elementary;
  reading_.follows_gap = added.follows_gap;
  reading_.is_repeat = added.is_repeat;
  reading_.spoils_pes = added.spoils_pes;
  return reading_;
}

std::vector<AccessUnit> StreamReader::flush() {
  UnitEvents events;
  for (auto& [pid, track] : tracks_) track.flush({timeline_, events});
  return std::move(events.finished);
}

UnitEvents StreamReader::flush(int pid) {
  UnitEvents events;
  if (const auto track = tracks_.find(pid); track != tracks_.end()) track->second.flush({timeline_, events});
  return events;
}

const ParameterSets* StreamReader::parameter_sets(int pid) const {
  const auto track = tracks_.find(pid);
  return track == tracks_.end() ? nullptr : &track->second.parameter_sets();
}

std::optional<PacketIndex> StreamReader::unjudged_from() const {
  std::optional<PacketIndex> earliest;
  for (const auto& [pid, track] : tracks_) {
    if (const auto from = track.unjudged_from()) earliest = std::min(*from, earliest.value_or(*from));
  }
  return earliest;
}

void StreamReader::follow_tables() {
  const ElementaryStream* video = tables_.first(Kind::kVideo);
  if (video != nullptr) video_pid_ = video->pid;
  for (auto each = tracks_.begin(); each != tracks_.end();) {
    auto& [pid, track] = *each;
    const ElementaryStream* listed = tables_.find(pid);
    // MPEG-TS has no stream type for some video codecs, such as AV1.
    const bool stays_guessed =
        listed == nullptr ? !tables_.complete() : pid == video_pid_ && listed->kind() == Kind::kOther;
    if (!stays_guessed && video == nullptr && pid == video_pid_) video_pid_.reset();
    if (!stays_guessed && listed == nullptr) {
      track.flush({timeline_, reading_});
      each = tracks_.erase(each);
      continue;
    }
    if (!stays_guessed) track.follow(*listed, {timeline_, reading_});
    ++each;
  }
  for (const ProgramMap& program : tables_.programs()) {
    for (const ElementaryStream& stream : program.streams)
      tracks_.try_emplace(stream.pid, stream.pid, stream.kind(), stream.syntax());
  }
}

void StreamReader::guess_track(const TsPacket& packet) {
  const int pid = packet.pid();
  const Kind kind = guess_kind(packet);
  if (!video_pid_ && kind == Kind::kVideo &&
      (reading_.track == nullptr || reading_.track->kind() == Kind::kOther)) {
    video_pid_ = pid;
    tracks_.insert_or_assign(pid, TrackReader{pid, kind, ElementaryStream::Syntax::kPes});
  } else if (packet.pes_stream() && tables_.streams().empty()) {
    tracks_.try_emplace(pid, pid, kind, ElementaryStream::Syntax::kPes);
  }
}

std::vector<AccessUnit> read_units(ByteView media) {
  StreamReader reader;
  std::vector<AccessUnit> units;
  for (const TsPacket packet : ts_packets(media))
    std::ranges::move(reader.add(packet).finished, std::back_inserter(units));
  std::ranges::move(reader.flush(), std::back_inserter(units));
  return units;
}

}  // namespace mixcast
