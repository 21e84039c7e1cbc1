#include "protocol/mesh/uplink/rate_estimator.h"

#include <numeric>

#include "base/node.h"
#include "base/trace.h"

namespace mixcast {
namespace {

constexpr Rate kLeast = Rate::kbps(200);
constexpr double kHeadroom = 0.97;
// The standard error that an estimate may have.
constexpr double kPrecision = 0.05;
// Rates that differ by more than this factor differ by more than noise.
constexpr double kClearly = 1.2;
// With each probe, so that a line that has become slower for good is not probed for ever.
constexpr double kForgetting = 0.97;

// Above our own bursts.
constexpr Duration kQueue = 25ms;
constexpr Duration kShortQueue = 4ms;
// A short buffer loses this much of ours only if it is fought over.
constexpr double kContested = 0.05;
// A line that delivers less than this share of what we send is overloaded.
constexpr double kKeptUp = 0.9;
// Time for a pause, the probes after it, and the readings of the next queue.
constexpr Duration kRelapse = 2s;
// The share of the line that we use if its buffer is known to be short.
constexpr double kShareIfShort = 0.85;

// What we keep beside another program, and for how long after its queue was last seen. In a short buffer our
// bursts also cost it packets, and its queue shows only now and then.
struct Yield {
  double share;
  Duration hold;
};
constexpr Yield yield_for(bool short_buffer) { return short_buffer ? Yield{0.125, 5s} : Yield{0.25, 1500ms}; }

}  // namespace

bool RateEstimator::known_short() const { return depth_.is_short() && least_queue() < kQueue / 2; }

Rate RateEstimator::rate() const {
  return known_short() && !provisional() ? std::min(rate_, best_ * kShareIfShort) : rate_;
}

bool RateEstimator::diminished() const {
  return rate_ * kClearly < (state_ == State::kYielding ? ceiling() : best_);
}

bool RateEstimator::confirmed() const {
  if (evidence_ < 1 || results_.size() < 2) return false;
  return results_.size() > 2 ||
         std::min(results_[0], results_[1]) * (1 + 2 * kPrecision) > std::max(results_[0], results_[1]);
}

bool RateEstimator::congested() const {
  if (provisional()) return false;
  return state_ == State::kYielding ? !diminished() : state_ == State::kDraining || anchor_.has_value();
}

void RateEstimator::note_probe(const Probe::Result& result, Rate expected) {
  const Duration span = std::max(result.sending + std::max<Duration>(result.growth, 0ms), wire::kStampStep);
  // A probe is sized for the rate that we expect. Far beyond that, it shows noise, a burst allowance or a
  // lie.
  const Rate credible = std::min(std::max(rate_, expected) * (result.witnesses > 2 ? 4 : 1.5), ceiling());
  const auto rate_over = [&](Duration time) {
    return std::clamp(Rate::of(result.bytes - result.lost_bytes, time) * kHeadroom, kLeast, credible);
  };
  // Inverse variances add up. However noisy they are, five probes must do.
  const double precision = kPrecision * to_ms(span) / to_ms(std::max(result.error, wire::kStampStep));
  evidence_ += std::max(precision * precision, 0.2);
  depth_.note_probe(result);
  grew_ = rate_over(span) > rate_ * kClearly;
  grew_ ? replace(rate_over(span)) : add_result(rate_over(span));
  MIXCAST_TRACE("uplink.probed", {"rate_kbps", rate_}, {"bytes", result.bytes},
                {"lost_bytes", result.lost_bytes}, {"growth_ms", result.growth}, {"error_ms", result.error},
                {"witnesses", result.witnesses});
}

void RateEstimator::add_result(Rate rate) {
  if (results_.size() == results_.capacity()) results_.erase(results_.begin());
  results_.push_back(rate);
  auto ranked = results_;
  const auto median = ranked.begin() + std::ssize(ranked) / 2;
  std::ranges::nth_element(ranked, median);
  // Of two, the older counts at least half: too high an estimate queues everyone below us.
  rate_ = results_.size() == 2 ? Rate{std::midpoint(results_[0].bits_per_second, median->bits_per_second)}
                               : *median;
  if (state_ != State::kYielding) best_ = std::max(best_ * kForgetting, rate_);
}

void RateEstimator::replace(Rate rate) {
  rate_ = rate;
  results_.clear();
  evidence_ = 0;
}

std::optional<Instant> RateEstimator::note_reading(Instant now, const QueueGauge::Reading& reading,
                                                   const QueueGauge& gauge, const SendHistory& history) {
  depth_.note_reading(reading, gauge.jitter(), history, state_ != State::kClear);
  if (starts_fight(reading)) {
    queued_at_ = reading.sent;
    yield(true);
    return std::nullopt;
  }
  if (rate_ == Rate{} || reading.queue < threshold(gauge)) {
    // A short buffer's queue comes and goes between two readings, while its overflow goes on.
    const bool overflows = rate_ > Rate{} && state_ != State::kYielding && gauge.loss() > kContested &&
                           reading.loss > 0 && threshold(gauge) < kQueue;
    if (!overflows) note_no_queue(reading.sent);
    if (state_ == State::kClear) calm_jitter_ = gauge.jitter();
    return std::nullopt;
  }
  queued_at_ = reading.sent;
  const auto episode = judge(reading, gauge, history);
  if (!episode) return std::nullopt;
  if (is_foreign(*episode)) {
    yield(episode->short_buffer);
    return std::nullopt;
  }
  if (reading.sent - std::exchange(cut_at_, reading.sent) < kRelapse) yield(episode->short_buffer);
  cut(*episode);
  // A buffer that overflows holds no more than it did.
  if (reading.loss > 1 - kKeptUp) return now + reading.queue;
  return reading.sent + reading.queue + rate_.time_for(history.since(reading.sent));
}

// While we leave room, neither the queue nor the loss can be of our own making.
bool RateEstimator::starts_fight(const QueueGauge::Reading& reading) const {
  if (!known_short() || provisional() || diminished() || state_ == State::kYielding) return false;
  return reading.loss > kContested && reading.queue >= least_queue();
}

// None until the readings are far enough apart for a rate, and none if the queue is shrinking.
std::optional<RateEstimator::Episode> RateEstimator::judge(const QueueGauge::Reading& reading,
                                                           const QueueGauge& gauge,
                                                           const SendHistory& history) {
  if (!anchor_) anchor_ = reading;
  const Duration sending = std::max<Duration>(reading.sent - anchor_->sent, 1us);
  const Duration growth = reading.queue - anchor_->queue;
  if (sending + abs(growth) < 4 * (kQueue + gauge.jitter())) return std::nullopt;
  const QueueGauge::Reading first = *std::exchange(anchor_, reading);
  if (growth < -sending / 20 - kShortQueue * 2) return std::nullopt;
  return Episode{
      .sent = Rate::of(history.between(first.sent, reading.sent), std::max<Duration>(sending, 1ms)),
      .kept_up = (1 - reading.loss) * to_ms(sending) / to_ms(sending + std::max<Duration>(growth, 0ms)),
      .short_buffer = std::min(first.queue, reading.queue) < kQueue && gauge.overflowing()};
}

// Another program's queue rises and falls too, so while we yield to one it takes more to blame ourselves.
bool RateEstimator::overloads(const Episode& episode) const {
  return episode.sent > kLeast && episode.kept_up < (state_ == State::kYielding ? 1 / kClearly : kKeptUp);
}

bool RateEstimator::is_foreign(const Episode& episode) const {
  if (!episode.short_buffer) return state_ != State::kClear && !overloads(episode);
  // A short buffer drains too fast to show whose queue it holds. But at a measured rate we do not overflow it
  // by ourselves, unless the line has shrunk to less than half.
  return !provisional() && (episode.kept_up > 0.5 || !overloads(episode));
}

// While the line keeps up, the delivery rate is only what we chose to send.
void RateEstimator::cut(const Episode& episode) {
  const Rate least = overloads(episode) ? kLeast : std::max(rate_ * (1 / kClearly), kLeast);
  lower_to(std::max(episode.sent * episode.kept_up, least) * kHeadroom);
  MIXCAST_TRACE("uplink.cut", {"rate_kbps", rate_}, {"sent_kbps", episode.sent},
                {"kept_up", episode.kept_up});
  if (state_ == State::kClear) state_ = State::kDraining;
  anchor_.reset();
}

Rate RateEstimator::ceiling() const {
  return state_ == State::kYielding ? std::max(best_ * yield_for(short_buffer_).share, kLeast)
                                    : Rate::kbps(1e6);
}

Duration RateEstimator::threshold(const QueueGauge& gauge) const {
  // The swings of a fight pass for jitter, and would hide the small queue that BBR keeps afterwards.
  const Duration noise = state_ == State::kYielding ? std::min(gauge.jitter(), calm_jitter_) : gauge.jitter();
  const Duration usual = kQueue + 2 * noise;
  // With more jitter than a short buffer makes, the loss is a radio's, and its noise would pass for the
  // queue.
  const bool overflowing = gauge.overflowing() && gauge.jitter() < kQueue / 3;
  if (!overflowing && !(state_ == State::kYielding && short_buffer_)) return usual;
  const Duration least = least_queue();
  if (least + gauge.jitter() >= kQueue * 3 / 4) return usual;
  // In a fight, the jitter is that queue's own.
  return gauge.loss() > kContested ? least : least + gauge.jitter();
}

// Our own bursts make shorter ones. On a slow line, they alone fill a short buffer.
Duration RateEstimator::least_queue() const {
  return kShortQueue + std::max(best_, rate_).time_for(kMaxDatagram);
}

void RateEstimator::note_no_queue(Instant time) {
  anchor_.reset();
  if (state_ != State::kYielding || time - queued_at_ > yield_for(short_buffer_).hold) state_ = State::kClear;
}

void RateEstimator::yield(bool short_buffer) {
  if (state_ != State::kYielding) MIXCAST_TRACE("uplink.yielded", {"short_buffer", short_buffer});
  short_buffer_ = short_buffer || (short_buffer_ && state_ == State::kYielding);
  state_ = State::kYielding;
  best_ = std::max(best_, rate_);
  lower_to(ceiling());
}

void RateEstimator::lower_to(Rate rate) {
  if (rate >= rate_) return;
  replace(std::max(rate, kLeast));
  grew_ = false;
}

}  // namespace mixcast
