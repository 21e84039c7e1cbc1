#include "mesh/uplink/rate_ramp.h"

#include "base/trace.h"

namespace mixcast {
namespace {

constexpr Rate kLeast = Rate::kbps(300);
// What has left is averaged over this long, and a cut is given this long to show.
constexpr Duration kSpan = 600ms;
// A queue stands if it is this long, for this long. A browser's own threads make shorter ones.
constexpr Duration kQueue = 30ms;
constexpr Duration kStanding = 120ms;

// Standing orders take three quarters of the rate when they fill it.
constexpr double kWellUsed = 0.62;
// Below this, a queue is not of our making, and a cut would not shorten it.
constexpr double kLittleUsed = 0.4;
// In a second.
constexpr double kQuickGrowth = 0.4;
// Near the last cut it begins at nothing, and rises by this each second, as CUBIC's does.
constexpr double kGrowingTrust = 0.002;
// Of the rate before it.
constexpr double kMildestCut = 0.8;
constexpr double kDeepestCut = 0.6;

}  // namespace

void RateRamp::note_held_back(Instant now, std::int64_t bytes) {
  const std::int64_t more = std::max<std::int64_t>(handed_ - bytes - left_, 0);
  left_ += more;
  history_.note_sent(now, more);
}

void RateRamp::note_reading(Instant now, const QueueGauge::Reading& reading, Duration jitter) {
  const Duration elapsed = std::min<Duration>(now - std::exchange(read_, now), kSpan);
  if (reading.sent < cut_ + kSpan) return;
  if (reading.queue < kQueue + std::min(jitter, kQueue)) {
    queued_since_ = kNever;
    const double slow = std::min(kGrowingTrust * to_seconds(now - cut_), kQuickGrowth);
    if (delivered(now) > rate_ * kWellUsed)
      rate_ = rate_ * (1 + (rate_ < safe_ ? kQuickGrowth : slow) * to_seconds(elapsed));
    return;
  }
  if (delivered(now) < rate_ * kLittleUsed) return;
  queued_since_ = std::min(queued_since_, reading.sent);
  if (reading.sent - queued_since_ < kStanding) return;
  // Cuts in a row have one cause, and tell no more than the first about where the line ends.
  if (now - cut_ > 4 * kSpan) safe_ = rate_ * kMildestCut;
  rate_ = std::max(std::clamp(delivered(now) * 0.85, rate_ * kDeepestCut, rate_ * kMildestCut), kLeast);
  cut_ = now;
  queued_since_ = kNever;
  MIXCAST_TRACE("uplink.cut", {"rate_kbps", rate_}, {"queue_ms", reading.queue});
}

Rate RateRamp::delivered(Instant now) const { return Rate::of(history_.since(now - kSpan), kSpan); }

}  // namespace mixcast
