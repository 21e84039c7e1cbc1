#include "mesh/uplink.h"

namespace mixcast {
namespace {

constexpr Rate kLeast = Rate::kbps(200);
constexpr Rate kMost = Rate::kbps(200'000);
// Above our own bursts, and the network's jitter.
constexpr Duration kQueued = 25ms;
// Longer than a probe's queue, or a host's hiccup.
constexpr Duration kPersistent = 120ms;

}  // namespace

Uplink::Uplink(std::optional<Rate> known, std::optional<Rate> cap)
    : known_(known.has_value()),
      cap_(cap.value_or(known.value_or(kMost))),
      capacity_(known.value_or(Rate{})) {}

void Uplink::note_sent(Instant now, std::size_t bytes) {
  const Rate pace = capacity() > Rate{} ? std::max(capacity(), kLeast) : Rate::kbps(1000);
  drained_at_ = std::max(drained_at_, now) + pace.time_for(static_cast<std::int64_t>(bytes));

  const std::int64_t step = (now - kLongAgo) / kHistoryStep;
  for (step_ = std::max<std::int64_t>(step_, step - std::ssize(history_)); step_ < step;) {
    history_[++step_ % history_.size()] = sent_;
  }
  sent_ += static_cast<std::uint32_t>(bytes);
}

void Uplink::note_probe(Rate measured) {
  // After a cut, what a short train finds may be a burst allowance, or a gap in someone else's upload.
  if (was_cut_) measured = std::min(measured, capacity_ * 2);
  std::shift_right(measurements_.begin(), measurements_.end(), 1);
  measurements_[0] = std::clamp(measured * 0.98, kLeast, kMost);
  measured_ = std::min(measured_ + 1, measurements_.size());

  auto sorted = measurements_;
  std::sort(sorted.begin(), sorted.begin() + static_cast<std::ptrdiff_t>(measured_));
  capacity_ = settled() ? sorted[1] : measurements_[0];
  if (!settled()) return;
  // Readings that disagree mean that the line has changed: measure on.
  if (measurements_[0] > capacity_ * 1.25 || measurements_[0] < capacity_ * 0.75) --measured_;
  was_cut_ = was_cut_ && !settled();
}

void Uplink::note_delay(Instant now, NeighborId neighbor, Instant sent, Duration queued, int neighbors) {
  if (known_ || sent < judged_until_ || capacity_ == Rate{}) return;
  if (queued < kQueued) {
    judged_until_ = sent;
    if (queueing_ && sent >= queueing_->sent) queueing_.reset();
    return;
  }
  if (!queueing_) queueing_ = {sent, queued};
  auto& witnesses = queueing_->witnesses;
  if (witnesses.size() < witnesses.capacity() && std::ranges::count(witnesses, neighbor) == 0) {
    witnesses.push_back(neighbor);
  }
  const bool confirmed =
      std::ssize(witnesses) >= std::min<int>(neighbors, static_cast<int>(witnesses.capacity()));
  if (!confirmed || sent - queueing_->sent < kPersistent) return;
  // A queue that is going down came from a stall, and the line is no slower than we are.
  if (queued > queueing_->queued - 10ms) return cut(now, sent, queued);
  queueing_->sent = sent;
  queueing_->queued = queued;
}

std::uint32_t Uplink::sent_by(Instant time) const {
  const std::int64_t step = (time - kLongAgo) / kHistoryStep;
  if (step > step_) return sent_;
  return history_[std::max<std::int64_t>(step, step_ - std::ssize(history_) + 1) % history_.size()];
}

void Uplink::cut(Instant now, Instant sent, Duration queued) {
  const Duration span = std::max<Duration>(sent + queued - queueing_->sent - queueing_->queued, 1ms);
  const Rate drained = Rate::of(sent_by(sent) - sent_by(queueing_->sent), span);
  // What went out since has piled up behind that datagram. Let it all drain.
  capacity_ = std::max(std::clamp(drained * 0.95, capacity_ * 0.2, capacity_ * 0.9), kLeast);
  const Instant clear_at = sent + queued + capacity_.time_for(sent_ - sent_by(sent));
  drained_at_ = std::clamp(clear_at, now, now + 1s);
  judged_until_ = drained_at_;
  queueing_ = {judged_until_, queued};
  measured_ = 0;
  was_cut_ = true;
}

}  // namespace mixcast
