#include "edge/http/hls.h"

#include "media/ts_packet.h"

namespace mixcast {
namespace {

// A second, less the jitter of births.
constexpr Duration kShortestChunk = 900ms;
// An encoder that sends no keyframes must not fill the memory.
constexpr std::size_t kMaxChunkBytes = 32 << 20;
// A chunk stays for as long again after it has left the playlist.
constexpr std::size_t kListed = 8;
constexpr std::size_t kKept = 2 * kListed;
// A segment holds at most 1 s. A longer step in timestamps is a break, unless births agree that a picture
// stood still. So is one in births before a keyframe.
constexpr Duration kLongestStep = 1500ms;
// A long chunk raises the target duration for good, and players' delay with it.
constexpr Duration kLongestSilence = 10s;
// A source holds a picture back until it has the next, or many for its lookahead. So a still can show in
// births this much earlier than in timestamps.
constexpr std::size_t kMostHeldPictures = 64;
// Of the last segment before a break, whose true length nothing tells.
constexpr Duration kFrame = 33ms;
constexpr int kFirstVideoStream = 0xe0;

}  // namespace

void Hls::add(const Segment& segment) {
  const Step step = note_timestamps(segment);
  const bool skipped = skips_.follows_skip(segment);
  // Before a keyframe a break costs no picture.
  const bool may_wait = step == Step::kSlide || !segment.keyframe;
  const bool silent = segment.born - last_born_ > (may_wait ? kLongestSilence : kLongestStep);
  if (open_ && (step == Step::kJump || skipped || silent || open_->media->size() > kMaxChunkBytes))
    break_off();
  if (segment.keyframe && (!open_ || segment.born - open_->born >= kShortestChunk)) begin(segment);
  if (open_) open_->media->append(reinterpret_cast<const char*>(segment.media.data()), segment.media.size());
  tables_.observe(segment.media);
  last_born_ = segment.born;
}

void Hls::end() {
  break_off();
  ended_ = true;
}

std::optional<std::string> Hls::playlist() const {
  if (chunks_.empty()) return std::nullopt;
  auto chunk = chunks_.end() - static_cast<std::ptrdiff_t>(std::min(chunks_.size(), kListed));
  std::string text = fmt::format(
      "#EXTM3U\n#EXT-X-VERSION:3\n#EXT-X-TARGETDURATION:{}\n#EXT-X-MEDIA-SEQUENCE:{}\n#EXT-X-DISCONTINUITY-"
      "SEQUENCE:{}\n",
      (longest_ + 500ms) / 1s, chunk->sequence, chunk->breaks_before);
  for (; chunk != chunks_.end(); ++chunk) {
    text += fmt::format("{}#EXTINF:{:.3f},\n{}\n", chunk->after_break ? "#EXT-X-DISCONTINUITY\n" : "",
                        to_seconds(chunk->length), chunk->name);
  }
  return ended_ ? text + "#EXT-X-ENDLIST\n" : text;
}

Duration Hls::listed_length() const {
  Duration length{};
  for (std::size_t back = 1; back <= std::min(chunks_.size(), kListed); ++back)
    length += chunks_[chunks_.size() - back].length;
  return length;
}

std::shared_ptr<const std::string> Hls::chunk(std::string_view name) const {
  const auto found = std::ranges::find(chunks_, name, &Chunk::name);
  return found == chunks_.end() ? nullptr : found->media;
}

Hls::Step Hls::note_timestamps(const Segment& segment) {
  Step longest = Step::kUsual;
  for (ByteView rest = segment.media; rest.size() >= kTsPacketBytes; rest = rest.subspan(kTsPacketBytes)) {
    const TsPacket packet{rest.first(kTsPacketBytes)};
    if (packet.pes_stream() == kFirstVideoStream) video_pid_ = packet.pid();
    const bool lacks_packets = packet.pid() == video_pid_ && continuity_.follows_gap(packet);
    const auto dts = packet.dts();
    if (!dts || packet.pes_stream() != kFirstVideoStream) continue;
    const std::int64_t ticks = ticks_between(std::exchange(last_dts_, dts).value_or(*dts), *dts);
    const Duration step = Duration{1s} * ticks / kTsTicksPerSecond;
    const Duration pause = segment.born - std::exchange(picture_born_, segment.born);
    const Duration usual = std::exchange(last_step_, step);
    pauses_.push_back(pause);
    if (pauses_.size() > kMostHeldPictures) pauses_.pop_front();
    if (step >= 0s && step <= kLongestStep) continue;
    const auto agrees = [&](Duration each) { return std::chrono::abs(step - each) < 1s; };
    // The pause may also be yet to come. But another encoder would begin with a keyframe.
    const bool goes_on = !segment.keyframe && step <= kLongestSilence;
    const bool stood_still = step > 0s && !lacks_packets && (goes_on || std::ranges::any_of(pauses_, agrees));
    longest = std::max(longest, !stood_still ? Step::kJump : step > 2 * usual ? Step::kUsual : Step::kSlide);
  }
  return longest;
}

// The sequence begins at the clock, so that it does not go back when the relay is started again.
void Hls::begin(const Segment& keyframe) {
  const bool after_break = !open_ && !chunks_.empty();
  if (open_) finish(keyframe.born);
  open_ = Chunk{.name = fmt::format("{}.ts", keyframe.id),
                .born = keyframe.born,
                .after_break = after_break,
                .sequence = keyframe.born.time_since_epoch() / kShortestChunk};
  if (chunks_.empty()) return;
  open_->sequence = chunks_.back().sequence + 1;
  open_->breaks_before = chunks_.back().breaks_before + (chunks_.back().after_break ? 1 : 0);
}

void Hls::finish(EventTime at) {
  // Only now, since the first chunk's tables may come after its keyframe.
  std::string& media = *open_->media;
  const Bytes tables = tables_.lacked_by({reinterpret_cast<const std::uint8_t*>(media.data()), media.size()});
  media.insert(media.begin(), tables.begin(), tables.end());
  open_->length = at - open_->born;
  longest_ = std::max(longest_, open_->length);
  chunks_.push_back(*std::exchange(open_, std::nullopt));
  if (chunks_.size() > kKept) chunks_.pop_front();
}

void Hls::break_off() {
  if (open_) finish(last_born_ + kFrame);
}

}  // namespace mixcast
