#pragma once

#include <vector>

#include "base/units.h"
#include "protocol/mesh/neighbors/neighbor_id.h"

namespace mixcast {

// One fewer than the 20 that are promised, since a queue that drains at once can crowd two seconds into one.
inline constexpr int kViewerSeats = 19;
// A seat stays taken this long after its last coded packet: that second, and some time in flight.
inline constexpr Duration kSeatCooling = 1250ms;

// What a seat is wanted for. The value is how many others must stay free for more important uses.
enum class SeatUse {
  kBrokenLane = 0,  // To order a lane that has no supplier, or to grant one to a captive.
  kLane = 1,        // To grant a lane or move one, or to order a segment that is nearly due.
  kRepair = 3,      // To order or serve any other.
  kBacklog = 8,     // To order a joiner's backlog, while its lanes still need theirs.
};

// Bounds the number of hosts that a viewer exchanges coded packets with in any second. Nothing is ordered
// or taken from, granted or pushed to a neighbor without a seat, and a seat outlasts every packet that may
// still be on its way.
class Seats {
 public:
  // With more seats than links, as at a server, there is always one free.
  Seats(int seats, int links) : seats_(seats), until_(links, kLongAgo) {}

  [[nodiscard]] bool held_by(Instant now, NeighborId neighbor) const { return now < until(neighbor); }
  // kLongAgo if the neighbor has never had one.
  [[nodiscard]] Instant until(NeighborId neighbor) const { return until_[neighbor.link]; }
  [[nodiscard]] bool available(Instant now, NeighborId neighbor, SeatUse use) const;
  // For one more host.
  [[nodiscard]] bool has_room(Instant now, SeatUse use) const;

  // The only way to get one.
  [[nodiscard]] bool take(Instant now, NeighborId neighbor, SeatUse use, Duration span);
  // For a neighbor whose packets have come, or may come. It does nothing for one that has never had a seat.
  // One whose seat has lapsed gets it back, or else the one spare, unless that is taken too.
  // That takes a path that holds packets back for longer than tuning::kLongestHiccup, or a hostile host.
  void extend(Instant now, NeighborId neighbor, Instant until);
  // The link is gone. Its seat stays taken for as long as it would have.
  void vacate(Instant now, NeighborId neighbor);
  // Our own link carried nothing from `since` until now, so its buffers are about to drain.
  void note_outage(Instant since, Instant now);

 private:
  int seats_;
  std::vector<Instant> until_;  // By link.
  std::vector<Instant> vacated_;
  std::vector<Instant> lapsed_;  // In an outage.
};

}  // namespace mixcast
