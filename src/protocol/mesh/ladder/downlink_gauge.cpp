#include "protocol/mesh/ladder/downlink_gauge.h"

#include <algorithm>
#include <numeric>

namespace mixcast {
namespace {

constexpr Duration kWindow = 200ms;
constexpr Duration kSlot = kWindow / 2;
// A short window holds a dozen packets of a narrow line.
constexpr double kAgreement = 1.18;
// If every neighbor's datagrams have waited this long, the queue is our own.
constexpr Duration kQueue = 100ms;
constexpr Duration kShortQueue = 50ms;
// A keyframe that overflows a short buffer leaves less than this in the loss rate once it has passed.
constexpr double kHeavyLoss = 0.25;
constexpr double kFirstLoss = 0.1;
// A full link is never idle. This is a full packet at 200 kbit/s.
constexpr Duration kLongestGap = 60ms;
// What was lost in a cut stays in the loss rate for a while.
constexpr Duration kSilence = 300ms;
constexpr Duration kLossMemory = 3s;
// After a silence, the senders' windows open anew, and let old datagrams through at a pace that is not the
// line's.
constexpr Duration kReopening = 800ms;
constexpr Duration kLongestDrain = 3s;

}  // namespace

void DownlinkGauge::note(const Arrival& arrival) {
  const Duration gap = arrival.at - std::exchange(last_, arrival.at);
  if (gap > kSilence) resumed_ = arrival.at;
  if (gap > kSilence && since_ != kNever) reopens_until_ = arrival.at + kReopening;
  const double loss = arrival.at - resumed_ > kLossMemory ? arrival.loss : 0;
  const bool drops = loss > kHeavyLoss;
  if (gap > kLongestGap || (loss < kFirstLoss && arrival.queued < kShortQueue)) relaxed_ = arrival.at;
  const bool full = gap <= kLongestGap && (drops || arrival.queued > kQueue) && since_ != kNever &&
                    arrival.at >= reopens_until_;
  count(arrival.at, arrival.bytes);
  // If the queue grows this fast, the link is offered over twice what it carries, and waiting costs seconds.
  const bool floods = arrival.queued - first_queued_ > kWindow / 4;
  if (full && arrival.at - since_ < (floods ? kWindow / 2 : kWindow)) return;
  // The loss rate stays high for a while after the link has drained, so a window with no queue may read low.
  const bool queues = arrival.queued > kQueue;
  // Neither a sender nor a window makes both. Such windows need not agree, and on a busy host they do not.
  const bool overflows = queues && drops;
  if (full)
    read(queues ? Rate::of(bytes_, arrival.at - since_) : peak(), !queues, floods || overflows, overflows);
  if (!full && !fresh_) reading_.windows = 0;
  since_ = arrival.at;
  first_queued_ = arrival.queued;
  bytes_ = 0;
  has_strays_ = false;
}

void DownlinkGauge::note_stray(Instant at, std::size_t bytes) {
  if (at - std::exchange(last_, at) > kLongestGap) {
    since_ = kNever;
    relaxed_ = resumed_ = at;
  }
  count(at, bytes);
  has_strays_ = true;
}

void DownlinkGauge::read(Rate rate, bool drops, bool floods, bool overflows) {
  // What drains from a rung that was left is no reason to take that step back, and its size is a guess.
  if (has_strays_ && last_ - read_at_ < kLongestDrain) rate = std::min(rate, reading_.bandwidth);
  const auto [low, high] = std::minmax({rate, reading_.bandwidth});
  const bool agrees = reading_.windows > 0 && high <= low * kAgreement;
  reading_ = {agrees ? Rate{std::midpoint(low.bits_per_second, high.bits_per_second)} : rate,
              agrees || (overflows && reading_.windows > 0) ? reading_.windows + 1 + int{floods} : 1, drops};
  fresh_ = true;
  read_at_ = last_;
}

void DownlinkGauge::count(Instant at, std::size_t bytes) {
  slot_ends_ = std::max(slot_ends_, at - std::ssize(slots_) * kSlot);
  for (; at >= slot_ends_; slot_ends_ += kSlot) *std::shift_left(slots_.begin(), slots_.end(), 1) = 0;
  slots_.back() += static_cast<std::int64_t>(bytes);
  bytes_ += static_cast<std::int64_t>(bytes);
}

Rate DownlinkGauge::peak() const {
  std::int64_t most = 0;
  for (std::size_t i = 1; i < slots_.size(); ++i) most = std::max(most, slots_[i - 1] + slots_[i]);
  return Rate::of(most, 2 * kSlot);
}

bool DownlinkGauge::strained() const { return last_ - relaxed_ >= kWindow; }

}  // namespace mixcast
