#include "protocol/transport/overflow_detector.h"

#include <algorithm>
#include <utility>

namespace mixcast {
namespace {

constexpr Duration kShortestBuffer = 10ms;
// A shorter queue may have been elsewhere on the path than a short buffer that runs over.
constexpr Duration kLongBuffer = 100ms;
// Longer than radios and a browser's threads bunch datagrams up, and short enough to fit in a keyframe that
// a short buffer has cut.
constexpr Duration kTrain = 30ms;
constexpr Duration kMeanMemory = 2s;
constexpr Duration kPeakWindow = 3s;
constexpr int kBulkBytes = 1200;  // Only the ratio of two rates counts.
constexpr double kNearTop = 0.72;
constexpr double kFairShare = 0.5;

}  // namespace

void OverflowDetector::note_arrival(Instant at, Duration queued, bool bulk, bool after_gap) {
  const Duration top = std::max({high_, deepest_, older_deepest_});
  if (after_gap) overflowed_ = last_ >= std::max(kShortestBuffer, from_ms(to_ms(top) * kNearTop));
  last_ = queued;
  const Duration step = std::max(high_, kShortestBuffer) / 320;
  high_ = std::max<Duration>(high_ + (queued > high_ ? 19 * step : -step), 0ms);

  train_least_ = std::min(train_least_, queued);
  train_bytes_ += bulk ? kBulkBytes : 0;
  if (at - train_began_ >= kTrain) end_train(at, queued);
}

bool OverflowDetector::has_room(Rate beside) const {
  return Rate{mean_.bits_per_second + beside.bits_per_second} < std::max(peak_, older_peak_) * kFairShare;
}

void OverflowDetector::end_train(Instant at, Duration queued) {
  const Duration span = std::min(at - train_began_, 10 * kMeanMemory);
  // What was held up and then let go at once came no faster than it was sent.
  const Duration slower = span + std::max<Duration>(train_queued_ - queued, 0ms);
  if (at >= renew_at_) {
    older_peak_ = std::exchange(peak_, {});
    older_deepest_ = std::exchange(deepest_, {});
    renew_at_ = at + kPeakWindow;
  }
  peak_ = std::max(peak_, Rate::of(train_bytes_, slower));
  mean_ = Rate::of(mean_.bytes_in(kMeanMemory) + train_bytes_, kMeanMemory + span);
  // Jitter lifts no whole train, and a hiccup's delay comes in one leap and then falls.
  const Duration rise = train_least_ - std::exchange(last_least_, train_least_);
  if (rise > 0ms && rise < 2 * kTrain && train_least_ > kLongBuffer)
    deepest_ = std::max(deepest_, train_least_);
  train_least_ = queued;
  train_began_ = at;
  train_queued_ = queued;
  train_bytes_ = 0;
}

}  // namespace mixcast
