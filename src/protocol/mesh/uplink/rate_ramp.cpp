#include "protocol/mesh/uplink/rate_ramp.h"

#include "base/trace.h"

namespace mixcast {
namespace {

constexpr Rate kLeast = Rate::kbps(300);
// A browser's own threads make shorter queues.
constexpr Duration kQueue = 25ms;
constexpr Duration kLongQueue = 80ms;
// The spans that are tried. The margin is for SendHistory's steps, and for the pacer's own burst.
constexpr Duration kShortestSpan = 64ms;
constexpr Duration kLongestSpan = 2s;
constexpr Duration kMargin = 12ms;

// Of what is proven: less is no burst, and a queue that it meets is not of our making.
constexpr double kBurst = 0.6;
// Of the rate. A line is not judged before that much has been tried, unless our own sending keeps a long
// queue.
constexpr double kLeastProof = 0.3;
constexpr double kFadePerSecond = 0.01;
constexpr double kShrink = 0.9;  // For each reading.
constexpr double kKeptUp = 0.9;  // A line that delivers less of what we send is overloaded.
constexpr double kHeadroom = 0.97;
// Beyond what is proven. After a queue it begins at nothing, and is whole again after this time.
constexpr double kGain = 0.35;
constexpr Duration kCaution = 20s;
// A probe lasts for a whole round of echoes, and the next waits until they are back.
constexpr Duration kProbe = 400ms;
constexpr Duration kProbeRest = 1s;

}  // namespace

void RateRamp::note_sent(Instant now, std::size_t bytes) {
  handed_.note_sent(now, bytes);
  padding_ -= static_cast<std::int64_t>(bytes);
  waiting_ += static_cast<std::int64_t>(bytes);
}

void RateRamp::note_held_back(Instant now, std::int64_t bytes) {
  if (bytes < waiting_) left_.note_sent(now, std::exchange(waiting_, bytes) - bytes);
}

void RateRamp::note_reading(Instant now, const QueueGauge::Reading& reading, Duration jitter) {
  const Duration elapsed = std::min<Duration>(now - std::exchange(read_, now), 1s);
  const bool queued = reading.queue >= kQueue + std::min(jitter, kQueue);
  follow_overload(now, reading, queued);
  const Rate bound = lower_bound(reading);
  const bool drains = reading.queue < last_queue_ - elapsed / 2;  // As after a hiccup.
  const Duration standing = std::min(reading.queue, std::exchange(last_queue_, reading.queue));
  proven_ = std::max(proven_ * (1 - to_seconds(elapsed) * kFadePerSecond), bound);
  const bool busy = was_busy(reading);
  if (busy) tested_ = std::max(tested_, reading.sent);
  const bool burst = bound > std::min(proven_, rate_) * kBurst;
  // Just after the line has shrunk, the spans are too short to bound it beneath such a queue.
  const bool wears = standing > kLongQueue && !drains && reading.sent - shrunk_ > kLongestSpan;
  if (burst && wears) proven_ = std::max(bound, proven_ * kShrink);
  const bool judged = proven_ > rate_ * kLeastProof || (busy && standing > kLongQueue);
  if (!queued) {
    const double caution = std::min(to_seconds(now - limited_) / to_seconds(kCaution), 1.0);
    rate_ = std::max(rate_, std::min(bound * (1 + kGain * caution * caution), kMost));
  } else if (burst && judged && (standing >= kQueue || busy)) {
    keep_to_proven(now, reading);
  }
}

// One sample may be a hiccup that began behind a keyframe, so it takes two in a row.
void RateRamp::follow_overload(Instant now, const QueueGauge::Reading& reading, bool queued) {
  if (!queued || !anchor_) {
    anchor_ = queued ? std::optional{reading} : std::nullopt;
    delivered_.reset();
    return;
  }
  if (reading.sent - anchor_->sent < kShortestSpan) return;
  const auto sample = delivery_rate(*std::exchange(anchor_, reading), reading);
  const auto before = std::exchange(delivered_, sample);
  if (!sample || !before || std::max(*sample, *before) >= proven_ * kHeadroom) return;
  proven_ = std::max(*sample, *before);
  shrunk_ = reading.sent;
  keep_to_proven(now, reading);
}

// None if the queue is draining, or if all that we had to send got through it: then it is another's.
std::optional<Rate> RateRamp::delivery_rate(const QueueGauge::Reading& first,
                                            const QueueGauge::Reading& last) const {
  const Duration span = last.sent - first.sent;
  const Duration growth = last.queue - first.queue;
  if (growth < -span / 2) return std::nullopt;
  const Rate sent = Rate::of(handed_.between(first.sent, last.sent), span);
  const double kept_up = (1 - last.loss) * to_ms(span) / to_ms(span + growth);
  const bool waits = waiting_ > rate_.bytes_in(kMargin);
  const bool overruns = sent > rate_ * kLeastProof && kept_up < kKeptUp;
  return waits || overruns ? std::optional{sent * kept_up} : std::nullopt;
}

void RateRamp::keep_to_proven(Instant now, [[maybe_unused]] const QueueGauge::Reading& reading) {
  const Rate before = std::exchange(rate_, std::clamp(proven_ * kHeadroom, kLeast, kMost));
  limited_ = now;
  if (rate_ < before * 0.95) MIXCAST_TRACE("uplink.cut", {"rate_kbps", rate_}, {"queue_ms", reading.queue});
}

bool RateRamp::probe_due(Instant now, Rate enough) const {
  const bool idle = Rate::of(handed_.since(now - kProbe), kProbe) < rate_ * kBurst;
  return idle && rate_ < std::min(enough, kMost) && now - tested_ > kProbeRest &&
         now - limited_ > kCaution * 3 / 4;
}

void RateRamp::start_probe(Instant now) {
  // After one that raised nothing it rests, or closed windows would keep it padding.
  if (std::exchange(probed_at_, rate_) >= rate_) {
    probed_at_ = {};
    tested_ = now + kCaution / 2;
    return;
  }
  tested_ = now;
  // As in TCP's slow start, and only here, where the new rate is tested at once.
  if (limited_ == kLongAgo) rate_ = std::clamp(proven_ * 2, rate_, kMost);
  padding_ = rate_.bytes_in(kProbe);
}

bool RateRamp::was_busy(const QueueGauge::Reading& reading) const {
  return Rate::of(handed_.between(reading.sent - kShortestSpan, reading.sent), kShortestSpan) >
         rate_ * kBurst;
}

Rate RateRamp::lower_bound(const QueueGauge::Reading& reading) const {
  Rate bound;
  for (Duration span = kShortestSpan; span < std::min(kLongestSpan, reading.sent - shrunk_);
       span = span * 3 / 2) {
    const Instant from = reading.sent - span;
    const std::int64_t bytes =
        std::min(handed_.between(from, reading.sent), left_.between(from, reading.sent));
    bound = std::max(bound, Rate::of(bytes, span + reading.queue + kMargin));
  }
  return bound * (1 - reading.loss);
}

}  // namespace mixcast
