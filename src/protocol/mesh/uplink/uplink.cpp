#include "protocol/mesh/uplink/uplink.h"

#include "base/node.h"

namespace mixcast {
namespace {

constexpr Rate kMost = Rate::kbps(200'000);
// No bid is higher for more, so beyond it padding buys nothing.
constexpr Rate kMostPadded = Rate::kbps(20'000);
constexpr Rate kPaceUnmeasured = Rate::kbps(1'000);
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
// A browser that believes in so many streams wins receivers, and their keyframes show it the rest.
constexpr double kStreamsPadded = 0.75;

// Between probes until they agree, while the line seems slower than it was,
constexpr Duration kFirstRest = 500ms;
constexpr Duration kRest = 1500ms;
// and after that: this long, and the time that the load takes at this rate. Padding waits so many times as
// long.
constexpr Duration kSettledRest = 12s;
constexpr Rate kProbeBudget = Rate::kbps(20);
constexpr int kPaddedRests = 4;

constexpr Duration kLongestPause = 1s;
constexpr Duration kBuffer = 200ms;

}  // namespace

Uplink::Uplink(std::optional<Rate> known, std::optional<Rate> cap)
    : cap_(known ? std::min(*known, cap.value_or(*known)) : cap.value_or(kMost)),
      server_(known ? std::make_unique<ServerRate>(cap_) : nullptr) {}

void Uplink::set_cap(std::optional<Rate> cap) { cap_ = cap.value_or(kMost); }

void Uplink::note_sent(Instant now, std::size_t bytes) {
  pacer_.note_sent(now, bytes, capacity() > Rate{} ? std::max(capacity(), Rate::kbps(200)) : kPaceUnmeasured);
  loop_.note_sent(bytes);
  if (server_) return server_->note_sent(now, bytes);
  if (ramp_) return ramp_->note_sent(now, bytes);
  history_.note_sent(now, bytes);
  if (!probe_ || probe_->all_sent()) return;
  probe_->note_sent(bytes);
  probe_pacer_.note_sent(now, bytes, probe_->pace());
  // A queue that we make on purpose says nothing about the line.
  gauge_.skip_until(pacer_.resume_at());
}

// Strangers can draw more than the line carries. It drops that, so we owe it no more than a bufferful.
void Uplink::note_overhead(Instant now, std::size_t bytes) {
  if (pacer_.resume_at() < now + kBuffer) note_sent(now, bytes);
}

void Uplink::yield(Instant now, std::size_t bytes) {
  if (pacer_.resume_at() >= now + kBuffer) return;
  note_sent(now, std::min<std::size_t>(bytes, capacity().bytes_in(kBuffer)));
  if (capacity().time_for(static_cast<std::int64_t>(bytes)) > pacer_.burst())
    paused_until_ = pacer_.resume_at();
}

void Uplink::note_held_back(Instant now, std::int64_t bytes) {
  if (!ramp_) ramp_ = std::make_unique<RateRamp>();
  ramp_->note_held_back(now, bytes);
}

void Uplink::handle_feedback(Instant now, const QueueGauge::Feedback& feedback, int neighbors, bool served) {
  if (server_) return server_->note_echo(now, feedback, served);
  const auto reading = gauge_.add(now, feedback, neighbors);
  if (!reading) return;
  if (ramp_) return ramp_->note_reading(now, *reading, gauge_.jitter());
  const auto drained = estimator_.note_reading(now, *reading, gauge_, history_);
  if (!drained) return;
  const Instant resume = std::clamp(*drained, now, now + kLongestPause);
  pacer_.note_drained_at(resume);
  gauge_.skip_until(resume);
  abandon_probe(now);
}

bool Uplink::probe_due(Instant now) const {
  if (ramp_) return ramp_->probe_due(now, std::min(cap_, std::max(stream_ * kStreamsPadded, worth_finding_)));
  if (server_ || probe_ || cap_ == Rate{} || estimator_.congested()) return false;
  if (!pacer_.may_send(now)) return false;
  return now - probed_ >= rest(pacer_.busy_for(now) > kShortestProbe);
}

void Uplink::start_probe(Instant now, std::span<const NeighborId> witnesses, const ProbePaths& paths) {
  if (ramp_) return ramp_->start_probe(now);
  std::int64_t load = probe_load(unmeasured() ? paths.jitter : probe_error_);
  Rate pace = probe_pace();
  if (stream_ > Rate{}) {
    load = std::clamp(paths.sinks * stream_.bytes_in(kLoadOfSink), kLeastLoad, load);
    if (!estimator_.confirmed())
      pace = std::min(pace, std::max(stream_ * kStreamsAtFirst, capacity() * kGainIfShort));
  }
  probe_.emplace(++probes_, witnesses, load, pace);
  probe_pacer_ = pacer_;
  probe_pacer_.note_drained_at(gauge_.seems_short() ? now + pacer_.burst() / 2 : now);
}

std::optional<Probe::Ping> Uplink::poll_ping(Instant now) {
  return probe_ ? probe_->poll_ping(now) : std::nullopt;
}

void Uplink::handle_report(Instant now, NeighborId from, const wire::ProbeReport& report) {
  if (probe_) probe_->handle_report(now, from, report);
  tick(now);
}

void Uplink::tick(Instant now) {
  const Duration behind = std::exchange(behind_, 0ms);
  // A loop that is ahead of its pacer lacks no CPU. It may have stalled, but would lose as much at any rate.
  const bool waits_for_line = now < paused_until_ || pacer_.busy_for(now) > 0ms;
  if (server_) loop_.tick(now, waits_for_line ? 0ms : behind, line());
  if (const auto pause = server_ ? server_->tick(now) : std::nullopt) {
    paused_until_ = now + *pause;
    pacer_.note_drained_at(paused_until_);
  }
  if (probe_ && probe_->over(now)) end_probe(now);
}

Rate Uplink::probe_pace() const {
  if (unmeasured()) return gauge_.seems_short() ? kPaceUnmeasured : kMost;
  return capacity() * (gauge_.seems_short() ? kGainIfShort : estimator_.growing() ? kGrowingGain : kGain);
}

std::int64_t Uplink::probe_load(Duration error) const {
  const Duration length = std::clamp(kProbeErrors * error, kShortestProbe, kLongestProbe);
  return std::clamp((unmeasured() ? expected() : capacity()).bytes_in(length), kLeastLoad, kMostLoad);
}

Rate Uplink::expected() const { return std::max({capacity(), stream_ * 0.5, kModest}); }

Duration Uplink::rest(bool riding) const {
  // Neighbors that never answer must not keep us padding.
  if (failures_ > 2) return kRest * std::min(failures_ - 2, 30);
  if (capacity() < std::min(cap_, riding ? kMost : kMostPadded)) {
    if (estimator_.provisional()) return 0ms;
    if (!estimator_.confirmed()) return kFirstRest;
    if (estimator_.diminished()) return 2 * kRest;
  }
  return (kSettledRest + kProbeBudget.time_for(probe_load(probe_error_))) * (riding ? 1 : kPaddedRests);
}

void Uplink::abandon_probe(Instant now) {
  if (ramp_) ramp_->end_probe();
  probe_.reset();
  probed_ = now;
}

void Uplink::end_probe(Instant now) {
  const auto result = probe_->result(gauge_.loss());
  if (probe_->overflowed()) gauge_.note_overflow();
  abandon_probe(now);
  const bool usable = result && (2 * result->lost_bytes <= result->bytes || unmeasured());
  failures_ = usable ? 0 : failures_ + 1;
  if (!usable) return;
  probe_error_ = probe_error_ == 0ms ? result->error : (probe_error_ + result->error) / 2;
  estimator_.note_probe(*result, expected());
}

}  // namespace mixcast
