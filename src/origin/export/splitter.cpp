#include "origin/export/splitter.h"

#include <bitstream/mpeg/psi/pmt.h>

#include <boost/container_hash/hash.hpp>

#include "media/audio_frame.h"
#include "media/opus_layout.h"
#include "media/silence.h"
#include "origin/export/excerpt.h"

namespace mixcast {
namespace {

using Kind = ElementaryStream::Kind;

constexpr std::int64_t kShortestGap = kTsTicksPerSecond / 10;

// Tracks of one family stand in for each other when the encoder changes.
std::pair<Kind, int> family_of(const ElementaryStream& stream) {
  return {stream.kind(), stream.kind() == Kind::kOther ? stream.type : 0};
}

// Empty if it is undetermined.
std::string language_of(const ElementaryStream& stream) {
  std::string language = stream.language();
  for (char& letter : language) letter |= 0x20;
  return language == "und" ? "" : language;
}

bool have_one_language(const ElementaryStream& one, const ElementaryStream& other) {
  return !language_of(one).empty() && language_of(one) == language_of(other);
}

bool both_lack_language(const ElementaryStream& one, const ElementaryStream& other) {
  return language_of(one).empty() && language_of(other).empty();
}

bool either_lacks_language(const ElementaryStream& one, const ElementaryStream& other) {
  return language_of(one).empty() || language_of(other).empty();
}

// The main program's sound and data, and what the others add. Those may have copies of their own, but two
// tracks of one program are never copies of each other.
struct SoundAndData {
  std::vector<ElementaryStream> streams;
  std::map<int, int> originals;  // From a copy's PID to its original's.

  explicit SoundAndData(const ProgramTables& tables) : streams(tables.streams()) {
    for (const ProgramMap& program : tables.programs()) add(program);
    std::erase_if(streams, [](const ElementaryStream& each) { return each.kind() == Kind::kVideo; });
  }

