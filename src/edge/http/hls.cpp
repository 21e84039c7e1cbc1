#include "edge/http/hls.h"

#include "base/crypto/hex.h"
#include "edge/http/hls_master.h"

namespace mixcast {
namespace {

// Audio that goes on without pictures must not fill the memory.
constexpr std::size_t kMaxChunkBytes = 32 << 20;
// Of the last segment before a skip or the end, whose true length no mark tells.
constexpr Duration kFrame = 33ms;
// Rungs may differ in their frame rates.
constexpr Duration kPicturesLeeway = 250ms;
constexpr std::size_t kChunksToLend = 4;
// An End and the next Begin take longer.
constexpr Duration kShortestLeap = 3s;
constexpr std::size_t kDigestDigits = 12;

ByteView bytes_of(const std::string& media) {
  return {reinterpret_cast<const std::uint8_t*>(media.data()), media.size()};
}

}  // namespace

void Hls::add(const Segment& segment) {
  const bool follows_skip = skips_.follows_skip(segment);
  has_leapt_ = has_leapt_ || (follows_skip && segment.born - last_born_ > kShortestLeap);
  if (follows_skip || (open_ && open_->media->size() > kMaxChunkBytes)) cut_short();
  if (segment.chunk) {
    playlist_.set_target(segment.chunk->target_s * 1s);
    finish(segment.chunk->previous_ms * 1ms);
  }
  const Bytes with_audio = audio_slot_.pass(segment.media);
  tables_.observe(with_audio);
  const auto& known = announced_.tables().streams();
  if (segment.keyframe || known.empty() || known == tables_.tables().streams()) announced_ = tables_;
  if (segment.chunk && segment.chunk->begins) begin(segment);
  cues_.add(segment.media);
  has_had_captions_ = has_had_captions_ || has_captions(segment.media);
  const Bytes media = filler_.pass(with_audio);
  // Servers may have had more or less of a term before its successor's segments.
  is_verbatim_ = is_verbatim_ && media == segment.media && open_ &&
                 (segment.id == open_->first || segment.id == last_id_ + 1);
  if (open_) append(media);
  count_pictures(segment.media);
  if (!skips_.is_undecided()) last_born_ = segment.born;
  last_id_ = segment.id;
}

void Hls::end() {
  break_off();
  has_ended_ = true;
  if (rung_.empty()) playlist_.end();
}

void Hls::end_before(std::optional<SegmentId> end) {
  if (end != last_id_ + 1) cut_short();
  this->end();
}

void Hls::choose(std::span<const Hls* const> others, bool is_over) {
  for (; !unlisted_.empty(); unlisted_.pop_front()) {
    HlsChunk best = unlisted_.front();
    const bool may_wait = !is_over && unlisted_.size() == 1 && (!has_ended_ || best.pictures == 0s);
    for (const Hls* other : others) {
      if (best.pictures + kPicturesLeeway >= best.length) break;
      const bool is_behind = other->open_ && other->open_->first <= best.first;
      if (is_behind && may_wait) return;
      const auto lent = other->lend(best.first);
      if (lent && lent->length >= best.length && lent->pictures > best.pictures + kPicturesLeeway)
        best = *lent;
    }
    best.follows_skip = unlisted_.front().follows_skip;
    list(std::move(best));
  }
  if (has_ended_) playlist_.end();
}

void Hls::go_on_with(const Hls& other) {
  if (latest_.empty()) return;
  for (const HlsChunk& chunk : other.latest_) {
    if (chunk.first <= last_id_ || chunk.first <= borrowed_) continue;
    cut_short();
    list_own();
    list(*other.lend(chunk.first));
    std::tie(borrowed_, mark_, has_leapt_) = std::tuple{chunk.first, chunk.mark, false};
  }
  if (other.has_ended_) playlist_.end();
}

const HlsChunk* Hls::counterpart_of(std::string_view name) const {
  const auto plain = [](std::string_view full) {
    const std::size_t digest = full.find_first_not_of("0123456789");
    std::string text{full};
    return digest != text.npos && text[digest] == '_' ? text.erase(digest, 1 + kDigestDigits) : text;
  };
  return playlist_.find_if([&](const HlsChunk& chunk) { return plain(chunk.name) == plain(name); });
}

std::optional<HlsChunk> Hls::lend(SegmentId first) const {
  const auto found = std::ranges::find(latest_, first, &HlsChunk::first);
  if (found == latest_.end()) return std::nullopt;
  HlsChunk chunk = *found;
  chunk.name.insert(chunk.name.rfind('.'), "-of-" + (rung_.empty() ? "auto" : rung_));
  chunk.stands_in = true;
  return chunk;
}

// A server plays the whole stream later than it gets a ladder's pieces.
void Hls::list(HlsChunk chunk) {
  if (chunk.first > borrowed_) playlist_.add(std::move(chunk));
}

void Hls::list_own() {
  for (HlsChunk& chunk : std::exchange(unlisted_, {})) list(std::move(chunk));
}

void Hls::count_pictures(ByteView media) {
  for (const TsPacket packet : ts_packets(media)) {
    const auto dts = packet.dts();
    if (!dts || (*packet.pes_stream() & 0xf0) != 0xe0) continue;
    const Duration step =
        Duration{1s} * ticks_between(std::exchange(last_dts_, dts).value_or(*dts), *dts) / kTsTicksPerSecond;
    // The step to a chunk's first picture may span an outage.
    const Duration frame = std::max<Duration>(std::min(step, std::exchange(last_step_, step)), 1ms);
    if (open_) open_->pictures += open_->pictures == 0s ? frame : std::max(step, Duration{});
  }
}

void Hls::begin(const Segment& first) {
  if (broken_) playlist_.expect_skip(*first.chunk);
  open_ = HlsChunk{.name = fmt::format("{}.ts", first.id),
                   .mark = *first.chunk,
                   .follows_skip = std::exchange(broken_, false),
                   .first = first.id};
  // Players begin their timeline anew there, and need no silence for the time before.
  if (first.chunk->discontinuities != mark_.discontinuities) filler_.skip();
  mark_ = *first.chunk;
  is_verbatim_ = true;
  has_leapt_ = false;
  first_born_ = first.born;
  cues_.begin_chunk();
}

void Hls::append(ByteView media) {
  const auto keep = [&](ByteView bytes) {
    open_->media->append(reinterpret_cast<const char*>(bytes.data()), bytes.size());
  };
  if (announced_.tables().streams() == tables_.tables().streams()) return keep(media);
  is_verbatim_ = false;
  for (const TsPacket packet : ts_packets(media)) {
    const ElementaryStream* known = announced_.tables().find(packet.pid());
    const ElementaryStream* current = tables_.tables().find(packet.pid());
    if (known != nullptr && (current == nullptr || current->type == known->type)) keep(packet.bytes());
  }
}

void Hls::finish(Duration length) {
  if (!open_) return;
  // Only now, since the first chunk's tables may come after its keyframe.
  std::string& media = *open_->media;
  const Bytes tables = announced_.lacked_by(bytes_of(media));
  media.insert(media.begin(), tables.begin(), tables.end());
  if (!is_verbatim_ || !tables.empty())
    open_->name.insert(open_->name.rfind('.'), "_" + sha256_hex(bytes_of(media)).substr(0, kDigestDigits));
  open_->length = length;
  if (cues_.has_track()) open_->date = first_born_;
  open_->ranges = cues_.finish_chunk(first_born_, length);
  latest_.push_back(*open_);
  if (latest_.size() > kChunksToLend) latest_.pop_front();
  unlisted_.push_back(*std::exchange(open_, std::nullopt));
  if (rung_.empty()) list_own();
}

// Other servers may have more of this chunk, and a cache must not mix them up.
void Hls::cut_short() {
  if (open_) open_->name = fmt::format("{}-{}.ts", open_->first, last_id_);
  break_off();
}

void Hls::break_off() {
  finish(last_born_ + kFrame - first_born_);
  broken_ = true;
  filler_.skip();
}

}  // namespace mixcast
