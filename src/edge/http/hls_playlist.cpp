#include "edge/http/hls_playlist.h"

#include "media/chunker.h"

namespace mixcast {
namespace {

constexpr std::size_t kLeastListed = 8;
constexpr int kLeastTargetsListed = 3;  // RFC 8216, 6.2.2.
constexpr std::int64_t kMostGaps = 32;
constexpr std::size_t kMostRanges = 256;

}  // namespace

void HlsPlaylist::expect_skip(const ChunkMark& mark) {
  if (!chunks_.empty()) breaks_->before.insert(mark.sequence);
  if (std::ssize(breaks_->before) > kMostGaps) breaks_->before.erase(breaks_->before.begin());
}

void HlsPlaylist::add(HlsChunk chunk) {
  ranges_.insert(ranges_.end(), chunk.ranges.begin(), chunk.ranges.end());
  while (ranges_.size() > kMostRanges) ranges_.pop_front();
  set_target(target_duration_for(chunk.length));
  fill_up_to(chunk.mark);
  const Entry& entry = chunks_.emplace_back(number(std::move(chunk)));
  if (const std::int64_t lead = entry.discontinuities - entry.mark.discontinuities; lead > breaks_->lead)
    std::tie(breaks_->lead, breaks_->lead_since) = std::pair{lead, entry.sequence};
  slide();
}

void HlsPlaylist::end() {
  ended_ = true;
  if (!chunks_.empty()) slide();
}

std::optional<std::string> HlsPlaylist::text() const {
  if (chunks_.empty()) return std::nullopt;
  const Entry& first = chunks_[first_listed_];
  std::string text = fmt::format(
      "#EXTM3U\n#EXT-X-VERSION:3\n#EXT-X-TARGETDURATION:{}\n"
      "#EXT-X-MEDIA-SEQUENCE:{}\n#EXT-X-DISCONTINUITY-SEQUENCE:{}\n",
      target_.count(), first.sequence, first.discontinuities - (first.after_break ? 1 : 0));
  for (const DateRange& range : ranges_) text += range.line;
  for (std::size_t at = first_listed_; at < end_listed_; ++at) {
    const Entry& chunk = chunks_[at];
    if (chunk.after_break) text += "#EXT-X-DISCONTINUITY\n";
    if (chunk.date) text += fmt::format("#EXT-X-PROGRAM-DATE-TIME:{}\n", hls_date(*chunk.date));
    if (chunk.media == nullptr) text += "#EXT-X-GAP\n";
    text += fmt::format("#EXTINF:{:.3f},\n{}\n", to_seconds(chunk.length), chunk.name);
  }
  return ended_ ? text + "#EXT-X-ENDLIST\n" : text;
}

bool HlsPlaylist::is_playable() const { return ended_ || listed().size() >= kLeastHlsChunks; }

std::vector<HlsChunk> HlsPlaylist::listed() const {
  std::vector<HlsChunk> chunks;
  for (std::size_t at = first_listed_; at < end_listed_; ++at) {
    if (chunks_[at].media != nullptr) chunks.push_back(chunks_[at]);
  }
  return chunks;
}

const HlsChunk* HlsPlaylist::find(std::string_view name) const {
  return find_if([&](const HlsChunk& chunk) { return chunk.name == name; });
}

bool HlsPlaylist::is_left_behind(const ChunkMark& next) const {
  return !chunks_.empty() && (end_listed_ < chunks_.size() || is_far_ahead(next));
}

// Only a new playlist can leap to the origin's discontinuity number.
bool HlsPlaylist::is_far_ahead(const ChunkMark& next) const {
  const std::int64_t step = next.sequence - chunks_.back().sequence;
  return step > 1 && (step - 1 > kMostGaps || next.discontinuities - chunks_.back().discontinuities > step);
}

void HlsPlaylist::fill_up_to(const ChunkMark& next) {
  if (chunks_.empty() || is_far_ahead(next)) return;
  while (chunks_.back().sequence + 1 < next.sequence) {
    Entry gap = chunks_.back();
    gap.name = fmt::format("missed-{}.ts", ++gap.sequence);
    gap.media = nullptr;
    gap.length = 1ms;
    gap.date.reset();
    gap.after_break =
        next.discontinuities > gap.discontinuities + 1 || breaks_->before.contains(gap.sequence);
    gap.discontinuities += gap.after_break ? 1 : 0;
    chunks_.push_back(std::move(gap));
  }
}

// Its numbers are the origin's, as far as this playlist's own past allows.
HlsPlaylist::Entry HlsPlaylist::number(HlsChunk chunk) const {
  const ChunkMark mark = chunk.mark;
  const std::int64_t lead = mark.sequence >= breaks_->lead_since ? breaks_->lead : 0;
  Entry entry{std::move(chunk), mark.sequence, mark.discontinuities + lead};
  if (chunks_.empty()) return entry;
  const Entry& last = chunks_.back();
  const bool jumps = entry.sequence > last.sequence + 1;
  entry.after_break = jumps || entry.follows_skip || mark.discontinuities != last.mark.discontinuities ||
                      breaks_->before.contains(mark.sequence);
  // It has learned too late of another rung's skip.
  entry.after_break |= last.discontinuities - last.mark.discontinuities < lead && lead > 0;
  entry.sequence = std::max(entry.sequence, last.sequence + 1);
  entry.discontinuities =
      std::max(jumps ? entry.discontinuities : 0, last.discontinuities + (entry.after_break ? 1 : 0));
  return entry;
}

void HlsPlaylist::slide() {
  const std::size_t end = chunks_.size();
  const auto is_long = [&](std::size_t from) {
    return length_of(from, end) >= kLeastTargetsListed * target_;
  };
  std::size_t first = end - 1;
  const auto is_enough = [&] { return end - first >= kLeastListed && is_long(first); };
  while (first > first_listed_ && chunks_[first - 1].sequence + 1 == chunks_[first].sequence && !is_enough())
    --first;
  if (first > first_listed_ && first >= end_listed_ && !is_long(end_listed_) && !ended_) return;
  first_listed_ = first;
  end_listed_ = end;
  std::erase_if(ranges_, [&](const DateRange& range) { return range.until < chunks_[first].date; });
  // A chunk stays for as long again after it has left the playlist.
  while (first_listed_ > kLeastListed && length_of(1, first_listed_) >= listed_length()) {
    chunks_.pop_front();
    --first_listed_;
    --end_listed_;
  }
}

Duration HlsPlaylist::length_of(std::size_t from, std::size_t to) const {
  Duration length{};
  for (; from < to; ++from) length += chunks_[from].length;
  return length;
}

}  // namespace mixcast
