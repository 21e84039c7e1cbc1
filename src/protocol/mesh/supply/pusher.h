#pragma once

#include "protocol/mesh/supply/allowance.h"
#include "protocol/mesh/supply/push_queue.h"
#include "protocol/mesh/supply/seeder.h"
#include "protocol/mesh/supply/supplier.h"

namespace mixcast {

// Turns open gates, repair orders and losses into pushes, and gives each its turn. Live lane packets come
// first, but for a few repairs that are nearly due. The rest gets the time that they leave spare.
class Pusher {
 public:
  Pusher(Neighborhood& neighbors, const Store& store, const Supplier& supplier, Policy& policy);

  void tick(Instant now);

  // Queues whatever the segment's gates have newly let through.
  void release(Instant now, HeldSegment& segment);
  // Queues what the gates let through before this order came.
  void push_backlog(Instant now, const Neighbor& to, const wire::StandingOrder& order);
  void handle_repair(Instant now, const Neighbor& from, const wire::RepairOrder& order);
  void handle_missing(Instant now, const Neighbor& from, const wire::Missing& missing);

  // The next to leave.
  [[nodiscard]] std::optional<Push> take(Instant now);
  // Queues again what has waited for its receiver: for its window's queue to run empty, or for its pace.
  void unpark(Instant now);
  // `counter` is that of the datagram that it leaves in.
  void note_sent(const Neighbor& to, const Push& push, std::uint16_t counter);

  // Adds the room for repairs.
  void describe(Instant now, const Neighbor& to, wire::Offer& offer) const;
  // How long the next live packet has waited.
  [[nodiscard]] Duration lag(Instant now) const { return queue_.lag(now); }
  [[nodiscard]] bool feeds() const { return queue_.size(SendClass::kFeed) > 0; }
  [[nodiscard]] bool idle() const { return queue_.empty(); }

 private:
  struct Waiting {
    NeighborId neighbor;
    wire::RepairOrder order;
    Instant placed;
  };

  [[nodiscard]] bool is_excess(Instant now, const Neighbor& to, const Push& push) const;
  [[nodiscard]] bool hogs_a_seat(Instant now, const Neighbor& asker) const;
  [[nodiscard]] Rate spare_rate() const;
  [[nodiscard]] int repair_room(Instant now, const Neighbor& to, bool has_deadline) const;
  [[nodiscard]] int pressing_room(Instant now) const;
  [[nodiscard]] Duration time_for(int packets) const;
  // Offers them room for a rare segment, which goes ahead of live packets.
  void invite_roots(Instant now);
  [[nodiscard]] bool seed(Instant now, const Neighbor& to, const HeldSegment& segment, int count);
  [[nodiscard]] bool take_turn(Instant now, const Neighbor& to, const Push& push);
  [[nodiscard]] bool allow_extras(Instant now, const Neighbor& to, int packets);
  // Pushes as much of the waiting orders for this segment as is sure to be new to their receivers.
  void serve_waiting(Instant now, const HeldSegment& segment);
  void push_repair(Instant now, const Waiting& waiting, Instant born, int count);

  Neighborhood& neighbors_;
  const Store& store_;
  const Supplier& supplier_;
  Policy& policy_;
  PushQueue queue_;
  PerLink<Allowance> allowances_;
  Seeder seeder_;
  Instant invited_ = kLongAgo;
  std::vector<Waiting> waiting_;  // For a segment to be verified.
  std::vector<Push> parked_;
  int waiting_packets_ = 0;
  Instant pressed_until_ = kLongAgo;  // When the pressing repairs so far are paid off.
};

}  // namespace mixcast
