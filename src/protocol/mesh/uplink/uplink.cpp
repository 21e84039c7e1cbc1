#include "protocol/mesh/uplink/uplink.h"

#include "protocol/mesh/uplink/probing_estimator.h"
#include "protocol/mesh/uplink/ramping_estimator.h"
#include "protocol/mesh/uplink/told_estimator.h"

namespace mixcast {
namespace {

constexpr Duration kBuffer = 200ms;
constexpr Rate kLeastPace = Rate::kbps(200);

std::unique_ptr<Estimator> estimator_for(UplinkState& state, bool told, const Transport& transport) {
  if (told) return std::make_unique<ToldEstimator>(state);
  if (transport.windowed) return std::make_unique<RampingEstimator>(state);
  return std::make_unique<ProbingEstimator>(state);
}

}  // namespace

Uplink::Uplink(std::optional<Rate> known, std::optional<Rate> cap, const Transport& transport)
    : state_{.cap = known ? std::min(*known, cap.value_or(*known)) : cap.value_or(UplinkState::kMost)},
      estimator_(estimator_for(state_, known.has_value(), transport)) {}

void Uplink::note_sent(Instant now, std::size_t bytes) {
  const Rate rate = capacity();
  state_.pacer.note_sent(now, bytes,
                         rate > Rate{} ? std::max(rate, kLeastPace) : UplinkState::kPaceUnmeasured);
  estimator_->note_sent(now, bytes);
}

// Strangers can draw more than the line carries. It drops that, so we owe it no more than a bufferful.
void Uplink::note_overhead(Instant now, std::size_t bytes) {
  if (state_.pacer.resume_at() < now + kBuffer) note_sent(now, bytes);
}

void Uplink::yield(Instant now, std::size_t bytes) {
  if (state_.pacer.resume_at() >= now + kBuffer) return;
  note_sent(now, std::min<std::size_t>(bytes, capacity().bytes_in(kBuffer)));
  if (capacity().time_for(static_cast<std::int64_t>(bytes)) > state_.pacer.burst())
    state_.paused_until = state_.pacer.resume_at();
}

void Uplink::tick(Instant now) {
  estimator_->tick(now);
  state_.behind = 0ms;
}

}  // namespace mixcast
