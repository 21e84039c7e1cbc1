#include "lab/check/viewer_figures.h"

#include <utility>

#include "lab/check/excuses.h"
#include "lab/check/room.h"

namespace mixcast::lab {

constexpr Duration kEarly = 4s;
constexpr Duration kNeverStarted = 60s;

constexpr std::pair<Count, std::uint64_t ViewerStats::*> kSampled[] = {
    {Count::kCodedReceived, &ViewerStats::coded_received},
    {Count::kCodedRedundant, &ViewerStats::coded_redundant},
    {Count::kCodedRepairs, &ViewerStats::coded_repairs},
    {Count::kBytesSent, &ViewerStats::bytes_sent},
    {Count::kControlBytes, &ViewerStats::control_bytes},
    {Count::kDropped, &ViewerStats::dropped},
    {Count::kPoisoned, &ViewerStats::poisoned},
    {Count::kBanned, &ViewerStats::banned},
};

void ViewerFigures::played(const Moment& now, const Output& output) {
  first_played_at_ = first_played_at_.value_or(now.at);
  newest_played_ = output.segment;
  rung_ = output.rung;
  now.tally.second(now.at)[Count::kBytesPlayed] += static_cast<std::int64_t>(output.size);
}

void ViewerFigures::cut_short(const Moment& now) const {
  const auto played = now.record.publications.find(newest_played_);
  const auto decoded = now.record.publications.find(newest_decoded_);
  if (!played || !decoded) return;
  const auto all = now.record.publications.all();
  for (auto index = *decoded;
       index > *played && all[*decoded].born - all[index].born < now.record.facts.delay; --index)
    now.tally.second(now.at)[Count::kBytesLeftToPlay] +=
        static_cast<std::int64_t>(all[index].in(rung_).value_or(Publication::Content{}).size);
}

void ViewerFigures::retried(const Moment& now) {
  ++now.tally.second(now.at)[Count::kRetries];
  if (first_played_at_) return;
  retried_ = true;
  retried_in_calm_ = retried_in_calm_ || is_calm(now.record.facts, {started_, now.at});
}

void ViewerFigures::changed(const Moment& now, Change change) {
  if (change != Change::kExited && now.at - started_ < kEarly) hit_early_ = true;
  throttled_ = change == Change::kThrottled;
  const bool hindered = change == Change::kPaused || change == Change::kCutOff;
  if (hindered != std::exchange(hindered_, hindered)) {
    ++now.tally.second(now.at)[hindered ? Count::kFaultsBegun : Count::kFaultsEnded];
  }
}

void ViewerFigures::sampled(const Moment& now, const ViewerStats& stats) {
  count_room(now, stats);
  count_uplink(now, stats);
  rules_.sampled(now, stats, hindered_ || throttled_);
  Counts& second = now.tally.second(now.at);
  for (const auto& [count, field] : kSampled) {
    const auto total = static_cast<std::int64_t>(stats.*field);
    const std::int64_t before = std::exchange(sampled_[count], total);
    second[count] += total < before ? total : total - before;  // A hostile viewer may start itself again.
  }
  for (const Duration time : stats.schedule_times) now.tally.schedule.add(time);
}

// A throttled uplink counts as none, so that upload never seems more ample than it is.
void ViewerFigures::count_room(const Moment& now, const ViewerStats& stats) {
  Counts& second = now.tally.second(now.at);
  const bool able = now.viewer.honest && !hindered_;
  second[Count::kPresentUs] += (now.at - sampled_at_).count();
  if (able && !throttled_) second[Count::kUplinkBytes] += now.viewer.uplink.bytes_in(now.at - sampled_at_);
  if (!able || !stats.waiting) admitted_at_ = now.at;
  if (now.at - admitted_at_ > kLongWait) ++second[Count::kLongWaiters];
}

// Only of a viewer that is asked for all it has: its standing orders leave a fifth free, and an odd lane.
void ViewerFigures::count_uplink(const Moment& now, const ViewerStats& stats) {
  const Duration span = now.at - std::exchange(sampled_at_, now.at);
  const std::int64_t sent = static_cast<std::int64_t>(stats.bytes_sent) - sampled_[Count::kBytesSent];
  if (!now.viewer.honest || now.viewer.uplink == Rate{} || stats.uplink == Rate{}) return;
  if (2 * sent > stats.uplink.bytes_in(span))
    now.tally.uplink_estimate.add(now.viewer.uplink.time_for(stats.uplink.bytes_in(1s)));
}

void ViewerFigures::count_life(const Moment& now, std::optional<Duration> first_picture_at) const {
  ++now.tally.second(started_)[Count::kJoined];
  ++now.tally.second(now.at)[Count::kGone];
  if (!now.viewer.honest) return;
  Counts& second = now.tally.second(started_);
  ++second[Count::kJoiners];
  second[Count::kJoinersRetried] += retried_ ? 1 : 0;
  second[Count::kJoinersRetriedInCalm] += retried_in_calm_ ? 1 : 0;
  if (hit_early_) return;
  now.tally.first_play.add(first_played_at_ ? *first_played_at_ - started_ : kNeverStarted);
  const Duration wait = first_picture_at ? *first_picture_at - started_ : kNeverStarted;
  now.tally.start.add(wait);
  now.tally.experience.starts.emplace_back(started_, wait);
  now.tally.experience.unhindered_retries += retried_ ? 1 : 0;
}

}  // namespace mixcast::lab
