#include "origin/ingest/hls/timetable.h"

#include "media/ts_packet.h"

namespace mixcast::ingest::hls {
namespace {

constexpr std::size_t kAnchorsKept = 4;
constexpr Duration kPlay = 1s;              // Between a playlist's durations and its timestamps.
constexpr Duration kLatestFirst = 1min;     // By which a track may begin behind the others.
constexpr Duration kLeastBuffered = 300ms;  // Viewers ride out a segment that is so late.

}  // namespace

Instant Timetable::Anchor::due(std::int64_t other) const {
  return at + Duration{1s} * ticks_between(dts, other) / kTsTicksPerSecond;
}

std::optional<Instant> Timetable::end_of(std::size_t track) const {
  return ends_.contains(track) ? std::optional{ends_.at(track)} : std::nullopt;
}

Timetable::Anchor Timetable::place(Instant now, const Download& download, std::int64_t first_dts) {
  // The next segment may be of the longest kind, and comes only once it is whole.
  const Instant fresh =
      now + kReserve + std::max(download.target - download.duration, Duration{}) - download.behind;
  const bool is_first = !ends_.contains(download.track);
  const Instant end = is_first ? fresh - kLatestFirst : ends_[download.track];
  const Instant latest = std::max(end, now + kReserve + (is_first ? 2 : 1) * download.target) + kPlay;
  // A track that is behind the others keeps to their anchor. Only the foremost shows that the packager has
  // lost time.
  const bool others_play = std::ranges::any_of(ends_, [&](const auto& each) {
    return each.first != download.track && each.second > std::min(now, end + kPlay);
  });
  const auto is_in_time = [&](Instant due) {
    return others_play || due + download.behind > now - kLeastBuffered;
  };

  const auto fitting = std::ranges::find_if(anchors_, [&](const Anchor& each) {
    const Instant due = each.due(first_dts);
    return due > end - kPlay && due < latest && is_in_time(due);
  });
  const Instant start = fitting != anchors_.end()      ? fitting->due(first_dts)
                        : !is_first && is_in_time(end) ? end
                                                       : std::max(end, fresh);
  // It moves along, since timestamps wrap.
  const Anchor anchor{first_dts, start};
  if (fitting == anchors_.end())
    anchors_.push_front(anchor);
  else if (start - fitting->at > 1h)
    *fitting = anchor;
  if (anchors_.size() > kAnchorsKept) anchors_.pop_back();
  ends_[download.track] = start + download.duration;
  return anchor;
}

}  // namespace mixcast::ingest::hls
