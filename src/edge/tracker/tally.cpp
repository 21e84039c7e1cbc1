#include "edge/tracker/tally.h"

#include <cmath>
#include <utility>

namespace mixcast {
namespace {

using State = ViewerReport::State;

constexpr Duration kLongestPause = 2s;
// Promise 4's limit.
constexpr Duration kSlowStart = 4s;
constexpr Duration kLongestStart = 1min;
constexpr Duration kLongestDelay = 30s;
constexpr Duration kShortestStall = 250ms;
// For a report that was long on its way, and whose successor was not.
constexpr Duration kLeeway = 10s;
constexpr Rate kFastestVideo = Rate::kbps(50'000);

Duration bounded(Duration span, Duration most) { return std::clamp(span, Duration{}, most); }

// What has come since `booked`, as far as that can be in `most`.
Viewing credible_rise(const Viewing& told, const Viewing& booked, Duration most) {
  Viewing rise{.played = bounded(told.played - booked.played, most)};
  rise.stalled = bounded(told.stalled - booked.stalled, most - rise.played);
  const Duration time = rise.played + rise.stalled;
  rise.stalls = std::clamp<std::int64_t>(told.stalls - booked.stalls, 0,
                                         (time + kShortestStall - 1us) / kShortestStall);
  for (const auto kb : {&Viewing::played_kb, &Viewing::server_kb, &Viewing::peer_kb})
    rise.*kb = std::clamp<std::int64_t>(told.*kb - booked.*kb, 0, kFastestVideo.bytes_in(time) / 1000);
  return rise;
}

std::int64_t minutes_in(Duration span) { return (span + 1min - 1us) / 1min; }

// A report does not say when in its `time` the `flaws` were, so each is given a minute of its own.
void count_minutes(Tally::Account& account, Duration time, std::int64_t flaws, Usage& usage) {
  const bool can_spoil = account.left_of_minute > 0s && !account.minute_is_bad;
  usage.minutes = minutes_in(std::max<Duration>(time - account.left_of_minute, 0s));
  usage.bad_minutes = std::min(flaws, usage.minutes + can_spoil);
  account.left_of_minute += usage.minutes * 1min - time;
  account.minute_is_bad = flaws > 0 || (account.minute_is_bad && usage.minutes == 0);
}

}  // namespace

void Tally::note_video(Instant now) {
  if (now - std::exchange(video_came_, now) > kLongestPause) video_began_ = now;
}

bool Tally::has_had_video(Instant now, Instant since) const {
  return now - video_came_ <= kLongestPause && video_began_ <= since;
}

void Tally::hear(Instant now, Site& site, Account& account, const ViewerReport& report) {
  const Usage usage = book(now, account, report);
  sums_.totals.devices[static_cast<std::size_t>(report.device)] += usage;
  sums_.totals.rungs[report.rung] += usage;
  forget(site, account);
  count(site, account.standing.emplace(report), +1);
  account.heard = now;
}

void Tally::forget(Site& site, Account& account) {
  if (account.standing) count(site, *account.standing, -1);
  account.standing.reset();
}

Usage Tally::book(Instant now, Account& account, const ViewerReport& report) {
  const Viewing rise = credible_rise(report.viewing, account.booked, bounded(now - account.booked_until, 1h));
  Duration time = rise.played + rise.stalled;
  account.booked = report.viewing;
  account.booked_until = std::max(account.booked_until + time, now - kLeeway);
  const Duration delay = bounded(report.delay, kLongestDelay);
  Usage usage{.played_ms = rise.played / 1ms,
              .stalled_ms = rise.stalled / 1ms,
              .stalls = rise.stalls,
              .delay_ms_s = std::llround(to_ms(delay) * to_seconds(rise.played)),
              .played_kb = rise.played_kb,
              .server_kb = rise.server_kb,
              .peer_kb = rise.peer_kb};
  // A delay of 0 was not measured, as in a site's own player.
  if (delay > 0s) sums_.totals.delays.add(delay, (rise.played + 500ms) / 1s);
  std::int64_t flaws = std::max(rise.stalls, minutes_in(rise.stalled));

  // A wait that a break of the video fell into counts only as far as it was seen to be in vain.
  const Duration told_start = bounded(report.start.value_or(0s), kLongestStart);
  const bool is_unbroken = has_had_video(now, now - time - told_start);
  const Duration start = is_unbroken ? told_start : std::min(told_start, account.waited);
  if (report.start && !std::exchange(account.has_started, true) && (is_unbroken || start > kSlowStart)) {
    usage.starts = 1;
    usage.start_ms = start / 1ms;
    sums_.totals.starts.add(start);
    flaws += start > kSlowStart;
  }
  const bool was_joining = account.standing && account.standing->state == State::kJoining;
  if (report.state != State::kJoining) {
    account.waited = {};
  } else if (was_joining && has_had_video(now, account.heard)) {
    account.waited += now - account.heard;
    time += now - account.heard;
    if (account.waited > kSlowStart) flaws += minutes_in(time);
  }
  count_minutes(account, time, flaws, usage);
  return usage;
}

void Tally::count(Site& site, const ViewerReport& report, int sign) {
  Headcount& heads = sums_.heads;
  const std::array states{&heads.joining, &heads.playing, &heads.stalled, &heads.away};
  *states[static_cast<std::size_t>(report.state)] += sign;
  heads.devices[static_cast<std::size_t>(report.device)] += sign;
  heads.by_http += sign * int{report.by_http};
  heads.tab_links += sign * report.tab_links;
  heads.rtp_links += sign * std::min(report.rtp_links, report.tab_links);
  if (report.state == State::kAway) return;

  const std::int64_t on_time_ppm = std::lround(std::clamp(report.on_time, 0.0, 1.0) * Headcount::kMillion);
  const bool plays = report.state == State::kPlaying;
  heads.troubled += sign * int{!plays || report.on_time < Headcount::kPromisedOnTime};
  if (report.state != State::kJoining) {
    heads.on_time_ppm += sign * on_time_ppm;
    heads.rungs[report.rung] += sign;
  }
  cast_vote(site, -1);
  site.due += sign;
  site.playing += plays ? sign : 0;
  site.on_time_ppm += plays ? sign * on_time_ppm : 0;
  cast_vote(site, +1);
}

void Tally::cast_vote(const Site& site, int sign) {
  if (site.due == 0) return;
  sums_.heads.votes += sign * Headcount::kMillion;
  sums_.heads.playing_votes += sign * (site.playing * Headcount::kMillion / site.due);
  sums_.heads.on_time_votes += sign * (site.on_time_ppm / site.due);
}

}  // namespace mixcast
