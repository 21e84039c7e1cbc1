#include "protocol/mesh/uplink/queue_gauge.h"

namespace mixcast {
namespace {

constexpr int kJitterSamples = 16;   // As in RFC 3550.
constexpr double kLossWindow = 256;  // Datagrams.
// Beside TCP in a 20 ms buffer we lose 2 to 30%. An ordinary radio loses up to 2%.
constexpr double kLightLoss = 0.01;
constexpr double kHeavyLoss = 0.05;
// A neighbor that has an order with us has then missed an echo. A gap counts as an absence if it lost a run,
// and a third of all.
constexpr Duration kEchoGap = tuning::kStatusPeriod * 3 / 2;
constexpr int kRunOfLosses = 3;

void average_in(double& loss, double lost, double datagrams) {
  loss += (lost - loss * datagrams) / (datagrams + kLossWindow);
}

}  // namespace

std::optional<QueueGauge::Reading> QueueGauge::add(Instant now, const Feedback& feedback, int neighbors) {
  Sample sample = measure(now, feedback);
  if (sample.sent < round_from_) return std::nullopt;
  const auto known = std::ranges::find(round_, sample.from, &Sample::from);
  const bool repeated = known != round_.end();
  if (repeated) {
    sample.datagrams += known->datagrams;
    sample.lost += known->lost;
    round_.erase(known);
  }
  round_.push_back(sample);
  // When one speaks again, the rest are slow or gone, and three will do.
  if (std::ssize(round_) < std::min(neighbors, repeated ? 3 : kQuorum)) return std::nullopt;
  return close_round();
}

bool QueueGauge::overflowing() const { return loss_ > (seems_short_ ? kLightLoss : kHeavyLoss); }

void QueueGauge::skip_until(Instant time) {
  round_from_ = time;
  round_.clear();
}

QueueGauge::Sample QueueGauge::measure(Instant now, const Feedback& feedback) {
  paths_.resize(std::max<std::size_t>(paths_.size(), feedback.from.link + 1));
  Path& path = paths_[feedback.from.link];
  if (path.id != feedback.from) path = {.id = feedback.from};
  const Duration excess = path.base.excess(now, feedback.echo);
  if (const auto last = std::exchange(path.excess, excess)) {
    // A hiccup or a queue is one large step. Jitter is many.
    const Duration step = std::min<Duration>(abs(excess - *last), 3 * std::max(path.jitter, jitter_) + 10ms);
    path.samples = std::min(path.samples + 1, kJitterSamples);
    path.jitter += (step - path.jitter) / path.samples;
  }
  const int datagrams =
      static_cast<std::uint16_t>(feedback.counter - std::exchange(path.counter, feedback.counter));
  const int lost =
      static_cast<std::int8_t>(feedback.echo.lost - std::exchange(path.lost, feedback.echo.lost));
  if (now - std::exchange(path.echoed, now) > kEchoGap) path.returned = now;
  // It learns of those losses only from our next datagram, so they may come with its second echo.
  const bool was_away = lost >= std::max(kRunOfLosses, datagrams / 3) && now - path.returned <= kEchoGap;
  if (was_away || (feedback.full && lost > 0))
    return {feedback.from, feedback.sent, excess, path.jitter, path.loss};
  average_in(path.loss, std::clamp(lost, 0, datagrams), datagrams);
  return {feedback.from, feedback.sent, excess, path.jitter, path.loss, datagrams, std::min(lost, datagrams)};
}

QueueGauge::Reading QueueGauge::close_round() {
  // Of two, either may be the one with the trouble.
  const std::size_t rank = round_.size() > 2 ? 1 : 0;
  std::ranges::sort(round_, {}, &Sample::jitter);
  jitter_ += (round_[(round_.size() - 1) / 2].jitter - jitter_) / 4;
  std::ranges::stable_sort(round_, {}, &Sample::excess);
  const Reading reading{round_[rank].sent, round_[rank].excess, pool_loss(round_[rank].excess > kLongQueue)};
  skip_until(std::ranges::max(round_, {}, &Sample::sent).sent);
  return reading;
}

// The neighbor that usually loses most, unless it gets so much that the rest can tell nothing.
const QueueGauge::Sample* QueueGauge::outlier() const {
  int datagrams = 0;
  for (const Sample& sample : round_) datagrams += sample.datagrams;
  const Sample& worst = *std::ranges::max_element(round_, {}, &Sample::usual_loss);
  return round_.size() > 2 && 4 * worst.datagrams < 3 * datagrams ? &worst : nullptr;
}

double QueueGauge::pool_loss(bool explained) {
  const Sample* worst = outlier();
  double datagrams = 0;
  double lost = 0;
  for (const Sample& sample : round_) {
    if (&sample == worst) continue;
    datagrams += sample.datagrams;
    lost += std::max(sample.lost, 0);
  }
  seems_short_ = seems_short_ && !explained;
  if (!explained) average_in(loss_, lost, datagrams);
  return lost / std::max(datagrams, 1.0);
}

}  // namespace mixcast
