#include "media/track_reader.h"

#include "media/audio_frame.h"

namespace mixcast {
namespace {

using Kind = ElementaryStream::Kind;
using Syntax = ElementaryStream::Syntax;

constexpr std::size_t kMaxUnitBytes = 16 << 20;
constexpr std::int64_t kTimestampMask = (std::int64_t{1} << 33) - 1;
constexpr std::int64_t kLongestFrame = kTsTicksPerSecond;
constexpr std::int64_t kUsualFrame = kTsTicksPerSecond / 30;  // Until two timestamps have come.

}  // namespace

TrackReader::Added TrackReader::add(const TsPacket& packet, PacketIndex index, Output out) {
  const bool follows_gap = continuity_.follows_gap(packet);
  if (!packet.payload().empty() && repeats_.is_repeat(packet)) return {.is_repeat = true};
  if (syntax_ == Syntax::kSections) {
    split_sections(packet, index, out);
    return {follows_gap};
  }
  const bool spoils_pes = buffer_.pes_is_short() && (follows_gap || packet.starts_unit());
  if (open_ && (follows_gap || spoils_pes)) open_->damaged = true;
  // Audio behind a gap has no known time until the next PES packet.
  if (is_video() ? follows_gap && packet.starts_unit() : follows_gap || spoils_pes) break_off(true, out);

  const ByteView added = buffer_.add(packet, index);
  const Added result{.follows_gap = follows_gap, .elementary = added, .spoils_pes = spoils_pes};
  if (added.empty()) return result;
  if (syntax_ == Syntax::kAdts || syntax_ == Syntax::kOpus) {
    split_audio(out);
  } else {
    if (!has_nal_units_) split_by_pes(added.size(), out);
    if (!has_nal_units_ && may_have_nal_units()) look_for_delimiter(added.size(), out);
    if (has_nal_units_) split_nal_units(false, out);
  }
  if (buffer_.bytes().size() > kMaxUnitBytes) break_off(true, out);
  return result;
}

void TrackReader::flush(Output out) {
  break_off(buffer_.pes_is_short(), out);
  continuity_ = {};
  repeats_ = {};
  sections_ = {};
}

void TrackReader::follow(const ElementaryStream& stream, Output out) {
  if (stream.kind() == kind_ && stream.syntax() == syntax_) return;
  // A picture that began before its codec was known goes on.
  if (!is_video() || stream.kind() != kind_ || syntax_ != Syntax::kPes) {
    flush(out);
    *this = {pid_, stream.kind(), stream.syntax()};
  }
  syntax_ = stream.syntax();
}

std::optional<PacketIndex> TrackReader::unjudged_from() const {
  if (!is_video()) return std::nullopt;
  return open_ && !judged_ ? open_->pes_packet() : buffer_.announcing_pes(last_stamps_);
}

void TrackReader::split_sections(const TsPacket& packet, PacketIndex index, Output out) {
  for (auto& [bytes, first] : sections_.add(packet, index)) {
    out.events.finished.push_back({.pid = pid_, .bytes = std::move(bytes), .fragments = {{first, first}}});
    out.timeline.place_unstamped(out.events.finished.back());
  }
}

void TrackReader::split_audio(Output out) {
  using enum AudioFrameHeader::State;
  const auto read = syntax_ == Syntax::kAdts ? read_adts_header : read_opus_header;
  for (std::size_t at = 0;;) {
    const ByteView rest = buffer_.bytes().subspan(at);
    const AudioFrameHeader header = read(rest);
    auto state = header.size > rest.size() ? kIncomplete : header.state;
    // Coded audio can look like a header. One that was searched for counts only if another follows its frame.
    const bool ends_pes = header.size == rest.size() && buffer_.pes_is_complete();
    if (state == kValid && !in_sync_ && !buffer_.begins_pes(at) && !ends_pes)
      state = read(rest.subspan(header.size)).state;
    if (state == kInvalid) {
      in_sync_ = false;
      ++at;
      continue;
    }
    buffer_.drop(std::exchange(at, 0));
    if (state == kIncomplete) return;
    in_sync_ = true;
    begin(header.ticks(), out);
    finish(header.size, out);
  }
}

void TrackReader::split_by_pes(std::size_t added, Output out) {
  if (const std::size_t at = buffer_.bytes().size() - added; !new_pes_ && buffer_.begins_pes(at))
    new_pes_ = at;
  if (new_pes_) {
    const ByteView head = buffer_.bytes().subspan(*new_pes_);
    const auto nonzero = std::ranges::find_if(head, [](int byte) { return byte != 0; });
    if (may_have_nal_units() && nonzero == head.end() && head.size() <= kStartCodeBytes) return;
    has_nal_units_ =
        may_have_nal_units() && nonzero != head.end() && nonzero - head.begin() >= 2 && *nonzero == 1;
    const std::size_t at = *std::exchange(new_pes_, std::nullopt);
    const PesBuffer::Label label = buffer_.label_at(at);
    const bool goes_on = is_video() && open_ && open_->stamped && !label.stamps && !label.flagged;
    if (has_nal_units_ || !goes_on) finish(at, out);
    if (has_nal_units_ || goes_on) return;
    begin(std::nullopt, out);
    judge(out);
  }
  if (!is_video() && buffer_.pes_is_complete()) finish(buffer_.bytes().size(), out);
}

// For a muxer whose PES packets do not begin where its pictures do.
void TrackReader::look_for_delimiter(std::size_t added, Output out) {
  const ByteView bytes = buffer_.bytes();
  const auto code =
      find_start_code(bytes, bytes.size() - std::min(bytes.size(), added + kStartCodeBytes + 2));
  if (!code || *code == 0 || bytes[*code - 1] != 0 ||
      nal_at(*code, bytes.size()).role() != Nal::Role::kDelimiter)
    return;
  has_nal_units_ = true;
  new_pes_.reset();
  if (open_ && open_->pes_packet() == buffer_.fragment_at(*code - 1).pes_packet) {
    buffer_.drop(*code - 1);  // The PES header spoke of this picture.
  } else {
    finish(*code - 1, out);
  }
}

void TrackReader::split_nal_units(bool at_end, Output out) {
  while (auto code = find_start_code(buffer_.bytes(), scan_.next)) {
    read_whole_nal(*code);
    scan_.next = *code;
    Nal nal = nal_at(*code, *code + kStartCodeBytes + kNalHeadBytes);
    const bool is_slice = nal.role() == Nal::Role::kSlice;
    const bool says_enough = nal.bytes.size() > (nal.hevc ? 2U : 1U) && (!is_slice || nal.header());
    if (!says_enough && nal.bytes.size() < kNalHeadBytes && !at_end) return;

    // A start code may have a third zero before it.
    const bool begins_stamped_pes = buffer_.begins_pes(*code) && buffer_.label_at(*code).stamps;
    const bool has_zero =
        *code > 0 && buffer_.bytes()[*code - 1] == 0 && (!begins_stamped_pes || is_announced(*code - 1));
    if (const std::size_t at = *code - (has_zero ? 1 : 0); opens_picture(nal, at)) {
      finish(at, out);
      begin(std::nullopt, out);
      *code -= at;
      nal = nal_at(*code, *code + kStartCodeBytes + kNalHeadBytes);
    }
    scan_ = {.next = *code + kStartCodeBytes, .unread = is_slice ? std::nullopt : code};
    if (is_slice && open_) read_slice(nal, out);
  }
  scan_.next = std::max(scan_.next + 2, buffer_.bytes().size()) - 2;
}

bool TrackReader::is_announced(std::size_t at) const {
  const auto stamps = buffer_.label_at(at).stamps;
  return stamps && stamps != last_stamps_;
}

// H.264, 7.4.1.2.3, and H.265, 7.4.2.4.4.
bool TrackReader::opens_picture(const Nal& nal, std::size_t at) const {
  const Nal::Role role = nal.role();
  if (role == Nal::Role::kOther || (role == Nal::Role::kSlice && !nal.is_first_slice())) return false;
  if (!open_) return true;
  if (at == 0) return false;
  if (is_announced(at) && buffer_.begins_pes(at)) return true;
  // Against the standards, some encoders put an SEI message behind its picture.
  return open_->has_slice && (role != Nal::Role::kSei || is_announced(at));
}

void TrackReader::read_whole_nal(std::size_t end) {
  if (!scan_.unread) return;
  while (end > 0 && buffer_.bytes()[end - 1] == 0) --end;
  const Nal nal = nal_at(*std::exchange(scan_.unread, std::nullopt), end);
  sets_.add(nal);
  if (open_ && !open_->has_slice && nal.has_recovery_point()) open_->keyframe = true;
}

void TrackReader::read_slice(const Nal& slice, Output out) {
  if (std::exchange(open_->has_slice, true)) return;
  open_->idr = slice.is_idr();
  open_->keyframe |= open_->idr;
  const ParameterSets::Source source = sets_.source_for(slice);
  open_->lacks_parameter_sets = source != ParameterSets::Source::kThisPicture;
  open_->undecodable = source == ParameterSets::Source::kMissing;
  judge(out);
}

void TrackReader::break_off(bool damaged, Output out) {
  if (has_nal_units_) split_nal_units(true, out);
  if (!damaged) read_whole_nal(buffer_.bytes().size());
  if (open_) open_->damaged |= damaged;
  finish(buffer_.bytes().size(), out);
  buffer_.skip_pes();
  new_pes_.reset();
  in_sync_ = false;
}

void TrackReader::begin(std::optional<std::int64_t> duration, Output out) {
  const PesBuffer::Label label = buffer_.claim_label();
  if (label.stamps) {
    const std::int64_t step =
        last_stamps_ ? ticks_between(last_stamps_->dts, label.stamps->dts) / units_since_stamp_ : 0;
    if (step > 0 && step <= kLongestFrame) step_ = step;
    last_stamps_ = next_ = label.stamps;
    units_since_stamp_ = 0;
  }
  ++units_since_stamp_;
  AccessUnit& unit = open_.emplace(AccessUnit{.pid = pid_, .fragments = {buffer_.fragment_at(0)}});
  judged_ = false;
  unit.stamped = label.stamps.has_value();
  unit.duration = kind_ == Kind::kOther ? 0 : duration.value_or(step_.value_or(kUsualFrame));
  unit.keyframe = unit.flagged = is_video() && label.flagged;
  if (next_) {
    unit.pts = std::exchange(next_->pts, (next_->pts + unit.duration) & kTimestampMask);
    unit.dts = std::exchange(next_->dts, (next_->dts + unit.duration) & kTimestampMask);
    out.timeline.place(unit, kind_ != Kind::kOther);
  } else {
    out.timeline.place_unstamped(unit);
  }
  sets_.begin_picture();
  if (is_video()) out.events.begun.push_back(unit);
}

void TrackReader::judge(Output out) {
  if (is_video() && !std::exchange(judged_, true)) out.events.judged.push_back(*open_);
}

// Bytes before the first unit belong to none.
void TrackReader::finish(std::size_t size, Output out) {
  scan_ = {};
  if (!open_) return buffer_.drop(size);
  judge(out);
  buffer_.take(size, *open_);
  out.events.finished.push_back(*std::exchange(open_, std::nullopt));
}

// `from` is where its start code begins.
Nal TrackReader::nal_at(std::size_t from, std::size_t to) const {
  const ByteView bytes = buffer_.bytes().first(std::min(to, buffer_.bytes().size()));
  return {syntax_ == Syntax::kHevc, bytes.subspan(from + kStartCodeBytes)};
}

bool TrackReader::may_have_nal_units() const { return syntax_ == Syntax::kH264 || syntax_ == Syntax::kHevc; }

}  // namespace mixcast
