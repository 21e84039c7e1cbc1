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

// A supplier that is also a receiver takes no seat of its own.
int seats_for_receivers(std::span<const Stake> stakes) {
  const auto only_supplies = [&](const Neighbor* supplier) {
    return supplier->supplies() && std::ranges::none_of(stakes, [&](const Stake& stake) {
             const Neighbor* same = stake.swarm->neighbors().find(supplier->id);
             return same != nullptr && same->served_lanes != 0;
           });
  };
  int seats = tuning::kReceivers + wire::kLanes;
  for (const Stake& stake : stakes) {
    const auto suppliers = std::ranges::count_if(stake.swarm->neighbors().all(), only_supplies);
    seats -= std::max(static_cast<int>(suppliers), stake.least_suppliers);
  }
  return std::max(seats, 1);
}

}  // namespace

void share_uplink(std::span<const Stake> stakes, double usable) {
  const int receivers = seats_for_receivers(stakes);
  wire::Few<Use, kMaxRungs> uses;
  Use all;
  for (const Stake& stake : stakes) {
    uses.push_back(use_of(*stake.swarm));
    all = {all.uplink + uses.back().uplink, all.hosts + uses.back().hosts};
  }
  for (std::size_t i = 0; i < stakes.size(); ++i) {
    const auto& [swarm, claim, grows, least_suppliers] = stakes[i];
    const int hosts =
        std::max(receivers - (all.hosts - uses[i].hosts), static_cast<int>(std::lround(receivers * claim)));
    swarm->exchange().set_share(std::max(usable - (all.uplink - uses[i].uplink), usable * claim));
    if (grows)
      swarm->limit_receivers(hosts,
                             std::max(hosts + tuning::kUrgentReceivers - tuning::kReceivers, uses[i].hosts));
    else
      swarm->limit_receivers(0, std::min(hosts + 1, uses[i].hosts));
  }
}

}  // namespace mixcast
