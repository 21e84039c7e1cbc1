#pragma once

#include "mesh/exchange.h"
#include "mesh/subscription.h"
#include "schedule/lane_plan.h"

namespace mixcast {

// A viewer's standing orders: one for each lane, kept with the neighbor that delivers it soonest.
//
// A viewer makes one lane its *home*. There it bids its whole uplink, so it rises toward the origin, and that
// is the lane that others come to it for. In the other lanes it is mostly a leaf. So a tree's inner nodes
// have a large fan-out, and the tree is shallow.
class Lanes {
 public:
  // What the rest of the viewer knows, and a new order depends on.
  struct Context {
    Duration delay{};
    bool playing = false;
    Duration waited{};  // For its first picture.
    bool wary = false;
    bool interrupted = false;  // It has been paused or cut off since it first heard from anyone.
    Duration missed{};  // How much of the stream a viewer that is back from a fault wants to catch up on.
    std::optional<wire::Lane> duty;  // The lane in which it stands by.
  };

  Lanes(Exchange& exchange, Random& random);

  void handle_status(Instant now, Neighbor& from, const wire::Status& status);
  void set_fallback(wire::Lane lane, const Fallback& fallback) { lanes_[lane].set_fallback(fallback); }
  void note_segment(const HeldSegment& segment);
  void note_packet(Instant now, NeighborId from, wire::Lane lane, const HeldSegment& segment);
  // Orders all lanes again, sealed, from the oldest segment that is not verified.
  void start_over(Instant now);
  void tick(Instant now, const Context& context);
  // Whether it ran the solver.
  bool plan(Instant now, const Context& context);
  void add_orders(NeighborId to, wire::Status& status) const;

  [[nodiscard]] const Subscription& operator[](wire::Lane lane) const { return lanes_[lane]; }
  [[nodiscard]] wire::Lane home() const { return home_; }
  [[nodiscard]] wire::Bid bid(wire::Lane lane) const { return bids_[lane]; }
  // Whether the lane has no supplier that is worth keeping.
  [[nodiscard]] bool urgent(Instant now, wire::Lane lane) const;
  [[nodiscard]] bool any_urgent(Instant now) const;
  [[nodiscard]] bool falls_back_on(Instant now, PeerId peer) const;
  // By how much another supplier must be better.
  [[nodiscard]] Duration margin(wire::Lane lane) const;
  // The age that another supplier would have to beat.
  [[nodiscard]] Duration cost(Instant now, wire::Lane lane) const;

 private:
  struct Need {
    Duration cost{};
    bool urgent = false;
  };
  using Needs = std::array<std::optional<Need>, wire::kLanes>;  // None for a lane that cannot move now.

  [[nodiscard]] bool movable(Instant now, wire::Lane lane) const;
  [[nodiscard]] Needs needs(Instant now) const;
  [[nodiscard]] std::optional<Duration> offered_age(Instant now, const Neighbor& neighbor, wire::Lane lane,
                                                    bool pressed) const;
  [[nodiscard]] int fixed_lanes(const Neighbor& neighbor, const Needs& needs) const;
  bool add_options(Instant now, const Neighbor& neighbor, const Needs& needs,
                   schedule::LaneSnapshot& snapshot) const;
  [[nodiscard]] SegmentId first_segment(Instant now, const Neighbor& supplier, wire::Lane lane,
                                        const Context& context);
  [[nodiscard]] std::optional<SegmentId> first_owed(Instant now, wire::Lane lane,
                                                    const Context& context) const;
  [[nodiscard]] Feed feed(Instant now, wire::Lane lane, const Context& context) const;
  void order(Instant now, Neighbor& supplier, wire::Lane lane, const Context& context);
  void choose_home(Instant now, const Context& context);
  void keep_sealing(Instant now, wire::Lane lane, bool wanted);

  Exchange& exchange_;
  std::array<Subscription, wire::kLanes> lanes_;
  std::array<wire::Bid, wire::kLanes> bids_{};
  std::array<Instant, wire::kLanes> sealed_until_{};
  wire::Lane home_;
  Instant home_served_ = kNever;  // When anyone last took our home lane.
  // Where the first lane began after a join or a fault, so that the others can begin there too.
  SegmentId start_ = 0;
  Instant start_until_ = kLongAgo;
  std::array<int, wire::kLanes> receivers_{};
  Instant moved_until_ = kLongAgo;  // Paces the moves that are only for the better.
  Instant next_plan_ = kLongAgo;
};

// Where a viewer that holds nothing recent should begin, going by one neighbor's holdings.
[[nodiscard]] SegmentId join_point(const Neighbor& neighbor, const Store& store,
                                   const Lanes::Context& context);

}  // namespace mixcast
