#pragma once

#include "mesh/auction.h"
#include "mesh/push_queue.h"
#include "mesh/store.h"

namespace mixcast {

// How a lane reaches this host.
struct Feed {
  std::optional<Duration> age;  // Of its packets on arrival. None if it has no supplier.
  wire::Path path;              // Ends with this host.
};

enum class HostKind { kViewer, kRelay, kOrigin };

// The sending half of a host: it takes orders, and turns open gates into pushes.
class Supplier {
 public:
  // The origin holds an auction for each lane, so that no lane is crowded out of the mesh.
  Supplier(Neighborhood& neighbors, const Store& store, HostKind kind, std::size_t queue_capacity);

  void set_feed(wire::Lane lane, const Feed& feed);
  // A relay has upload enough to be at home in every lane.
  [[nodiscard]] bool at_home_in(wire::Lane lane) const { return is_origin_ || is_relay_ || lane == home_; }
  [[nodiscard]] bool is_relay() const { return is_relay_; }
  void set_home(wire::Lane lane) { home_ = lane; }
  // While a segment is not spreading, repairs get time even on a full uplink.
  void set_rescuing(bool rescuing) { rescuing_ = rescuing; }
  // A standby asks its receivers to move, offers nothing, and takes only urgent orders.
  void set_standing_by(bool standing_by) { standing_by_ = standing_by; }
  [[nodiscard]] bool standing_by() const { return standing_by_; }
  // Evicts all receivers, and takes no new ones.
  void retire() { retired_ = true; }
  [[nodiscard]] bool retired() const { return retired_; }
  // `control` is the part of the capacity that is not there for coded packets.
  void tick(Instant now, Rate capacity, Rate control);

  void handle_orders(Instant now, Neighbor& from, std::span<const wire::StandingOrder> orders);
  void handle_repair(Instant now, Neighbor& from, const wire::RepairOrder& order);
  void handle_missing(Instant now, Neighbor& from, const wire::Missing& missing);
  // Queues whatever the segment's gates have newly let through.
  void release(Instant now, HeldSegment& segment);

  // Adds the offer and the grants.
  void describe(Instant now, const Neighbor& to, wire::Status& status);
  [[nodiscard]] PushQueue& queue() { return queue_; }
  [[nodiscard]] const PushQueue& queue() const { return queue_; }

  struct Load {
    int receivers = 0;
    bool sealed = false;  // Whether any of them wants sealed rows.
  };
  // Of this lane, among others.
  [[nodiscard]] const std::vector<Auction::Place>& places(wire::Lane lane) const {
    return auction(lane).places();
  }
  [[nodiscard]] Load load(wire::Lane lane) const;
  // How many lanes the uplink could carry, with the fraction.
  [[nodiscard]] double bookable_lanes() const;
  [[nodiscard]] int free_places() const;
  [[nodiscard]] int booked() const;
  void list_hot(HotMemory& hot) const;

 private:
  struct Waiting {
    NeighborId neighbor;
    wire::RepairOrder order;
    Instant until;
  };

  [[nodiscard]] Auction& auction(wire::Lane lane) { return auctions_[is_origin_ ? lane : 0]; }
  [[nodiscard]] const Auction& auction(wire::Lane lane) const { return auctions_[is_origin_ ? lane : 0]; }
  [[nodiscard]] double lanes_in(double share) const;

  [[nodiscard]] int handicap(const Neighbor& neighbor, wire::Lane lane) const;
  [[nodiscard]] bool can_seat(Instant now, const Neighbor& neighbor, int reserved = 1) const;
  [[nodiscard]] bool can_supply(const Neighbor& neighbor, wire::Lane lane) const;
  [[nodiscard]] wire::Offer offer(Instant now, const Neighbor& to) const;

  void spread_news(Instant now);
  void set_room();
  [[nodiscard]] Duration spare_spacing() const;
  [[nodiscard]] int repair_room(Instant now) const;
  [[nodiscard]] bool allow_extras(Instant now, Neighbor& to, int packets) const;
  void handle_order(Instant now, Neighbor& from, wire::Lane lane, const wire::StandingOrder* order);
  [[nodiscard]] bool make_way_for(Instant now, const Neighbor& standby, wire::Lane lane);
  void admit(Instant now, Neighbor& from, const wire::StandingOrder& order);
  void refer_displaced(const Neighbor& winner, const wire::StandingOrder& order);
  void push_repair(Instant now, NeighborId to, const wire::RepairOrder& order);

  Neighborhood& neighbors_;
  const Store& store_;
  bool is_origin_;
  bool is_relay_;
  std::vector<Auction> auctions_;
  std::array<Feed, wire::kLanes> feeds_;
  bool rescuing_ = false;
  bool sealing_ = false;
  bool standing_by_ = false;
  bool retired_ = false;
  bool news_ = false;  // A lane has come on offer, and the neighbors should hear it at once.
  wire::Lane home_ = 0;
  Rate capacity_;
  Rate control_;
  Instant next_news_ = kLongAgo;
  PushQueue queue_;
  std::vector<std::pair<NeighborId, wire::Grant>> refusals_;  // Until they have been sent.
  std::vector<Waiting> waiting_;                              // For a segment to be verified.
  int waiting_packets_ = 0;
  Instant spare_until_ = kLongAgo;  // The turn of the last push that is not a live lane packet.
};

}  // namespace mixcast
