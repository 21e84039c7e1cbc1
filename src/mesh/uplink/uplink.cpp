#include "mesh/uplink/uplink.h"

namespace mixcast {
namespace {

constexpr Rate kLeast = Rate::kbps(200);
constexpr Rate kMost = Rate::kbps(200'000);
// Above our own bursts, and the network's jitter.
constexpr Duration kQueued = 25ms;
// In a buffer that overflows before its queue is that long; beyond a datagram's own time on the line.
constexpr Duration kQueuedIfShort = 5ms;
// Longer than a probe's queue, or a host's hiccup.
constexpr Duration kPersistent = 120ms;
// On one neighbor's word.
constexpr Rate kMostAtFirst = Rate::kbps(5'000);
constexpr double kOwnShare = 1.0 / 3;
// In a short buffer, our bursts also cost the other program packets.
constexpr double kOwnShareIfShort = 0.2;
constexpr Duration kOwnShareLasts = 3s;
constexpr Duration kYieldLasts = 5s;

}  // namespace

Uplink::Uplink(std::optional<Rate> known, std::optional<Rate> cap)
    : known_(known.has_value()),
      cap_(cap.value_or(known.value_or(kMost))),
      capacity_(known.value_or(Rate{})) {}

void Uplink::note_sent(Instant now, std::size_t bytes) {
  const Rate pace = capacity() > Rate{} ? std::max(capacity(), kLeast) : Rate::kbps(1000);
  const bool behind_train = !queueing_ && drained_at_ - now > std::max(kQueued, burst_);
  drained_at_ = std::max(drained_at_, now) + pace.time_for(static_cast<std::int64_t>(bytes));
  // A queue that we made on purpose says nothing about the line.
  if (behind_train) judged_until_ = std::max(judged_until_, drained_at_);

  const std::int64_t step = (now - kLongAgo) / kHistoryStep;
  for (step_ = std::max<std::int64_t>(step_, step - std::ssize(history_)); step_ < step;) {
    history_[++step_ % history_.size()] = sent_;
  }
  sent_ += static_cast<std::uint32_t>(bytes);
  overflow_.note_sent();
}

void Uplink::note_probe(Instant now, Rate measured) {
  if ((queueing_ && queueing_->was_cut) || now < yielding_until_) return keep_own_share(now, measured);
  // A train is sized for the rate that we believe. Far beyond that it shows jitter, a burst allowance or a
  // lie.
  const Rate credible = capacity_ > Rate{} ? capacity_ * 2 : kMostAtFirst;
  growing_ = measured_ == 0 && measured > credible && credible < kMost;
  if (growing_) {
    capacity_ = credible;
    return;
  }
  add_measurement(std::min(measured, credible));
  if (!settled()) return;
  best_ = std::max(best_, capacity_);
  // Readings that disagree mean that the line has changed: measure on.
  if (measured > capacity_ * 1.25 || measured < capacity_ * 0.75) --measured_;
}

// The first holds until there are enough for a median.
void Uplink::add_measurement(Rate measured) {
  std::shift_right(measurements_.begin(), measurements_.end(), 1);
  measurements_[0] = std::clamp(measured * 0.98, kLeast, kMost);
  measured_ = std::min(measured_ + 1, measurements_.size());

  auto sorted = measurements_;
  std::ranges::sort(sorted);
  if (measured_ == 1) capacity_ = measurements_[0];
  if (settled()) capacity_ = sorted[1];
}

void Uplink::keep_own_share(Instant now, Rate line) {
  own_share_ = std::min(line, best_) * (now < yielding_until_ ? kOwnShareIfShort : kOwnShare);
  own_share_until_ = now + kOwnShareLasts;
  // If the line has shrunk, this is quicker than cuts of a tenth.
  capacity_ = std::max({std::clamp(line, capacity_ * 0.5, capacity_), own_share_, kLeast});
}

void Uplink::note_delay(Instant now, NeighborId neighbor, Instant sent, Duration queued, int neighbors) {
  if (known_ || sent < judged_until_ || capacity_ == Rate{}) return;
  if (now < yielding_until_ && queued >= least_queue(now) && still_queued_.add(neighbor, neighbors))
    yield_on(now);
  queued = steady(now, neighbor, queued);
  if (queued < least_queue(now)) {
    judged_until_ = sent;
    if (queueing_ && sent >= queueing_->sent) queueing_.reset();
    return;
  }
  if (!queueing_) queueing_ = {sent, queued};
  // One long delay may be a host's hiccup.
  const bool short_buffer = std::min(queued, std::exchange(last_queued_, queued)) < kQueued;
  const bool confirmed = queueing_->witnesses.add(neighbor, neighbors);
  // Only a line that has suddenly shrunk makes a queue grow this fast, and then every moment counts.
  const bool soaring = queued - queueing_->queued > kPersistent / 2;
  if (!confirmed || sent - queueing_->sent < (soaring ? kPersistent / 4 : kPersistent)) return;
  // A queue that is going down came from a stall, and the line is no slower than we are.
  if (queued > queueing_->queued - 10ms) return cut(now, sent, queued, short_buffer);
  queueing_->sent = sent;
  queueing_->queued = queued;
}

bool Uplink::Witnesses::add(NeighborId witness, int neighbors) {
  if (heard_.size() < heard_.capacity() && std::ranges::count(heard_, witness) == 0)
    heard_.push_back(witness);
  return std::ssize(heard_) >= std::min<int>(neighbors, static_cast<int>(heard_.capacity()));
}

// A short buffer that TCP keeps overflowing also runs empty several times a second, so there one prompt
// datagram proves nothing.
Duration Uplink::steady(Instant now, NeighborId neighbor, Duration queued) {
  if (queued >= kQueued) return queued;
  Duration& mean = mean_queues_[neighbor.link % mean_queues_.size()];
  mean += (queued - mean) / 3;
  return overflow_.suspected(now) ? std::max(queued, mean) : queued;
}

// A queue that outlasts a cut by half is not ours, and need not stand unbroken again.
void Uplink::yield_on(Instant now) {
  yielding_until_ = now + kYieldLasts;
  still_queued_ = {};
  if (best_ > Rate{}) capacity_ = std::min(capacity_, std::max(best_ * kOwnShareIfShort, kLeast));
}

Duration Uplink::least_queue(Instant now) const {
  if (!overflow_.suspected(now)) return kQueued;
  return std::min(kQueuedIfShort + std::max(best_, capacity_).time_for(kMaxDatagram), kQueued);
}

std::uint32_t Uplink::sent_by(Instant time) const {
  const std::int64_t step = (time - kLongAgo) / kHistoryStep;
  if (step > step_) return sent_;
  return history_[std::max<std::int64_t>(step, step_ - std::ssize(history_) + 1) % history_.size()];
}

void Uplink::cut(Instant now, Instant sent, Duration queued, bool short_buffer) {
  const Duration span = std::max<Duration>(sent + queued - queueing_->sent - queueing_->queued, 1ms);
  const Rate drained = Rate::of(sent_by(sent) - sent_by(queueing_->sent), span);
  if (!short_buffer && queued > 2 * kQueued) overflow_.note_long_queue(now);
  // A short buffer often runs empty while TCP still wants the line, so cuts are deeper, and are not undone at
  // once.
  if (short_buffer) yielding_until_ = now + kYieldLasts;
  const double most = short_buffer ? 0.5 : 0.9;
  // What went out since has piled up behind that datagram. Let it all drain.
  capacity_ = std::max(std::clamp(drained * 0.95, capacity_ * 0.2, capacity_ * most), kLeast);
  if (now < own_share_until_) capacity_ = std::max(capacity_, own_share_);
  const Instant clear_at = sent + queued + capacity_.time_for(sent_ - sent_by(sent));
  drained_at_ = std::clamp(clear_at, now, now + 1s);
  judged_until_ = drained_at_;
  queueing_ = {judged_until_, queued, true};
  still_queued_ = {};
  measured_ = 0;
  growing_ = false;
}

}  // namespace mixcast
