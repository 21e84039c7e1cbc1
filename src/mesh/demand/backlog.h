#pragma once

#include "mesh/supply/exchange.h"

namespace mixcast {

// Fetches a run of segments that passed before the lanes began, oldest first, from several neighbors at once.
//
// Each few packets are ordered from the neighbor that would deliver them soonest. Arrivals clock the next
// orders, as acknowledgements clock TCP, so the window bounds the queue on a narrow downlink. Suppliers send
// a backlog only when nothing else waits, so a crowd of joiners takes nothing from those who play.
class Backlog {
 public:
  struct Range {
    SegmentId from = 0;
    SegmentId until = 0;           // Exclusive.
    SegmentId pressing_until = 0;  // A viewer that is owed a picture will soon be without.
    bool keyframe = false;         // It begins with one.
  };

  Backlog(Neighborhood& neighbors, const Store& store) : neighbors_(neighbors), store_(store) {}

  void plan(Instant now, const Range& range);
  void note_packet(Instant now, NeighborId from, SegmentId id);
  void handle_refusal(Instant now, NeighborId from, SegmentId id);
  [[nodiscard]] bool ordered(SegmentId id, NeighborId from) const;

 private:
  struct Order {
    SegmentId segment = 0;
    NeighborId supplier;
    int count = 0;  // Still to come.
    Instant expires;
  };

  // Packets that are still expected, of the orders that match.
  template <typename Predicate>
  [[nodiscard]] int expected(Instant now, Predicate matches) const;
  [[nodiscard]] int deficit(SegmentId id, const Range& range) const;
  [[nodiscard]] int packets_in(Duration span) const;
  [[nodiscard]] bool can_ask(Instant now, const Neighbor& neighbor, SegmentId id, SeatUse use) const;
  // How long so many more packets would take, if the neighbor can be asked for them.
  [[nodiscard]] std::optional<Duration> wait_for(Instant now, const Neighbor& neighbor, SegmentId id,
                                                 int count) const;
  bool press(Instant now, SegmentId id, int count);
  void book(Instant now, const Neighbor& supplier, SegmentId id, int count, Duration wait);
  bool order(Instant now, SegmentId id, int count);

  Neighborhood& neighbors_;
  const Store& store_;
  std::vector<Order> orders_;
  std::deque<Instant> arrivals_;
};

}  // namespace mixcast
