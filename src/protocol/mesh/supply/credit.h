#pragma once

#include "protocol/mesh/neighbors/neighbor.h"

namespace mixcast {

inline constexpr std::uint8_t kAllLanes = (1 << wire::kLanes) - 1;

// What a playing viewer bids for a lane that it does not pass on. It rises with the lanes that the viewer
// gives, so givers come first in a shortage, but by less than the auction's margin, so that otherwise nobody
// moves.
constexpr int leaf_bid(int given) { return tuning::kPlayingBid + std::min(given, 10); }

// By how much a newcomer must exceed a bid in order to displace it.
constexpr int margin_over(int bid) { return static_cast<int>(bid * (tuning::kOutbid - 1)) + 4; }

// What a bid counts for in an urgent order. Among leaves the margin is waived, so a viewer that finds no room
// displaces one that gives less, and that chain ends at one who gives least.
constexpr int urgent_bid(int bid) {
  const int as_leaf = std::min(bid, leaf_bid(UINT8_MAX));
  return std::max(bid, as_leaf + margin_over(as_leaf) - 1);
}

// What a supplier believes of one neighbor's bids, and what it lets it order. Only Audit writes it.
struct Credit {
  // A host is believed to be able to serve this many more receivers than it is known to.
  static constexpr int kGrowth = 5;

  int given = UINT8_MAX;                   // The lanes that it is known to pass on.
  wire::Bid ceiling = wire::kHighestBid;   // For any one bid,
  std::uint8_t vouched = 0;                // but in these lanes, one bit for each.
  std::uint8_t lanes = kAllLanes;          // Those that it may order,
  std::uint8_t most_lanes = wire::kLanes;  // and how many at once.
  bool rationed = false;                   // In repairs, backlog and replacements.
  bool appointed = false;                  // A relay that the organizer has named to the origin.
  bool feeder = false;   // At the origin: an edge's. It is appointed, and served before all others.
  bool captive = false;  // A tracker has seen what a claim to be captive implies.

  // What all its bids together count for, beyond a leaf's.
  [[nodiscard]] int budget() const { return 10 * (given + kGrowth); }
  [[nodiscard]] wire::Bid highest(wire::Lane lane) const {
    return std::min<int>(leaf_bid(given) + budget(),
                         (vouched >> lane & 1) != 0 ? wire::kHighestBid : ceiling);
  }
  [[nodiscard]] bool allows(wire::Lane lane, std::uint8_t served) const {
    return (lanes >> lane & 1) != 0 && ((served >> lane & 1) != 0 || std::popcount(served) < most_lanes);
  }
  // The orders, with each bid cut down to what is believed of it. Lanes that are `served` come first.
  [[nodiscard]] wire::Orders believed(wire::Orders orders, std::uint8_t served) const;
};

using Credits = PerLink<Credit>;

}  // namespace mixcast
