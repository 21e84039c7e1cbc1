#include "protocol/mesh/ladder/shares.h"

#include <cmath>

namespace mixcast {
namespace {

struct Use {
  double uplink = 0;  // As a part of what may be booked.
  int hosts = 0;
};

Use use_of(Swarm& swarm) {
  const Supplier& supplier = swarm.exchange().supplier();
  const double bookable = swarm.exchange().uplink().capacity().to_kbps() * tuning::kBookable;
  const Store& store = swarm.store();
  const double lane = lane_rate(store.stream_rate(), store.interval()).to_kbps() * store.headroom().factor();
  const auto served = [&](const Neighbor* each) { return supplier.lanes_of(*each) != 0; };
  return {supplier.booked() * lane / std::max(bookable, 1.0),
          static_cast<int>(std::ranges::count_if(swarm.neighbors().all(), served))};
}

}  // namespace

void share_uplink(std::span<const Stake> stakes, int receivers) {
  wire::Few<Use, kMaxRungs> uses;
  Use all;
  for (const Stake& stake : stakes) {
    uses.push_back(stakes.size() > 1 ? use_of(*stake.swarm) : Use{});
    all = {all.uplink + uses.back().uplink, all.hosts + uses.back().hosts};
  }
  for (std::size_t i = 0; i < stakes.size(); ++i) {
    const auto& [swarm, claim, grows] = stakes[i];
    const int hosts =
        std::max(receivers - (all.hosts - uses[i].hosts), static_cast<int>(std::lround(receivers * claim)));
    swarm->exchange().set_share(std::max(1 - (all.uplink - uses[i].uplink), claim));
    if (grows)
      swarm->limit_receivers(hosts, hosts + tuning::kUrgentReceivers - tuning::kReceivers);
    else
      swarm->limit_receivers(0, std::min(hosts + 1, uses[i].hosts));
  }
}

}  // namespace mixcast
