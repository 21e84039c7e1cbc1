#include "media/chunker.h"

namespace mixcast {
namespace {

// A keyframe that comes sooner is passed over. With one more interval, the chunk still rounds to the target.
constexpr Duration kShortestChunk = 400ms;
// Scene cuts can make the first keyframes come sooner than the usual 2 s.
constexpr auto kLeastTarget = 2s;
constexpr int kTargetsUntilSteady = 5;  // Fewer may be scene cuts, after which a long interval follows.
constexpr auto kMostTarget = 65s;       // A mark holds no longer length.
// A segment holds at most 1 s. A longer step in timestamps is a break, unless births agree that a picture
// stood still. A longer pause in births before a keyframe is a break too.
constexpr Duration kLongestStep = 1500ms;
constexpr Duration kLongestSilence = 10s;
// A source holds a picture back until it has the next, or many for its lookahead. So a still can show in
// births this much earlier than in timestamps.
constexpr std::size_t kMostHeldPictures = 64;
constexpr Duration kFrame = 33ms;
// An origin that knows no earlier mark counts shortest chunks from 2025, and so is ahead of any predecessor.
// Some players read the numbers into 31 bits, which last until 2052.
constexpr EventTime kEpoch{1'735'689'600s};
constexpr std::size_t kRememberedMarks = 16;
// A server lists so many as gaps, and beyond that begins a new playlist.
constexpr std::int64_t kMostPassedOver = 32;
constexpr int kBegins = 0x80;

constexpr Duration from_ticks(std::int64_t ticks) { return Duration{1s} * ticks / kTsTicksPerSecond; }

}  // namespace

void write_chunk_mark(Writer& out, const ChunkMark& mark) {
  out.u32(mark.sequence);
  out.u32(mark.discontinuities);
  out.u16(mark.previous_ms);
  out.u8(mark.target_s | (mark.begins ? kBegins : 0));
}

ChunkMark read_chunk_mark(Reader& in) {
  ChunkMark mark{.sequence = in.u32(), .discontinuities = in.u32(), .previous_ms = in.u16()};
  const int last = in.u8();
  mark.target_s = last & ~kBegins;
  mark.begins = (last & kBegins) != 0;
  return mark;
}

void append_chunk_mark(Bytes& media, const ChunkMark& mark) {
  media.resize(media.size() + kChunkMarkBytes);
  Writer out{ByteSpan{media}.last(kChunkMarkBytes)};
  write_chunk_mark(out, mark);
}

void detach_chunk_mark(Segment& segment) {
  const ByteView media = segment.media;
  if (media.size() != segment.size || media.size() % kTsPacketBytes != kChunkMarkBytes) return;
  if (media.size() < kTsPacketBytes || media[0] != kTsSyncByte) return;
  Reader in{media.last(kChunkMarkBytes)};
  segment.chunk = read_chunk_mark(in);
  segment.media.resize(segment.size -= kChunkMarkBytes);
}

std::chrono::seconds target_duration_for(Duration chunk) {
  return std::clamp(std::chrono::floor<std::chrono::seconds>(chunk + 500ms), kLeastTarget, kMostTarget);
}

Duration Chunker::Moment::length_until(const Moment& end) const {
  return time && end.time > time ? from_ticks(*end.time - *time) : end.born - born;
}

std::optional<ChunkMark> Chunker::mark(const Segment& segment) {
  const Moment before = end_;
  const Content content = read(segment);
  const bool takes_over = is_new_term(std::exchange(last_id_, segment.id).value_or(segment.id), segment.id);
  if (takes_over && segment.born - before.born > kLongestStep) unseen_ += segment.born - before.born;
  // Before a keyframe a break costs no picture.
  const bool may_wait = content.step == Step::kSlide || !segment.keyframe;
  const bool silent = segment.born - before.born > (may_wait ? kLongestSilence : kLongestStep);
  const Moment now{segment.born, content.time};
  const bool overruns = content.step == Step::kStill && open_ && raises_target(open_->length_until(now)) &&
                        !raises_target(open_->length_until(before));
  const bool breaks =
      content.step == Step::kJump || content.follows_skip || silent ||
      (segment.keyframe && (unseen_ > 0s || overruns || tracks_ != reader_.tables().streams()));
  const Duration length = open_ ? open_->length_until(breaks ? before : now) : 0s;
  const bool is_full = segment.keyframe && length >= shortest_chunk(now);
  if (open_ && !breaks && !is_full) return std::nullopt;
  if (!open_ && !segment.keyframe) {
    // A rung's empty version carries no mark, so the end of a chunk is repeated until the next one begins.
    const bool has_ended = !marks_.empty() && !marks_.rbegin()->second.begins;
    return has_ended ? std::optional{marks_.rbegin()->second} : std::nullopt;
  }

  const ChunkMark mark = next_mark(segment.born, length, breaks || !open_, segment.keyframe);
  marks_[segment.id] = mark;
  if (marks_.size() > kRememberedMarks) marks_.erase(marks_.begin());
  open_ = segment.keyframe ? std::optional{now} : std::nullopt;
  if (segment.keyframe) {
    tracks_ = reader_.tables().streams();
    unseen_ = {};
  }
  return mark;
}

void Chunker::align(SegmentId id, const ChunkMark& mark) {
  const auto next = marks_.upper_bound(id);
  if (next == marks_.begin()) return;
  const ChunkMark own = std::prev(next)->second;
  for (auto& [segment, each] : marks_) {
    each.sequence += mark.sequence - own.sequence;
    each.discontinuities += mark.discontinuities - own.discontinuities;
    each.target_s = mark.target_s;
  }
}

// Chromium loads the playlist once in a target duration, and fails if its three chunks last less than that.
// So when keyframes come sooner again after a long interval, a chunk takes several.
Duration Chunker::shortest_chunk(const Moment& keyframe) {
  const Duration target = marks_.empty() ? 0s : marks_.rbegin()->second.target_s * 1s;
  const Duration interval = std::exchange(last_keyframe_, keyframe).length_until(keyframe);
  short_intervals_ = interval <= target / 2 ? short_intervals_ + interval : 0s;
  return target > kLeastTarget && short_intervals_ > kTargetsUntilSteady * target ? target / 2
                                                                                  : kShortestChunk;
}

bool Chunker::raises_target(Duration length) const {
  return target_duration_for(length) >
         std::max<Duration>(marks_.rbegin()->second.target_s * 1s, kLeastTarget);
}

Chunker::Content Chunker::read(const Segment& segment) {
  Content content;
  at_seam_ |= segment.source && std::exchange(take_, segment.source.take) != segment.source.take;
  for (const TsPacket packet : ts_packets(segment.media)) {
    const PacketReading& reading = reader_.add(packet);
    if (packet.pid() != reader_.video_pid() || packet.payload().empty()) continue;
    at_seam_ |= packet.announces_break();
    for (const AccessUnit& picture : reading.begun) {
      content.time = content.time.value_or(picture.time);
      end_.time = picture.time + picture.duration;
      if (picture.stamped)
        content.step = std::max(content.step, note_picture(segment, picture, reading.follows_gap));
    }
  }
  end_.born = segment.born + kFrame;
  content.follows_skip = skips_.follows_skip(segment);
  if (tracks_.empty()) tracks_ = reader_.tables().streams();
  return content;
}

Chunker::Step Chunker::note_picture(const Segment& segment, const AccessUnit& picture, bool follows_gap) {
  const Duration step =
      from_ticks(ticks_between(std::exchange(last_dts_, picture.dts).value_or(picture.dts), picture.dts));
  const Duration usual = std::exchange(last_step_, step);
  pauses_.push_back(segment.born - std::exchange(picture_born_, segment.born));
  if (pauses_.size() > kMostHeldPictures) pauses_.pop_front();
  if (std::exchange(at_seam_, false) && step - pauses_.back() > kShortestChunk) return Step::kJump;
  if (!picture.jumps && step <= kLongestStep) return step > 2 * usual ? Step::kStill : Step::kUsual;
  const auto agrees = [&](Duration pause) { return std::chrono::abs(step - pause) < 1s; };
  // The pause may also be yet to come. But another encoder would begin with a keyframe.
  const bool goes_on = !segment.keyframe && step <= kLongestSilence;
  const bool stood_still = step > 0s && !follows_gap && (goes_on || std::ranges::any_of(pauses_, agrees));
  if (!stood_still) return Step::kJump;
  return step > 2 * usual ? Step::kStill : Step::kSlide;
}

ChunkMark Chunker::next_mark(EventTime born, Duration length, bool after_break, bool begins) const {
  if (marks_.empty()) {
    const auto number = static_cast<std::uint32_t>((std::max(born, kEpoch) - kEpoch) / kShortestChunk);
    return {.sequence = number, .discontinuities = number};
  }
  ChunkMark mark = marks_.rbegin()->second;
  mark.begins = begins;
  mark.sequence += begins ? 1 : 0;
  if (begins && unseen_ > 0s) {
    const Duration usual = std::max<Duration>(mark.previous_ms * 1ms, 1s);
    mark.sequence += std::max(std::min(unseen_ / kShortestChunk + 1, kMostPassedOver), unseen_ / usual + 1);
  }
  mark.discontinuities += begins && after_break ? 1 : 0;
  mark.previous_ms = std::clamp<std::int64_t>((length + 500us) / 1ms, 0, UINT16_MAX);
  mark.target_s = std::max<std::int64_t>(mark.target_s, target_duration_for(mark.previous_ms * 1ms).count());
  return mark;
}

}  // namespace mixcast
