#pragma once

#include "protocol/mesh/segments/store.h"
#include "protocol/mesh/supply/policy.h"
#include "protocol/mesh/uplink/control_load.h"

namespace mixcast {

// Makes this host's offers, and decides whose standing orders are served.
class Supplier {
 public:
  Supplier(Neighborhood& neighbors, const Store& store, const Credits& credits, Policy& policy);

  void set_feed(wire::Lane lane, const Feed& feed);
  // `control` is the part of the capacity that is not there for coded packets.
  void tick(Instant now, Rate capacity, Rate control);
  // Returns those that it has newly admitted.
  [[nodiscard]] wire::Orders handle_orders(Instant now, const Neighbor& from, const wire::Orders& orders);
  // Adds the offer and the grants.
  void describe(Instant now, const Neighbor& to, wire::Status& status);

  // The one that gives out this lane, and perhaps others.
  [[nodiscard]] const Auction& auction(wire::Lane lane) const { return auctions_[lane % auctions_.size()]; }
  [[nodiscard]] wire::LaneSet lanes_of(const Neighbor& receiver) const;
  [[nodiscard]] int receivers(wire::Lane lane) const;
  [[nodiscard]] bool wanted_sealed(wire::Lane lane) const;
  [[nodiscard]] Rate capacity() const { return capacity_; }
  // How many lanes the whole uplink could carry, with the fraction, and how many it may be booked for.
  [[nodiscard]] double lanes() const { return lanes_beside(control_); }
  [[nodiscard]] double bookable_lanes() const {
    return lanes() * policy_.terms.bookable / store_.headroom().factor();
  }
  [[nodiscard]] int free_places() const;
  [[nodiscard]] bool is_feeder(NeighborId receiver) const {
    const Neighbor* found = neighbors_.find(receiver);
    return found != nullptr && credits_[*found].feeder;
  }
  [[nodiscard]] int booked() const;
  // Whether the neighbor has no picture and can get no whole stream here, while others get all of theirs
  // here. Its repairs would take theirs, and buy it half a stream.
  [[nodiscard]] bool shuts_out(const Neighbor& neighbor) const;

 private:
  [[nodiscard]] double lanes_beside(Rate control) const;
  [[nodiscard]] Auction& auction_for(wire::Lane lane) { return auctions_[lane % auctions_.size()]; }
  [[nodiscard]] Handicap handicap(const Neighbor& bidder, wire::Lane lane) const {
    return policy_.handicap(bidder, credits_[bidder], lane, feeds_[lane]);
  }
  // How many lanes fit under the limit of its link's guard. It is served the others too, until it has moved
  // them.
  [[nodiscard]] int lanes_on_path(const Neighbor& neighbor) const;
  [[nodiscard]] bool can_supply(const Neighbor& neighbor, wire::Lane lane) const;
  [[nodiscard]] wire::Offer offer(Instant now, const Neighbor& to) const;

  void spread_news(Instant now);
  [[nodiscard]] bool tops_slow_movers() const;
  void set_room(Instant now);
  [[nodiscard]] bool wins_place(Instant now, const Neighbor& from, const wire::StandingOrder& order);
  void admit(Instant now, const Neighbor& from, const wire::StandingOrder& order);
  void refuse(const Neighbor& from, const wire::StandingOrder& order);

  Neighborhood& neighbors_;
  const Store& store_;
  const Credits& credits_;
  Policy& policy_;
  std::vector<Auction> auctions_;
  std::array<Feed, wire::kLanes> feeds_;
  // The serials of refused orders, until they are sent.
  PerNeighbor<std::array<std::optional<std::uint8_t>, wire::kLanes>> refusals_;
  Rate capacity_;
  Rate control_;
  Rate lasting_control_ = ControlLoad::kCalm;
  Instant ticked_ = kLongAgo;
  Instant next_news_ = kLongAgo;
  bool sealing_ = false;
  bool sole_supplier_ = false;  // Of some receiver.
  bool news_ = false;           // A lane has come on offer, and the neighbors should hear it at once.
};

}  // namespace mixcast
