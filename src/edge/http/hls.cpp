#include "edge/http/hls.h"

#include "edge/http/hls_master.h"

namespace mixcast {
namespace {

// Audio that goes on without pictures must not fill the memory.
constexpr std::size_t kMaxChunkBytes = 32 << 20;
// Of the last segment before a skip or the end, whose true length no mark tells.
constexpr Duration kFrame = 33ms;

}  // namespace

void Hls::add(const Segment& segment) {
  if (skips_.follows_skip(segment) || (open_ && open_->media->size() > kMaxChunkBytes)) cut_short();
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
  if (open_) append(media);
  if (!skips_.is_undecided()) last_born_ = segment.born;
  last_id_ = segment.id;
}

void Hls::end() {
  break_off();
  playlist_.end();
}

void Hls::end_before(std::optional<SegmentId> end) {
  if (end != last_id_ + 1) cut_short();
  this->end();
}

void Hls::begin(const Segment& first) {
  if (broken_) playlist_.expect_skip(*first.chunk);
  open_ = HlsChunk{.name = fmt::format("{}.ts", first.id),
                   .mark = *first.chunk,
                   .follows_skip = std::exchange(broken_, false)};
  first_born_ = first.born;
  first_id_ = first.id;
  cues_.begin_chunk();
}

void Hls::append(ByteView media) {
  const auto keep = [&](ByteView bytes) {
    open_->media->append(reinterpret_cast<const char*>(bytes.data()), bytes.size());
  };
  if (announced_.tables().streams() == tables_.tables().streams()) return keep(media);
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
  const Bytes tables =
      announced_.lacked_by({reinterpret_cast<const std::uint8_t*>(media.data()), media.size()});
  media.insert(media.begin(), tables.begin(), tables.end());
  open_->length = length;
  if (cues_.has_track()) open_->date = first_born_;
  playlist_.add_ranges(cues_.finish_chunk(first_born_, length));
  playlist_.add(*std::exchange(open_, std::nullopt));
}

// Other servers may have more of this chunk, and a cache must not mix them up.
void Hls::cut_short() {
  if (open_) open_->name = fmt::format("{}-{}.ts", first_id_, last_id_);
  break_off();
}

void Hls::break_off() {
  finish(last_born_ + kFrame - first_born_);
  broken_ = true;
  filler_.skip();
}

}  // namespace mixcast
