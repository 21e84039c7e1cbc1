#include "lab/sim/rota.h"

#include <algorithm>

namespace mixcast::lab {
namespace {

// Or a network without delay would never get anywhere.
constexpr Duration kShortestFlight = 250us;
// Windows are whole steps. More of them would waste less, but wait for the slowest thread more often.
constexpr int kStepsInCore = 2;

}  // namespace

Rota::Rota(const Network& network, const std::vector<Host>& hosts)
    : hosts_(hosts), core_(network.least_delay()), step_(std::max(core_, kShortestFlight) / kStepsInCore) {
  for (const Host& host : hosts) widest_margin_ = std::max(widest_margin_, margin_of(host));
}

Turns Rota::turns_of(HostId host) const {
  const Duration margin = margin_of(hosts_[host]);
  const std::int64_t steps = (least_flight() + 2 * margin) / step_;
  const Duration lag = widest_margin_ - margin;
  // Hosts take their turns in different rounds, so that all rounds are equally long.
  const Duration early_round = -kWarmUp - step_ * (host % steps);
  return {step_ * steps, early_round - lag, lag};
}

Duration Rota::least_flight() const { return kStepsInCore * step_; }

// Faults are picked ahead of the hosts that lag, so none may lag by much.
Duration Rota::margin_of(const Host& host) const {
  return core_ < kShortestFlight ? Duration{} : std::min(host.access, 2 * core_);
}

}  // namespace mixcast::lab
