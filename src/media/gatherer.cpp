#include "media/gatherer.h"

#include <utility>

namespace mixcast {
namespace {

constexpr double kWorthwhileBytes = 7000;  // A packet for each lane.
constexpr Duration kLongestWait = 100ms;
// With the last cut's own span, still under the contract's second.
constexpr Duration kLongestOldSpan = 400ms;

}  // namespace

std::optional<Cut> Gatherer::add(Instant now, Cut cut) {
  mean_size_ += (static_cast<double>(cut.size) - mean_size_) / 32;
  if (!takes(now, cut)) {
    joined_ = 1;
    return std::exchange(open_, std::move(cut));
  }
  open_->media.insert(open_->media.end(), cut.media.begin(), cut.media.end());
  if (open_->source.plus(open_->size) != cut.source) open_->source = {};
  open_->size += cut.size;
  ++joined_;
  return std::nullopt;
}

std::optional<Cut> Gatherer::poll(Instant now) {
  return now >= next_wakeup() ? std::exchange(open_, std::nullopt) : std::nullopt;
}

Instant Gatherer::next_wakeup() const {
  if (!open_) return kNever;
  return wants_more() ? open_->born + kLongestWait : kLongAgo;
}

bool Gatherer::takes(Instant now, const Cut& cut) const {
  if (!open_ || cut.keyframe || open_->size + cut.size > kMaxSegmentBytes) return false;
  const Duration span = cut.born - open_->born;
  return now - cut.born > kMaxDelay ? span < kLongestOldSpan : wants_more() && span < kLongestWait;
}

bool Gatherer::wants_more() const {
  return (joined_ + 1) * mean_size_ <= kWorthwhileBytes &&
         static_cast<double>(open_->size) < kWorthwhileBytes;
}

}  // namespace mixcast
