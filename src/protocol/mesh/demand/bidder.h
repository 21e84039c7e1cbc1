#pragma once

#include "protocol/mesh/demand/situation.h"
#include "protocol/mesh/supply/exchange.h"
#include "protocol/mesh/supply/viewer_policy.h"

namespace mixcast {

// What each lane is worth to a viewer.
//
// A viewer makes one lane its *home*. There it bids its whole uplink, so it rises toward the origin, and that
// is the lane that others come to it for. In the other lanes it is mostly a leaf. So a tree's inner nodes
// have a large fan-out, and the tree is shallow.
class Bidder {
 public:
  Bidder(const Exchange& exchange, ViewerPolicy& policy, Random& random);

  void tick(const Situation& situation);

  [[nodiscard]] wire::Lane home() const { return home_; }
  [[nodiscard]] wire::Bid bid(wire::Lane lane) const { return bids_[lane]; }
  [[nodiscard]] int receivers(wire::Lane lane) const { return receivers_[lane]; }

 private:
  void choose_home(const Situation& situation);
  void set_bids(const Situation& situation);

  const Exchange& exchange_;
  ViewerPolicy& policy_;
  std::array<wire::Bid, wire::kLanes> bids_{};
  std::array<int, wire::kLanes> receivers_{};
  wire::Lane home_;
  bool has_played_ = false;
};

}  // namespace mixcast
