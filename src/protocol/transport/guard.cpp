#include "protocol/transport/guard.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace mixcast {
namespace {

constexpr Duration kRateMemory = 2s;  // A keyframe interval.
constexpr Duration kMemory = 6s;
constexpr double kDatagramBytes = 1200;
constexpr double kSegmentBytes = 1448;

// Of the losses. Behind a long queue that stands, neither jitter nor a keyframe fools anybody.
constexpr double kClearMajority = 0.65;
constexpr Duration kLongQueue = 60ms;
// No radio loses so much for long. A queue that never drains, or is managed, shows no delay.
constexpr double kHeavyLoss = 0.2;

// A hiccup overflows a buffer too, but only for a report or two.
constexpr double kLasting = 2.8;
constexpr Duration kStanding = 2s;
constexpr double kFaded = 0.5;
constexpr Duration kCutRest = 500ms;
constexpr double kCut = 0.7;
constexpr double kFirstLimit = 1.3;  // Of the mean rate, if bursts may be all the trouble.
// A paced flow meets few of the overflows that TCP does, so these are less timid than they look.
constexpr double kShareOfTcp = 0.2;
constexpr double kShareOnOwnLine = 0.1;
constexpr double kGrowthPerSecond = 0.03;
// TCP fills a long buffer only every few seconds, so the queue itself must count in between.
constexpr Duration kYielding = 12s;
// Of the first limit. A queue that still stands then is the other flow's own, and only overflows count.
constexpr double kYieldsTo = 0.2;
constexpr Rate kLeast = Rate::kbps(100);

// Reports are far closer than any memory, so this is as good as an exponential, and the same everywhere.
double kept(Duration elapsed, Duration memory) { return to_seconds(memory) / to_seconds(memory + elapsed); }

}  // namespace

void Guard::note_report(Instant now, const Report& report) {
  const Duration elapsed = std::min<Duration>(now - std::exchange(reported_, now), 10 * kMemory);
  if (elapsed == 10 * kMemory) unreported_bytes_ = 0;  // Nobody knows over how long.
  const double loss =
      std::min(report.lost * kDatagramBytes / std::max(unreported_bytes_, 8 * kDatagramBytes), 1.0);
  fade(elapsed);
  if (report.queue < kLongQueue || report.has_room || elapsed > kStanding) drained_ = now;
  const bool queue_stands = now - drained_ > kStanding;
  const bool yields = queue_stands && (!limit_ || *limit_ > first_limit_ * kYieldsTo);
  const bool displaces = report.own_line && yields && now - counted_ > kStanding && rate() > kLeast;
  if (((is_congestion(report, loss, queue_stands) && !report.has_room) || displaces) &&
      now - counted_ >= (limit_ ? report.round_trip : std::max(report.round_trip, kCutRest))) {
    counted_ = now;
    if (++overflows_ >= kLasting || limit_ || queue_stands) cut(now, report, queue_stands);
  }
  if (!limit_) return;
  if (report.queue < kLongQueue / 2) limit_ = *limit_ * (1 + kGrowthPerSecond * to_seconds(elapsed));
  if (yields) limit_ = *limit_ * kept(elapsed, kYielding);
  limit_ = std::max({*limit_, floor(report), kLeast});
  const bool is_slack = *limit_ > rate() * 2;
  if (is_slack && overflows_ < kFaded) limit_.reset();
}

Rate Guard::rate() const { return Rate::of(static_cast<std::int64_t>(recent_bytes_), kRateMemory); }

void Guard::fade(Duration elapsed) {
  const double sent = std::exchange(unreported_bytes_, 0);
  recent_bytes_ = (recent_bytes_ + sent) * kept(elapsed, kRateMemory);
  bytes_ = (bytes_ + sent) * kept(elapsed, kMemory);
  overflows_ *= kept(elapsed, kMemory);
}

bool Guard::is_congestion(const Report& report, double loss, bool queue_stands) {
  loss_ += ((rate() < kLeast ? 0 : loss) - loss_) / 12;
  if (report.lost <= 0 || rate() < kLeast) return false;
  at_top_ += ((report.overflowed ? 1 : 0) - at_top_) / 8;
  if (report.overflowed) last_overflow_ = reported_;
  return loss_ > kHeavyLoss || (report.overflowed && (at_top_ > kClearMajority || queue_stands));
}

void Guard::cut(Instant now, const Report& report, bool queue_stands) {
  if (now - cut_ < std::max(kCutRest, 2 * report.round_trip)) return;
  cut_ = now;
  const Rate first = rate() * (queue_stands ? 1 : kFirstLimit);
  if (!limit_) first_limit_ = first;
  limit_ = std::max(limit_ ? std::min(*limit_ * kCut, first) : first, kLeast);
}

Rate Guard::floor(const Report& report) const {
  const double between = bytes_ / kDatagramBytes / std::max(overflows_, 1e-3);
  const Rate tcp = Rate::of(static_cast<std::int64_t>(1.22 * kSegmentBytes * std::sqrt(between)),
                            std::max<Duration>(report.round_trip, 10ms));
  return tcp * (report.own_line ? kShareOnOwnLine : kShareOfTcp);
}

}  // namespace mixcast
