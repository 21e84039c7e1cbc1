#pragma once

#include "protocol/mesh/supply/policy.h"

namespace mixcast {

// How a viewer gives out its places: all lanes in one auction, in which its home lane is preferred.
class ViewerPolicy final : public Policy {
 public:
  // A relay has upload enough to be at home in every lane, and no limit on its neighbors.
  explicit ViewerPolicy(bool relay) : Policy({}), relay_(relay) {}

  void set_home(wire::Lane lane) { home_ = lane; }
  // A standby keeps its uplink free and offers nothing. So an urgent order means that its root has failed.
  void set_standing_by(bool standing_by) { standing_by_ = standing_by; }
  // For a viewer whose rungs share its seats. Those beyond `granted` are asked to move, and those beyond
  // `crowded` are evicted.
  void limit_receivers(int granted, int crowded) { receivers_ = granted, urgent_receivers_ = crowded; }
  // Evicts all receivers, and takes no new ones.
  void retire() { retired_ = true; }

  [[nodiscard]] bool is_relay() const { return relay_; }
  [[nodiscard]] bool at_home_in(wire::Lane lane) const { return relay_ || lane == home_; }
  [[nodiscard]] bool standing_by() const { return standing_by_; }
  [[nodiscard]] bool retired() const { return retired_; }

  [[nodiscard]] Rooms rooms(Instant now, int auction, const Capacity& capacity) const override;
  [[nodiscard]] Handicap handicap(const Neighbor& bidder, const Credit& credit, wire::Lane lane,
                                  const Feed& feed) const override;
  [[nodiscard]] Ruling rule_on(Instant now, const Neighbor& bidder, const wire::StandingOrder& order,
                               const Auction& auction) override;
  [[nodiscard]] bool offers_places() const override { return !standing_by_ && !retired_ && receivers_ > 0; }

 private:
  bool relay_;
  bool standing_by_ = false;
  bool retired_ = false;
  int receivers_ = tuning::kReceivers;
  int urgent_receivers_ = tuning::kUrgentReceivers;
  wire::Lane home_ = 0;
  Instant called_ = kLongAgo;  // When an order last came while we stood by.
};

}  // namespace mixcast
