#include "origin/ingest/hls/timetable.h"

#include "media/ts_packet.h"

namespace mixcast::ingest::hls {
namespace {

constexpr std::size_t kAnchorsKept = 8;
constexpr Duration kPlay = 1s;              // Between a playlist's durations and its timestamps.
constexpr Duration kLatestFirst = 1min;     // By which a track may begin behind the others.
constexpr Duration kLeastBuffered = 300ms;  // Viewers ride out a segment that is so late.
constexpr std::size_t kLengthsKept = 32;
constexpr Duration kUsualEarliness = 1s;
constexpr Duration kShortestProof = 8s;  // That segments come early, and not only by turns.

}  // namespace

Instant Timetable::Anchor::due(std::int64_t other) const {
  return at + Duration{1s} * ticks_between(dts, other) / kTsTicksPerSecond;
}

std::optional<Instant> Timetable::end_of(std::size_t track) const {
  return ends_.contains(track) ? std::optional{ends_.at(track)} : std::nullopt;
}

// An ad's timestamps may be the show's too, so a track that is behind fits anchors that it has yet to reach.
std::deque<Timetable::Anchor>::iterator Timetable::find_anchor(std::int64_t dts, Instant earliest,
                                                               Instant latest) {
  const auto due_if_fitting = [&](const Anchor& each) {
    return each.due(dts) > earliest && each.due(dts) < latest ? each.due(dts) : kNever;
  };
  auto found = std::ranges::min_element(anchors_, {}, due_if_fitting);
  if (found == anchors_.end() || due_if_fitting(*found) == kNever) return anchors_.end();
  for (auto next = found + 1; next != anchors_.end() && next->postpones && next->due(dts) > next->at - kPlay;
       ++next)
    found = next;
  return found;
}

Duration Timetable::longest_expected(const Download& download) {
  std::deque<Duration>& own = lengths_[download.track];
  own.push_back(download.duration);
  if (own.size() > kLengthsKept) own.pop_front();
  Duration longest = least_target_ = std::min(least_target_, download.target);
  for (const auto& [track, lengths] : lengths_) {
    Duration top{};
    for (const Duration length : lengths) {
      longest = std::max(longest, std::min(length, top));
      top = std::max(length, top);
    }
  }
  return longest;
}

void Timetable::note_earliness(Instant now, Duration early, Duration longest) {
  least_early_ = early_since_ == kNever ? early : std::min(least_early_, early);
  early_since_ = early > kUsualEarliness ? std::min(early_since_, now) : kNever;
  if (early_since_ > now - std::max(kShortestProof, 2 * longest)) return;
  advance_ += least_early_;
  early_since_ = kNever;
}

Timetable::Anchor Timetable::place(Instant now, const Download& download, std::int64_t first_dts) {
  now += advance_;
  // The next segment may be of the longest kind, and comes only once it is whole.
  const Duration longest = longest_expected(download);
  const Duration overlong = std::max(download.duration - longest, Duration{});
  const Instant fresh = now + kReserve + longest - download.duration - download.behind;
  const bool is_first = !ends_.contains(download.track);
  const Instant end = is_first ? fresh - kLatestFirst : ends_[download.track];
  const Instant latest = std::max(end, now + kReserve + (is_first ? 2 : 1) * download.target) + kPlay;
  // A track that is behind the others keeps to their anchor. Only the foremost shows that the packager has
  // lost time.
  const bool others_play = std::ranges::any_of(ends_, [&](const auto& each) {
    return each.first != download.track && each.second > std::min(now, end + kPlay);
  });
  const auto is_in_time = [&](Instant due) {
    return others_play || due + download.behind + overlong > now - kLeastBuffered;
  };

  const auto found = find_anchor(first_dts, end - kPlay, latest);
  const bool fits = found != anchors_.end();
  const bool keeps = fits && is_in_time(found->due(first_dts));
  const Instant own_start = !is_first && is_in_time(end) ? end : std::max(end, fresh);
  const Instant start = keeps ? found->due(first_dts) : own_start;
  const Anchor anchor{first_dts, start, keeps ? found->postpones : fits, fits ? found->part : ++parts_};
  if (!keeps)
    anchors_.push_back(anchor);
  else if (start - found->at > 1h)
    *found = anchor;  // It moves along, since timestamps wrap.
  if (anchors_.size() > kAnchorsKept) anchors_.pop_front();
  ends_[download.track] = start + download.duration;
  note_earliness(now, start - fresh, longest);
  return anchor;
}

}  // namespace mixcast::ingest::hls
