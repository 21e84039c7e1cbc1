#pragma once

#include "protocol/mesh/demand/bidder.h"
#include "protocol/mesh/demand/start_points.h"
#include "protocol/schedule/lane_plan.h"

namespace mixcast {

// A viewer's standing orders: one for each lane, kept with the neighbor that delivers it soonest.
class Lanes {
 public:
  Lanes(Neighborhood& neighbors, const Store& store, Exchange& exchange, ViewerPolicy& policy,
        Random& random);

  void handle_status(Instant now, const Neighbor& from, const wire::Status& status, PeerId origin);
  void set_fallback(wire::Lane lane, const Fallback& fallback) { lanes_[lane].set_fallback(fallback); }
  void note_segment(const HeldSegment& segment);
  void note_packet(Instant now, NeighborId from, wire::Lane lane, const HeldSegment& segment);
  // Orders all lanes again, sealed, from the oldest segment that is not verified.
  void start_over(Instant now);
  void tick(Instant now, const Situation& situation);
  // For a full downlink, behind which so much of the stream is overdue.
  void make_room(Instant now, Duration arrears);
  // Whether it ran the solver.
  bool plan(Instant now, const Situation& situation);
  void add_orders(NeighborId to, wire::Status& status) const;

  [[nodiscard]] const Subscription& operator[](wire::Lane lane) const { return lanes_[lane]; }
  [[nodiscard]] wire::Lane home() const { return bidder_.home(); }
  [[nodiscard]] wire::Bid bid(wire::Lane lane) const { return bidder_.bid(lane); }
  [[nodiscard]] int receivers(wire::Lane lane) const { return bidder_.receivers(lane); }
  // Those that it orders without spares.
  [[nodiscard]] wire::LaneSet lean() const;
  [[nodiscard]] bool supplied() const {
    return std::ranges::all_of(lanes_, [](const Subscription& lane) { return lane.current().has_value(); });
  }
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

  [[nodiscard]] Duration sharing_penalty(const Neighbor& neighbor) const;
  [[nodiscard]] Duration yield_toll() const;
  [[nodiscard]] Duration wait_for_window(const Neighbor& supplier, wire::Lane lane) const;
  [[nodiscard]] bool is_parent(const Neighbor& neighbor) const;
  [[nodiscard]] bool wants(wire::Lane lane) const;
  [[nodiscard]] bool is_orphan(Instant now, wire::Lane lane) const;
  [[nodiscard]] bool movable(Instant now, wire::Lane lane) const;
  [[nodiscard]] Needs needs(Instant now) const;
  [[nodiscard]] std::optional<Duration> offered_age(Instant now, const Neighbor& neighbor, wire::Lane lane,
                                                    bool pressed) const;
  [[nodiscard]] Duration disturbance(const Neighbor& neighbor, wire::Lane lane) const;
  [[nodiscard]] int fixed_lanes(const Neighbor& neighbor, const Needs& needs) const;
  [[nodiscard]] bool has_seat_for(Instant now, const Neighbor& neighbor, wire::Lane lane, bool pressed) const;
  bool add_options(Instant now, const Neighbor& neighbor, const Needs& needs,
                   schedule::LaneSnapshot& snapshot) const;

  [[nodiscard]] Feed feed(Instant now, wire::Lane lane, const Situation& situation) const;
  void order(Instant now, const Neighbor& supplier, wire::Lane lane, const Situation& situation);

  void keep_sealing(Instant now, wire::Lane lane, bool wanted);
  [[nodiscard]] SegmentId believed(SegmentId from) const;
  void recall_from_future(Instant now, wire::Lane lane);

  Neighborhood& neighbors_;
  const Store& store_;
  Exchange& exchange_;
  ViewerPolicy& policy_;
  std::array<Subscription, wire::kLanes> lanes_;
  Bidder bidder_;
  std::array<Instant, wire::kLanes> sealed_until_{};
  std::array<Instant, wire::kLanes> content_{};  // When each was last not urgent.
  PerNeighbor<std::optional<Instant>> yielded_;  // When it last asked us to take a lane off its path.
  wire::LaneSet wanted_ = kAllLanes;
  int most_suppliers_ = wire::kLanes;
  SeatUse broken_lane_ = SeatUse::kBrokenLane;
  Duration slack_{};  // What the viewer has, or will have once its page has handed over.
  bool waiting_ = false;
  bool newcomer_ = false;

  Instant moved_until_ = kLongAgo;  // Paces the moves that are only for the better.
  Instant next_plan_ = kLongAgo;
};

}  // namespace mixcast
