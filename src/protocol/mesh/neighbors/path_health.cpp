#include "protocol/mesh/neighbors/path_health.h"

namespace mixcast {
namespace {

// Long enough to see an empty queue, short enough that drifting clocks do not look like a full one.
constexpr Duration kBaseWindow = 30s;
// Timeouts follow the round trip, and the neighbor can stretch it at will.
constexpr Duration kLongestRoundTrip = 800ms;
// A penalty lasts this many times its own length.
constexpr int kPenaltyMemory = 50;

int above(wire::Stamp a, wire::Stamp b) { return static_cast<std::int16_t>(a - b); }

}  // namespace

Duration BaseDelay::excess(Instant now, const wire::Echo& echo) {
  const auto delay = static_cast<wire::Stamp>(echo.received - echo.sent);
  if (now >= renew_at_) {
    older_ = renew_at_ == kLongAgo ? delay : newer_;
    newer_ = delay;
    renew_at_ = now + kBaseWindow;
  }
  if (above(newer_, delay) > 0) newer_ = delay;
  return std::max({above(delay, newer_), above(delay, older_), 0}) * wire::kStampStep;
}

// A handshake that spans a fault takes seconds.
PathHealth::PathHealth(Instant now, Duration round_trip, Duration jitter)
    : heard_(now), round_trip_(std::min(round_trip, kLongestRoundTrip / 2)), liveness_(now, jitter) {}

ReceiveClock::Arrival PathHealth::note_datagram(Instant arrived, std::uint64_t counter, wire::Stamp stamp) {
  losses_.note_arrival(arrived, counter);
  echo_ = {stamp, wire::stamp_of(arrived), static_cast<std::uint8_t>(losses_.missing())};
  heard_ = std::max(heard_, arrived);
  const Duration queued = base_delay_.excess(arrived, *echo_);
  const Duration spike = liveness_.spike(queued);
  liveness_.note_arrival(arrived, queued);
  return {.at = arrived, .queued = queued, .spike = spike, .calibrated = calibrated_};
}

// It falls fast and rises slowly, so that a passing queue does not count as distance.
void PathHealth::note_echo(Instant arrived, const wire::Echo& echo) {
  const Duration held = wire::between(echo.received, echo_->sent);
  const Duration sample =
      std::clamp<Duration>(wire::between(echo.sent, wire::stamp_of(arrived)) - held, 0ms, kLongestRoundTrip);
  const Duration change = sample - round_trip_;
  round_trip_ += round_trip_ == 0ms || change < -50ms ? change
                 : change < 0ms                       ? change / 2
                                                      : std::min<Duration>(change / 8, 30ms);
  least_round_trip_ = least_round_trip();
}

void PathHealth::note_delivery() {
  if (!std::exchange(delivered_, true)) penalty_ = 0ms;
}

void PathHealth::tick() { penalty_ -= std::min(penalty_, tuning::kTick / kPenaltyMemory); }

}  // namespace mixcast
