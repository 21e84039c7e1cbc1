#include "protocol/mesh/uplink/probing_estimator.h"

#include "base/node.h"

namespace mixcast {
namespace {

// No bid is higher for more, so beyond it padding buys nothing.
constexpr Rate kMostPadded = Rate::kbps(20'000);
// The first probe is sized for this, or for half the stream.
constexpr Rate kModest = Rate::kbps(1'250);

// A probe keeps the line busy for so many standard errors, within these bounds.
constexpr int kProbeErrors = 20;
constexpr Duration kShortestProbe = 40ms;
constexpr Duration kLongestProbe = 200ms;
constexpr std::int64_t kLeastLoad = 4 * kMaxDatagram;
constexpr std::int64_t kMostLoad = 200 * kMaxDatagram;
// So much of the stream for each neighbor that takes the load. More would stall a narrow downlink, and with
// it all whom that neighbor supplies.
constexpr Duration kLoadOfSink = 120ms;
// How much faster than the estimate it is sent. If the estimate is right, a third of the load queues.
constexpr double kGain = 1.5;
constexpr double kGrowingGain = 3;
constexpr double kGainIfShort = 1.4;
// Beyond so many streams, an estimate in doubt grows only by that least gain. A faster load overflows
// buffers.
constexpr double kStreamsAtFirst = 3;
// Between probes until they agree, while the line seems slower than it was,
constexpr Duration kFirstRest = 500ms;
constexpr Duration kRest = 1500ms;
// and after that: this long, and the time that the load takes at this rate. Padding waits so many times as
// long.
constexpr Duration kSettledRest = 12s;
constexpr Rate kProbeBudget = Rate::kbps(20);
constexpr int kPaddedRests = 4;

constexpr Duration kLongestPause = 1s;

}  // namespace

void ProbingEstimator::note_sent(Instant now, std::size_t bytes) {
  history_.note_sent(now, bytes);
  if (!probe_ || probe_->all_sent()) return;
  probe_->note_sent(bytes);
  probe_pacer_.note_sent(now, bytes, probe_->pace());
  // A queue that we make on purpose says nothing about the line.
  gauge_.skip_until(state_.pacer.resume_at());
}

void ProbingEstimator::handle_feedback(Instant now, const QueueGauge::Feedback& feedback, int neighbors,
                                       bool /*served*/) {
  const auto reading = gauge_.add(now, feedback, neighbors);
  if (!reading) return;
  const auto drained = estimator_.note_reading(now, *reading, gauge_, history_);
  if (!drained) return;
  const Instant resume = std::clamp(*drained, now, now + kLongestPause);
  state_.pacer.note_drained_at(resume);
  gauge_.skip_until(resume);
  abandon_probe(now);
}

bool ProbingEstimator::probe_due(Instant now) const {
  if (probe_ || state_.cap == Rate{} || estimator_.congested()) return false;
  if (!state_.pacer.may_send(now)) return false;
  return now - probed_ >= rest(state_.pacer.busy_for(now) > kShortestProbe);
}

void ProbingEstimator::start_probe(Instant now, std::span<const NeighborId> witnesses,
                                   const ProbePaths& paths) {
  std::int64_t load = probe_load(unmeasured() ? paths.jitter : probe_error_);
  Rate pace = probe_pace();
  if (state_.stream > Rate{}) {
    load = std::clamp(paths.sinks * state_.stream.bytes_in(kLoadOfSink), kLeastLoad, load);
    if (!estimator_.confirmed())
      pace = std::min(pace, std::max(state_.stream * kStreamsAtFirst, line() * kGainIfShort));
  }
  probe_.emplace(++probes_, witnesses, load, pace);
  probe_pacer_ = state_.pacer;
  probe_pacer_.note_drained_at(gauge_.seems_short() ? now + state_.pacer.burst() / 2 : now);
}

std::optional<Probe::Ping> ProbingEstimator::poll_ping(Instant now) {
  return probe_ ? probe_->poll_ping(now) : std::nullopt;
}

void ProbingEstimator::note_ping_sent(std::uint16_t link_counter) {
  if (probe_) probe_->note_ping_sent(link_counter);
}

void ProbingEstimator::handle_report(Instant now, NeighborId from, const wire::ProbeReport& report) {
  if (probe_) probe_->handle_report(now, from, report);
  tick(now);
}

void ProbingEstimator::tick(Instant now) {
  if (probe_ && probe_->over(now)) end_probe(now, *probe_);
}

Rate ProbingEstimator::probe_pace() const {
  if (unmeasured()) return gauge_.seems_short() ? UplinkState::kPaceUnmeasured : UplinkState::kMost;
  return line() * (gauge_.seems_short() ? kGainIfShort : estimator_.growing() ? kGrowingGain : kGain);
}

std::int64_t ProbingEstimator::probe_load(Duration error) const {
  const Duration length = std::clamp(kProbeErrors * error, kShortestProbe, kLongestProbe);
  return std::clamp((unmeasured() ? expected() : line()).bytes_in(length), kLeastLoad, kMostLoad);
}

Rate ProbingEstimator::expected() const { return std::max({line(), state_.stream * 0.5, kModest}); }

Duration ProbingEstimator::rest(bool riding) const {
  // Neighbors that never answer must not keep us padding.
  if (failures_ > 2) return kRest * std::min(failures_ - 2, 30);
  if (line() < std::min(state_.cap, riding ? UplinkState::kMost : kMostPadded)) {
    if (estimator_.provisional()) return 0ms;
    if (!estimator_.confirmed()) return kFirstRest;
    if (estimator_.diminished()) return 2 * kRest;
  }
  return (kSettledRest + kProbeBudget.time_for(probe_load(probe_error_))) * (riding ? 1 : kPaddedRests);
}

void ProbingEstimator::abandon_probe(Instant now) {
  probe_.reset();
  probed_ = now;
}

void ProbingEstimator::end_probe(Instant now, const Probe& probe) {
  const auto result = probe.result(gauge_.loss());
  if (probe.overflowed()) gauge_.note_overflow();
  abandon_probe(now);
  const bool usable = result && (2 * result->lost_bytes <= result->bytes || unmeasured());
  failures_ = usable ? 0 : failures_ + 1;
  if (!usable) return;
  probe_error_ = probe_error_ == 0ms ? result->error : (probe_error_ + result->error) / 2;
  estimator_.note_probe(*result, expected());
}

}  // namespace mixcast
