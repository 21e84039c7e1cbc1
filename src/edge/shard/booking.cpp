#include "edge/shard/booking.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace mixcast {
namespace {

// The share of viewers that hiccups and churn alone make late.
constexpr double kUsuallyLate = 0.08;
// By then viewers have acted on a cut, and reported.
constexpr Duration kFeedback = 4s;
constexpr double kDeepestCut = 0.25;
constexpr double kLeast = 0.3;
constexpr double kRecoveryPerSecond = 0.02;

}  // namespace

void Booking::follow(Instant now, int late, int viewers) {
  const double seconds = to_seconds(std::min<Duration>(now - std::exchange(followed_, now), 1s));
  // Among few, a few bad lines are no shortage.
  const double share = (late - std::sqrt(viewers * kUsuallyLate) - 1) / std::max(viewers, 1);
  if (share > kUsuallyLate) short_ = now;
  if (!is_short(now)) share_ = std::min(share_ + kRecoveryPerSecond * seconds, 1.0);
  if (share <= kUsuallyLate || now - cut_ < kFeedback) return;
  share_ = std::max(share_ * (1 - std::min(share, kDeepestCut)), kLeast);
  cut_ = now;
}

void Booking::note_shock(Instant now) {
  share_ = std::min(share_, kAfterShock);
  shocked_ = short_ = cut_ = now;
}

bool Booking::is_short(Instant now) const { return now - short_ < kFeedback; }

bool Booking::is_shocked(Instant now) const { return now - shocked_ < 2 * kFeedback; }

}  // namespace mixcast