  void add(const ProgramMap& program) {
    std::set<int> taken;
    for (const ElementaryStream& stream : program.streams)
      taken.insert(originals.contains(stream.pid) ? originals[stream.pid] : stream.pid);
    // Descriptors tell a language's main sound from its audio description.
    std::vector<ElementaryStream> listed = program.streams;
    std::ranges::stable_partition(listed, [&](const ElementaryStream& stream) {
      return std::ranges::count(streams, stream.descriptors, &ElementaryStream::descriptors) > 0;
    });
    for (const ElementaryStream& stream : listed) {
      if (originals.contains(stream.pid) ||
          std::ranges::count(streams, stream.pid, &ElementaryStream::pid) > 0)
        continue;
      const auto original = std::ranges::find_if(streams, [&](const ElementaryStream& each) {
        return !taken.contains(each.pid) && family_of(each) == family_of(stream) &&
               language_of(each) == language_of(stream);
      });
      if (original == streams.end()) {
        streams.push_back(stream);
      } else {
        taken.insert(originals[stream.pid] = original->pid);
      }
    }
  }
};

// ATSC A/52, 5.4.2.3 and E.1.2.2. Only a frame with samples of its own tells. Above stereo there may be an
// LFE.
std::optional<SoundFormat> ac3_format(const ElementaryStream& stream, ByteView bytes) {
  const auto frames = whole_frames_in(bytes);
  if (frames.empty() || frames.front().samples == 0 || bytes.size() < 7) return std::nullopt;
  const bool is_enhanced = bytes[5] >> 3 > 10;
  const int mode = is_enhanced ? bytes[4] >> 1 & 7 : bytes[6] >> 5;
  return SoundFormat{stream.codec(), mode, frames.front().sample_rate, mode > 2 ? 6 : 2};
}

}  // namespace

std::vector<ByteView> parts_of(ByteView picture) {
  std::vector<ByteView> parts;
  for (auto code = find_start_code(picture); code;) {
    const std::size_t begin = *code + kStartCodeBytes;
    code = find_start_code(picture, begin);
    ByteView part = picture.first(code.value_or(picture.size())).subspan(begin);
    while (!part.empty() && part.back() == 0) part = part.first(part.size() - 1);
    if (!part.empty()) parts.push_back(part);
  }
  return parts;
}

int aac_format(ByteView adts) { return (adts[2] & 0xfd) << 8 | (adts[3] & 0xc0); }

std::optional<SoundFormat> sound_format(const Splitter::Unit& unit) {
  const ElementaryStream& stream = unit.stream();
  if (stream.syntax() == ElementaryStream::Syntax::kAdts && unit.bytes.size() > 3) {
    const int code = aac_format(unit.bytes);
    return SoundFormat{stream.codec(), code, read_adts_header(unit.bytes).sample_rate, code >> 6 & 7};
  }
  if (stream.codec().ends_with("AC-3")) return ac3_format(stream, unit.bytes);
  // The higher codes of Opus give each channel a stream of its own.
  if (!is_mpeg_audio(stream))
    return SoundFormat{stream.codec(), opus_layout(stream), 0, opus_layout(stream) & 15};
  const auto frames = whole_frames_in(unit.bytes);
  if (frames.empty()) return std::nullopt;
  return SoundFormat{stream.codec(), 0, frames.front().sample_rate, unit.bytes[3] >> 6 == 3 ? 1 : 2};
}

std::string name_codec_change(const ElementaryStream& from, const ElementaryStream& to, EventTime born) {
  return fmt::format("the encoder changed from {} to {} at {}", from.codec(), to.codec(),
                     to_local_time(born));
}

Splitter Splitter::again() const {
  Splitter splitter;
  splitter.known_delays_ = timeline_.delays();
  splitter.merged_ = merged_;
  return splitter;
}

std::optional<Splitter> Splitter::merging_copies() const {
  Splitter splitter;
  for (const auto& [track, digests] : digests_) {
    const auto original = digests_.find(tracks_[track].original.value_or(SIZE_MAX));
    if (original == digests_.end()) continue;
    std::set<bool> agreements;
    for (const auto& [time, digest] : digests) {
      if (const auto twin = original->second.find(time); twin != original->second.end())
        agreements.insert(twin->second == digest);
    }
    if (agreements == std::set{true}) splitter.merged_.insert({track, original->first});
  }
  if (splitter.merged_.empty()) return std::nullopt;
  return splitter;
}

void Splitter::add(const Segment& segment) {
  queue_.add(segment);
  while (auto entry = queue_.poll()) take({std::move(*entry)});
}

void Splitter::finish() {
  queue_.finish();
  while (auto entry = queue_.poll()) take({std::move(*entry)});
  write_data();
  if (!known_delays_.empty()) return;
  for (PictureGroup& group : groups_) {
    for (std::int64_t& time : group.times) time += timeline_.delays()[group.part];
    group.last_dts += timeline_.delays()[group.part];
    std::ranges::sort(group.times);
  }
  for (Track& track : tracks_) {
    for (auto& [count, onset] : track.onsets) onset.time += timeline_.delays()[onset.part];
  }
}

void Splitter::take(Unit unit) {
  if (std::exchange(tables_, unit.tables) != unit.tables) assign_tracks();
  if (const auto video = video_of_pid_.find(unit.pid); video != video_of_pid_.end())
    return add_picture(std::move(unit), video->second);
  const auto found = track_of_pid_.find(unit.pid);
  if (found == track_of_pid_.end()) return;
  unit.track = found->second;
  if (unit.stream().kind() == Kind::kAudio) return add_sound(std::move(unit));
  if (!waiting_data_.emplace_back(std::move(unit)).follows_tables) write_data();
}

void Splitter::assign_tracks() {
  video_of_pid_.clear();
  for (const ElementaryStream& video : tables_->videos())
    video_of_pid_.emplace(video.pid, video_of_pid_.size());
  const auto [streams, originals] = SoundAndData{*tables_};
  track_of_pid_.clear();
  for (const auto fits : {have_one_language, both_lack_language, either_lacks_language})
    match_tracks(streams, fits);
  for (const ElementaryStream& stream : streams) {
    const auto [assigned, is_new] = track_of_pid_.try_emplace(stream.pid, tracks_.size());
    if (is_new) tracks_.push_back({stream});
    Track& track = tracks_[assigned->second];
    track.of_main_program |= std::ranges::count(tables_->streams(), stream) > 0;
    if (language_of(track.stream).empty() && track.stream.codec() == stream.codec()) track.stream = stream;
    if (const Bytes& pmt = tables_->main().section; stream.kind() == Kind::kOther)
      program_descriptors_.assign(&pmt[PMT_HEADER_SIZE],
                                  &pmt[PMT_HEADER_SIZE + pmt_get_desclength(pmt.data())]);
  }
  assign_copies(originals);
}

void Splitter::assign_copies(const std::map<int, int>& originals) {
  own_sound_.clear();
  for (const ProgramMap& program : tables_->programs()) {
    for (const ElementaryStream& stream : program.streams) {
      if (stream.kind() != Kind::kAudio || !originals.contains(stream.pid)) continue;
      if (!track_of_pid_.contains(stream.pid))
        assign_copy(program, stream, track_of_pid_[originals.at(stream.pid)]);
      if (const ElementaryStream* video = program.first(Kind::kVideo))
        own_sound_[video->pid].push_back(track_of_pid_[stream.pid]);
    }
  }
}

void Splitter::assign_copy(const ProgramMap& program, const ElementaryStream& stream, std::size_t original) {
  const auto [copy, is_new] =
      copies_.try_emplace({&program - tables_->programs().data(), original}, tracks_.size());
  if (is_new) tracks_.push_back({.stream = stream, .original = original});
  track_of_pid_[stream.pid] = copy->second;
}

void Splitter::match_tracks(std::span<const ElementaryStream> streams,
                            bool (*fits)(const ElementaryStream&, const ElementaryStream&)) {
  for (const ElementaryStream& stream : streams) {
    for (std::size_t index = 0; index < tracks_.size(); ++index) {
      const ElementaryStream& known = tracks_[index].stream;
      const auto has_it = [&](const auto& assigned) { return assigned.second == index; };
      if (family_of(known) == family_of(stream) && fits(known, stream) &&
          std::ranges::none_of(track_of_pid_, has_it))
        track_of_pid_.try_emplace(stream.pid, index);
    }
  }
}

// Returns false for what comes before a track's first timestamp, which is only the end of something.
bool Splitter::place(Unit& unit, int lane) {
  if (!unit.stamped && !unit.keyframe && !begun_lanes_.contains(lane)) return false;
  begun_lanes_.insert(lane);
  Timeline& timeline = unit.is_foreign ? foreign_timelines_[unit.pid] : timeline_;
  if (unit.precedes_leap) timeline.expect_break(lane, -1);
  const auto late = unit.may_be_late ? timeline.place_late(lane, unit.dts, unit.pts) : std::nullopt;
  unit.shift = late ? *late : timeline.place(lane, unit.dts, unit.pts, unit.pause, unit.unbroken);
  unit.part = timeline_.delays().size() - 1;
  unit.shift += (unit.part < known_delays_.size() ? known_delays_[unit.part] : 0) - timeline_.delays().back();
  return true;
}

void Splitter::begin_group(const Unit& first, std::size_t video, std::optional<std::size_t> previous) {
  constexpr int kSequenceHeader = 0xb3;  // Of MPEG-2.
  constexpr int kFirstCra = 21;
  const ElementaryStream::Syntax syntax = first.stream().syntax();
  const bool hevc = syntax == ElementaryStream::Syntax::kHevc;
  PictureGroup group{tables_, video, first.part, first.keyframe, first.height, first.born, count_};
  group.previous = previous;
  group.own_sound = own_sound_[first.pid];
  group.delay = ticks_between(first.dts, first.pts);
  Bytes header;
  for (const ByteView part : parts_of(first.bytes)) {
    const Nal nal{hevc, part};
    if (syntax == ElementaryStream::Syntax::kPes ? part[0] == kSequenceHeader : nal.role() == Nal::Role::kSps)
      header.assign(part.begin(), part.end());
    group.is_closed |= first.idr && nal.is_idr() && (!hevc || part[0] >> 1 < kFirstCra);
  }
  // Tables may change between keyframes, as when RTMP's sound begins, while the pictures go on.
  const auto goes_on = [&](const PictureGroup& before) {
    return before.tables == tables_ || (!first.keyframe && before.part == first.part &&
                                        before.tables->videos()[before.video].type == first.stream().type);
  };
  if (header.empty() && previous && goes_on(groups_[*previous])) {
    group.sample = groups_[*previous].sample;
  } else {
    if (header.empty())
      header = {static_cast<std::uint8_t>(video), static_cast<std::uint8_t>(first.stream().type)};
    group.sample = sample_of_header_.try_emplace(header, samples_.size()).first->second;
    if (group.sample == samples_.size()) samples_.push_back(first);
  }
  groups_.push_back(std::move(group));
}

void Splitter::add_picture(Unit unit, std::size_t video) {
  if (!place(unit, -1 - static_cast<int>(video))) return;
  const auto [latest, is_first] = group_of_pid_.try_emplace(unit.pid);
  std::size_t& index = latest->second;
  const std::int64_t time = unit.dts + unit.shift;
  const bool follows_loss = !is_first && groups_[index].ends_damaged && !unit.keyframe;
  if (!is_first) groups_[index].has_seam |= unit.follows_seam;
  if (is_first || unit.keyframe || groups_[index].tables != tables_ || groups_[index].part != unit.part ||
      time > groups_[index].times.back() + kTsTicksPerSecond) {
    begin_group(unit, video, is_first ? std::nullopt : std::optional{index});
    index = groups_.size() - 1;
  }
  PictureGroup& group = groups_[index];
  group.last_unit = count_;
  group.last_dts = time;
  group.has_seam |= unit.follows_seam;
  group.has_loss |= follows_loss || unit.is_torn;
  group.ends_damaged = unit.damaged;
  group.bytes += std::ssize(unit.bytes);
  group.stamped += unit.stamped ? 1 : 0;
  group.times.push_back(time + ticks_between(unit.dts, unit.pts));
  group.leading += !group.is_closed && group.times.back() < group.times.front() ? 1 : 0;
  unit.group = index;
  if (!unit.is_foreign) {
    picture_shift_ = unit.shift;
    write_data();
  }
  write(std::move(unit));
}

// Moves a copy's frame to its original. Returns false if that has it already.
bool Splitter::merge(Unit& unit) {
  if (!copies_.empty() && known_delays_.empty())
    digests_[unit.track][{unit.part, unit.dts}] = boost::hash_range(unit.bytes.begin(), unit.bytes.end());
  if (!merged_.contains(unit.track)) return true;
  unit.track = tracks_[unit.track].original.value_or(unit.track);
  const Track& track = tracks_[unit.track];
  return track.units == 0 || track.onsets.rbegin()->second.part != unit.part ||
         unit.dts + unit.shift > track.end - length_of_sound(unit.stream(), unit) / 2;
}

void Splitter::add_sound(Unit unit) {
  // FFmpeg gives up at the first sound that is not whole.
  if (std::size_t whole = 0; unit.damaged) {
    for (const AudioFrameHeader& frame : whole_frames_in(unit.bytes)) whole += frame.size;
    unit.bytes.resize(whole);
  }
  if (!place(unit, static_cast<int>(unit.track)) || unit.bytes.empty() || !merge(unit)) return;
  Track& track = tracks_[unit.track];
  const ElementaryStream& stream = unit.stream();
  if (const auto format = sound_format(unit)) track.formats.insert(*format);
  if (!track.codec_change && stream.codec() != track.stream.codec()) {
    // RTMP's tables may announce AAC before the first frame tells otherwise.
    if (track.units > 0) track.codec_change = name_codec_change(track.stream, stream, unit.born);
    if (track.units == 0) track.stream = stream;
  }
  if (track.units == 0) track.first_unit = unit.bytes;
  unit.duration = length_of_sound(stream, unit);
  const std::int64_t time = unit.dts + unit.shift;
  if (track.units == 0 || time > track.end + kShortestGap || track.onsets.rbegin()->second.part != unit.part)
    track.onsets[track.units] = {unit.part, time};
  track.end = time + unit.duration;
  write(std::move(unit));
}

void Splitter::write_data() {
  for (Unit& unit : std::exchange(waiting_data_, {})) {
    unit.shift = picture_shift_;
    write(std::move(unit));
  }
}

void Splitter::write(Unit unit) {
  if (!unit.group) {
    Track& track = tracks_[unit.track];
    ++track.units;
    track.pes_stream = unit.pes_stream;
  }
  ++count_;
  units_.push_back(std::move(unit));
}

}  // namespace mixcast
