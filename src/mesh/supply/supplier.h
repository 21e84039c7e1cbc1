#pragma once

#include "mesh/supply/auction.h"

#include "mesh/segments/store.h"

namespace mixcast {

// How a lane reaches this host.
struct Feed {
  std::optional<Duration> age;  // Of its packets on arrival. None if it has no supplier.
  wire::Path path;              // Ends with this host.
};

enum class HostKind { kViewer, kRelay, kOrigin };

// The sending half of a host: it makes offers, and decides whose standing orders are served.
class Supplier {
 public:
  // The origin holds an auction for each lane, so that no lane is crowded out of the mesh.
  Supplier(Neighborhood& neighbors, const Store& store, HostKind kind);

  void set_feed(wire::Lane lane, const Feed& feed);
  // A relay has upload enough to be at home in every lane.
  [[nodiscard]] bool at_home_in(wire::Lane lane) const { return is_origin_ || is_relay_ || lane == home_; }
  [[nodiscard]] bool is_origin() const { return is_origin_; }
  [[nodiscard]] bool is_relay() const { return is_relay_; }
  void set_home(wire::Lane lane) { home_ = lane; }

  // Until the origin has measured the stream, it books its uplink by this, so that viewers can be in place.
  // It is not offered to them, or they would repeat it. Zero stands for a usual stream.
  void expect_rate(Rate rate) { expected_rate_ = rate > Rate{} ? rate : Rate::kbps(2500); }

  // A standby keeps its uplink free and offers nothing. So an order means that its root has failed.
  void set_standing_by(bool standing_by) { standing_by_ = standing_by; }
  [[nodiscard]] bool standing_by() const { return standing_by_; }

  // Evicts all receivers, and takes no new ones.
  void retire() { retired_ = true; }
  [[nodiscard]] bool retired() const { return retired_; }
  // `control` is the part of the capacity that is not there for coded packets.
  void tick(Instant now, Rate capacity, Rate control);

  // Returns those that it has newly admitted.
  [[nodiscard]] wire::Orders handle_orders(Instant now, Neighbor& from, const wire::Orders& orders);

  // Adds the offer and the grants.
  void describe(Instant now, const Neighbor& to, wire::Status& status);

  // Of this lane, among others.
  [[nodiscard]] const std::vector<Auction::Place>& places(wire::Lane lane) const {
    return auction(lane).places();
  }
  [[nodiscard]] int receivers(wire::Lane lane) const;
  [[nodiscard]] bool wanted_sealed(wire::Lane lane) const;
  [[nodiscard]] Instant last_loss(wire::Lane lane) const { return auction(lane).last_loss(); }
  [[nodiscard]] bool takes_for_dead(const Neighbor& receiver) const {
    return auctions_[0].silent(receiver, neighbors_);
  }
  [[nodiscard]] bool can_seat(Instant now, const Neighbor& neighbor, SeatUse use = SeatUse::kLane) const;
  [[nodiscard]] Rate capacity() const { return capacity_; }
  // How many lanes this share of the uplink could carry, with the fraction.
  [[nodiscard]] double lanes_in(double share) const { return lanes_in(share, control_); }
  [[nodiscard]] double bookable_lanes() const;
  [[nodiscard]] int free_places() const;
  [[nodiscard]] int booked() const;
  // The places that repairs have to leave time for.
  [[nodiscard]] int load() const;

 private:
  [[nodiscard]] double lanes_in(double share, Rate control) const;
  [[nodiscard]] Auction& auction(wire::Lane lane) { return auctions_[is_origin_ ? lane : 0]; }
  [[nodiscard]] const Auction& auction(wire::Lane lane) const { return auctions_[is_origin_ ? lane : 0]; }

  [[nodiscard]] int handicap(const Neighbor& neighbor, wire::Lane lane) const;

  [[nodiscard]] bool can_supply(const Neighbor& neighbor, wire::Lane lane) const;
  [[nodiscard]] wire::Offer offer(Instant now, const Neighbor& to) const;

  void spread_news(Instant now);
  void set_room(Instant now);
  [[nodiscard]] bool handle_order(Instant now, Neighbor& from, wire::Lane lane,
                                  const wire::StandingOrder* order);
  [[nodiscard]] bool has_namesake(const Neighbor& bidder, wire::Lane lane) const;
  [[nodiscard]] bool make_way_for(Instant now, Neighbor& standby, wire::Lane lane);
  void admit(Instant now, Neighbor& from, const wire::StandingOrder& order);
  void refer_displaced(const Neighbor& winner, const wire::StandingOrder& order);

  Neighborhood& neighbors_;
  const Store& store_;
  bool is_origin_;
  bool is_relay_;
  std::vector<Auction> auctions_;
  std::array<Feed, wire::kLanes> feeds_;

  bool sealing_ = false;
  bool standing_by_ = false;
  bool retired_ = false;
  bool news_ = false;  // A lane has come on offer, and the neighbors should hear it at once.
  wire::Lane home_ = 0;
  Instant called_ = kLongAgo;  // When an order last came while we stood by.
  Rate capacity_;
  Rate control_;
  Rate expected_rate_;
  Instant next_news_ = kLongAgo;

  std::vector<std::pair<NeighborId, wire::Grant>> refusals_;  // Until they have been sent.
};

}  // namespace mixcast
