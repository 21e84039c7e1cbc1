#pragma once

#include "mesh/supply/push_queue.h"
#include "mesh/supply/supplier.h"

namespace mixcast {

// Turns open gates, repair orders and losses into pushes, and gives each its turn. Live lane packets come
// first. The rest gets the time that they leave spare.
class Pusher {
 public:
  Pusher(Neighborhood& neighbors, const Store& store, const Supplier& supplier, std::size_t capacity);

  // While a segment is not spreading, repairs get time even on a full uplink.
  void set_rescuing(bool rescuing) { rescuing_ = rescuing; }
  void tick(Instant now);

  // Queues whatever the segment's gates have newly let through.
  void release(Instant now, HeldSegment& segment);
  // Queues what the gates let through before this order came.
  void push_backlog(Instant now, Neighbor& to, const wire::StandingOrder& order);
  void handle_repair(Instant now, Neighbor& from, const wire::RepairOrder& order);
  void handle_missing(Instant now, Neighbor& from, const wire::Missing& missing);

  // For an origin that replaces one that has failed: every root that comes now has lost its supplier.
  void expect_roots(Instant now) { roots_expected_ = now; }

  [[nodiscard]] std::optional<Push> take(Instant now);
  // Queues it again, to leave when nothing else waits.
  void put_off(Push push);

  // Adds the room for repairs.
  void describe(Instant now, const Neighbor& to, wire::Offer& offer) const;
  [[nodiscard]] PushQueue& queue() { return queue_; }
  [[nodiscard]] const PushQueue& queue() const { return queue_; }

 private:
  struct Waiting {
    NeighborId neighbor;
    wire::RepairOrder order;
    Instant placed;
  };

  [[nodiscard]] bool takes_over(Instant now, const Neighbor& to, const wire::StandingOrder& order) const;
  [[nodiscard]] Duration spare_spacing() const;
  [[nodiscard]] int repair_room(Instant now, const Neighbor& to, bool has_deadline) const;
  [[nodiscard]] double pressing_share() const;
  [[nodiscard]] int pressing_room(Instant now) const;
  [[nodiscard]] bool allow_extras(Instant now, Neighbor& to, int packets) const;
  // Pushes as much of the waiting orders for this segment as is sure to be new to their receivers.
  void serve_waiting(Instant now, const HeldSegment& segment);
  void push_repair(Instant now, const Waiting& waiting, int count);

  Neighborhood& neighbors_;
  const Store& store_;
  const Supplier& supplier_;
  PushQueue queue_;
  std::vector<Waiting> waiting_;  // For a segment to be verified.
  int waiting_packets_ = 0;
  Instant roots_expected_ = kLongAgo;
  Instant pressed_until_ = kLongAgo;  // When the pressing repairs so far are paid off.
  bool rescuing_ = false;
};

}  // namespace mixcast
