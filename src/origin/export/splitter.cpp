#include "origin/export/splitter.h"

#include <bitstream/mpeg/psi/pmt.h>

#include "media/pes_writer.h"
#include "origin/export/excerpt.h"

namespace mixcast {
namespace {

using Kind = ElementaryStream::Kind;

constexpr std::size_t kMaxBeforeTables = 16 << 20;

// Tracks of one family stand in for each other when the encoder changes.
std::pair<Kind, int> family_of(const ElementaryStream& stream) {
  return {stream.kind(), stream.kind() == Kind::kOther ? stream.type : 0};
}

// Empty if it is undetermined. A video's counts for nothing.
std::string language_of(const ElementaryStream& stream) {
  std::string language = stream.language();
  for (char& letter : language) letter |= 0x20;
  return stream.kind() == Kind::kVideo || language == "und" ? "" : language;
}

bool have_one_language(const ElementaryStream& one, const ElementaryStream& other) {
  return !language_of(one).empty() && language_of(one) == language_of(other);
}

bool either_lacks_language(const ElementaryStream& one, const ElementaryStream& other) {
  return language_of(one).empty() || language_of(other).empty();
}

std::uint8_t usual_pes_stream(Kind kind) {
  if (kind == Kind::kOther) return PesPacket::kPrivateStream;
  return kind == Kind::kVideo ? PesPacket::kVideoStream : PesPacket::kAudioStream;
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
  for (AccessUnit& unit : reader_.flush()) write(std::move(unit));
  write_data();
}

bool Splitter::is_lower_rung(int track) const {
  const Track& video = tracks_[track];
  const auto top = std::ranges::find_if(tracks_, &Track::is_picture);
  return top != tracks_.end() && video.stream.type == top->stream.type && 0 < video.height &&
         video.height < top->height;
}

Result<> Splitter::read(ByteView media) {
  for (const TsPacket packet : ts_packets(media)) {
    PacketReading& reading = reader_.add(packet);
    if (const auto found = track_of_pid_.find(packet.pid()); found == track_of_pid_.end()) {
      note_unassigned(packet, reading.track);
    } else {
      Track& track = tracks_[found->second];
      if (reading.follows_gap) track.unbroken_since.reset();
      if (reading.spoils_pes && reading.kind == Kind::kAudio) broken_sound_.push_back(born_);
      if (!reading.is_video) track.pes_stream = packet.pes_stream().value_or(track.pes_stream);
    }
    awaits_picture_ = awaits_picture_ || reading.is_table;
    for (const AccessUnit& picture : reading.begun) begun_pictures_[picture.pid].push_back(place(picture));
    for (AccessUnit& unit : reading.finished) write(std::move(unit));
    if (!awaits_picture_) write_data();
    if (!reading.tables_changed) continue;
    if (auto assigned = assign_tracks(); !assigned) return assigned;
  }
  return {};
}

Result<> Splitter::assign_tracks() {
  if (reader_.tables().streams().empty()) return {};  // A new PAT has come, and its PMT will.
  track_of_pid_.clear();
  match_tracks(have_one_language);
  match_tracks(either_lacks_language);
  for (const ElementaryStream& stream : reader_.tables().streams()) {
    if (stream.kind() == Kind::kOther && !keeps_data_) continue;
    const auto [assigned, is_new] = track_of_pid_.try_emplace(stream.pid, static_cast<int>(tracks_.size()));
    if (is_new) {
      const auto ordinal = std::ranges::count(tracks_, family_of(stream),
                                              [](const Track& each) { return family_of(each.stream); });
      tracks_.push_back({stream, static_cast<int>(ordinal), usual_pes_stream(stream.kind())});
    }
    const Track& track = tracks_[assigned->second];
    if (const Bytes& pmt = reader_.tables().main().section; stream.kind() == Kind::kOther)
      program_descriptors_.assign(&pmt[PMT_HEADER_SIZE],
                                  &pmt[PMT_HEADER_SIZE + pmt_get_desclength(pmt.data())]);
    if (track.stream.codec() != stream.codec()) {
      return fail(
          "the encoder changed from {} to {} at {}, and one file cannot hold both. Export each part with "
          "--event, or --from and --to",
          track.stream.codec(), stream.codec(), to_local_time(born_));
    }
  }
  return {};
}

void Splitter::match_tracks(bool (*fits)(const ElementaryStream&, const ElementaryStream&)) {
  for (const ElementaryStream& stream : reader_.tables().streams()) {
    for (int index = 0; index < std::ssize(tracks_); ++index) {
      const ElementaryStream& known = tracks_[index].stream;
      const auto has_it = [&](const auto& assigned) { return assigned.second == index; };
      if (family_of(known) == family_of(stream) && fits(known, stream) &&
          std::ranges::none_of(track_of_pid_, has_it))
        track_of_pid_.try_emplace(stream.pid, index);
    }
  }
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
  const std::int64_t shift =
      timeline_.place(found->second, unit.dts, unit.pts, pause / 1ms * kTsTicksPerSecond / 1000);
  if (track.is_picture()) {
    picture_shift_ = shift;
    awaits_picture_ = false;
  }
  return Place{found->second, shift};
}

void Splitter::write(AccessUnit unit) {
  const auto found = track_of_pid_.find(unit.pid);
  if (found != track_of_pid_.end() && tracks_[found->second].stream.kind() == Kind::kOther)
    return waiting_data_.push_back({std::move(unit), found->second});
  auto& begun = begun_pictures_[unit.pid];
  const std::optional<Place> at = begun.empty() ? place(unit) : begun.front();
  if (!begun.empty()) begun.pop_front();
  if (!at) return;
  Track& track = tracks_[at->track];
  // FFmpeg gives up at the first sound that is not whole.
  if (unit.damaged && track.stream.kind() == Kind::kAudio) return;
  if (track.stream.syntax() == ElementaryStream::Syntax::kAdts && unit.bytes.size() > 3)
    track.aac_formats.insert(aac_format(unit.bytes));
  if (const ParameterSets* sets = unit.keyframe ? reader_.parameter_sets(unit.pid) : nullptr;
      sets != nullptr && sets->format())
    track.height = std::max<int>(track.height, sets->format()->height);
  units_.push_back({std::move(unit), at->track, at->shift});
}

void Splitter::write_data() {
  for (Unit& unit : std::exchange(waiting_data_, {}))
    units_.emplace_back(std::move(unit)).shift = picture_shift_;
}

}  // namespace mixcast
