#include "protocol/transport/overflow_detector.h"

#include <algorithm>
#include <utility>

namespace mixcast {
namespace {

constexpr Duration kShortestBuffer = 10ms;
// Longer than radios and a browser's threads bunch datagrams up.
constexpr Duration kTrain = 50ms;
constexpr Duration kMeanMemory = 2s;
constexpr Duration kPeakWindow = 3s;
constexpr int kBulkBytes = 1200;  // Only the ratio of two rates counts.
constexpr double kNearTop = 0.72;
constexpr double kSmallShare = 0.4;

}  // namespace

void OverflowDetector::note_arrival(Instant at, Duration queued, bool bulk, bool after_gap) {
  if (after_gap) overflowed_ = last_ >= std::max(kShortestBuffer, from_ms(to_ms(high_) * kNearTop));
  last_ = queued;
  const Duration step = std::max(high_, kShortestBuffer) / 320;
  high_ = std::max<Duration>(high_ + (queued > high_ ? 19 * step : -step), 0ms);

  train_bytes_ += bulk ? kBulkBytes : 0;
  if (at - train_began_ >= kTrain) end_train(at, queued);
}

bool OverflowDetector::has_room() const { return mean_ < std::max(peak_, older_peak_) * kSmallShare; }

void OverflowDetector::end_train(Instant at, Duration queued) {
  const Duration span = std::min(at - train_began_, 10 * kMeanMemory);
  // What was held up and then let go at once came no faster than it was sent.
  const Duration slower = span + std::max<Duration>(train_queued_ - queued, 0ms);
  if (at >= renew_at_) {
    older_peak_ = std::exchange(peak_, {});
    renew_at_ = at + kPeakWindow;
  }
  peak_ = std::max(peak_, Rate::of(train_bytes_, slower));
  mean_ = Rate::of(mean_.bytes_in(kMeanMemory) + train_bytes_, kMeanMemory + span);
  train_began_ = at;
  train_queued_ = queued;
  train_bytes_ = 0;
}

}  // namespace mixcast
