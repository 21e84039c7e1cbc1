#include "protocol/mesh/neighbors/roll_call.h"

#include "base/trace.h"

namespace mixcast {

void RollCall::tick(Instant now, Instant clock, const Neighbors& neighbors) {
  if (now - called_ < tuning::kIdleStatusPeriod) return;
  int suppliers = 0;
  int silent = 0;
  bool is_news = false;
  for (const Neighbor* each : neighbors) {
    if (!each->supplies()) continue;
    ++suppliers;
    const Duration window = each->windowed ? each->path.round_trip() : 0ms;
    if (!each->path.liveness().suspect(clock - window, Cadence::kKeepalive)) continue;
    ++silent;
    is_news = is_news || !is_absent(*each);
  }
  if (!is_news || silent < 2 || 2 * silent <= suppliers) return;
  MIXCAST_TRACE("neighbor.roll_call", {"silent", silent}, {"suppliers", suppliers});
  called_ = now;
  to_ping_.clear();
  for (const Neighbor* each : neighbors) to_ping_.push_back(each->id);
}

std::optional<NeighborId> RollCall::poll() {
  if (to_ping_.empty()) return std::nullopt;
  const NeighborId next = to_ping_.back();
  to_ping_.pop_back();
  return next;
}

}  // namespace mixcast
