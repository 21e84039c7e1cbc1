#include "protocol/mesh/ladder/carrier.h"

#include "protocol/mesh/tuning.h"

namespace mixcast {
namespace {

// Each supplier takes a receiver's seat, so a whole rung comes from few. One more is allowed for each period
// in which they have not brought all lanes.
constexpr int kSuppliers = 2;
constexpr Duration kSupplierPatience = 400ms;

}  // namespace

void Carrier::set_load(Instant now, Load load) {
  if (!spent(now) && std::exchange(load_, load) != load) since_ = now;
}

bool Carrier::advance(Instant now) {
  if (!swarm_->lanes().any_urgent(now) || swarm_->live_edge() == 0) supplied_ = now;
  if (load_ != Load::kDraining) return true;
  if (spent(now)) swarm_->retire();
  return swarm_->exchange().supplier().booked() > 0 && now - since_ < kDrain + tuning::kEvictionGrace;
}

void Carrier::limit(Instant now, Situation& situation) const {
  situation.broken_lane = SeatUse::kLane;
  if (load_ == Load::kWhole) {
    situation.most_suppliers = static_cast<int>(
        std::min<std::int64_t>(kSuppliers + (now - supplied_) / kSupplierPatience, wire::kLanes));
    return;
  }
  situation.first_wanted = wire::kNoEnd;
  situation.lanes = swarm_->relayed_lanes();
  if (load_ == Load::kDraining) return;
  situation.lanes |= wire::only(swarm_->lanes().home());
  situation.only_relays = true;
}

double Carrier::claim(Instant now) const {
  if (load_ == Load::kDraining) return std::clamp(2 - 2 * to_ms(now - since_) / to_ms(kDrain), 0.0, 1.0);
  if (load_ == Load::kLanes) return kLaneCarriedShare;
  return swarm_->neighbors().in_shard() ? kShardCarriedShare : kCarriedShare;
}

}  // namespace mixcast
