#pragma once

#include "protocol/mesh/neighbors/neighborhood.h"
#include "protocol/mesh/supply/credit.h"

namespace mixcast {

// How many standing orders an uplink has room for, and for how many different hosts.
struct Room {
  int places = 0;
  int hosts = 0;
};
struct Rooms {
  Room normal;
  Room urgent;
};

// What a supplier takes off a neighbor's bid.
struct Handicap {
  int leaf = 0;
  int relay = 0;  // If the bid says that it passes the lane on to several. Never more than `leaf`.

  [[nodiscard]] int score(int bid) const { return bid - (bid >= tuning::kRelayBid ? relay : leaf); }
  [[nodiscard]] int least_bid_for(int score) const {
    return std::min(score + leaf, std::max(score + relay, tuning::kRelayBid));
  }
};

// Decides whose standing orders a sender serves. The highest bids win, and a bid is how many others the
// bidder can pass the lane on to. Whoever is outbid moves down, often to the very host that displaced it. So
// every lane sorts itself into a tree with the strongest uplinks nearest the origin, and nobody sees more
// than its own neighbors.
//
// Half a stream is worth nothing. So equal bids rank alike in every lane: those who have a picture, then
// those who hold more lanes here, then the older link. Among viewers without a picture, that order also
// displaces.
//
// Past the normal room there is urgent room. Orders there are served but asked to move, which keeps a place
// for a receiver whose supplier has just died, and lets a mesh that is short of upload use all that it has.
class Auction {
 public:
  // What decides between equal bids. The greater comes first.
  struct Claim {
    bool plays = false;
    int lanes = 0;
    Duration seniority{};

    auto operator<=>(const Claim&) const = default;
  };
  struct Place {
    NeighborId neighbor;
    wire::StandingOrder order;
    Handicap handicap;
    Claim claim;
    wire::Standing standing = wire::Standing::kGranted;
    Instant since;    // Of its admission, or its eviction.
    double rank = 0;  // From 0 for the highest bidder to 1 for the lowest.
    bool silent = false;
    // It is silent only in that all it sends is late, as when its fan sends a file. It can pass little on,
    // but is alive, so it still comes before those who share nothing.
    bool choked = false;

    // It is being handed over, and so takes no room.
    [[nodiscard]] bool ends() const { return order.until != wire::kNoEnd; }
    [[nodiscard]] bool stays_in(wire::Lane lane) const {
      return order.lane == lane && standing != wire::Standing::kEvicted;
    }
    [[nodiscard]] int score() const {
      if (choked) return std::min(handicap.score(order.bid), tuning::kPlayingBid);
      return silent ? -1000 : handicap.score(order.bid);
    }
  };

  // A receiver that falls short of its `cadence` is probably gone, and is the first to make way.
  // For a moment its place then goes for no less than `reserve`: the first to call is seldom the best.
  Auction(Neighborhood& neighbors, const Credits& credits, Cadence cadence, wire::Bid reserve)
      : neighbors_(neighbors),
        credits_(credits),
        cadence_(cadence),
        reserve_(reserve),
        held_(neighbors.max_links()) {}

  void set_room(const Rooms& rooms) { rooms_ = rooms; }
  void add(Instant now, const Neighbor& bidder, const wire::StandingOrder& order, Handicap handicap);
  // For an order that is repeated under its old serial.
  void update(const Neighbor& holder, const wire::StandingOrder& order, Handicap handicap);
  void remove(const Neighbor& holder, wire::Lane lane);
  // Removes a place whose holder is taken for dead.
  void give_up(Instant now, const Neighbor& holder, wire::Lane lane);
  // Ranks the places, drops those whose time is up, and tells all whose standing has changed.
  void settle(Instant now);
  // Drops one evicted place at once, or else one that ends: its end may be as far off as its holder likes.
  void end_grace(Instant now);

  [[nodiscard]] bool admits(const Neighbor& bidder, const wire::StandingOrder& order,
                            Handicap handicap) const;
  // The least bid that admits() would take without urgency. 0 if there is room.
  [[nodiscard]] wire::Bid price(const Neighbor& bidder, Handicap handicap) const;
  [[nodiscard]] int normal_room(const Neighbor& bidder) const { return room_for(bidder, rooms_.normal); }
  [[nodiscard]] int urgent_room(const Neighbor& bidder) const { return room_for(bidder, rooms_.urgent); }
  [[nodiscard]] int free_places() const { return std::max(rooms_.normal.places - taken_.places, 0); }
  // When a receiver was last seen to be silent.
  [[nodiscard]] Instant last_loss() const { return last_loss_; }
  [[nodiscard]] const std::vector<Place>& places() const { return places_; }
  [[nodiscard]] wire::LaneSet lanes_of(const Neighbor& holder) const { return held_[holder]; }
  [[nodiscard]] const Place* find(const Neighbor& holder, wire::Lane lane) const;

 private:
  // Whether the bidder is among the hosts that fit, or would be. An evicted place gives no such right.
  [[nodiscard]] bool has_seat(const Neighbor& bidder, Room room) const;
  [[nodiscard]] int room_for(const Neighbor& bidder, Room room) const;
  // It must have one.
  [[nodiscard]] std::size_t position(const Neighbor& holder, wire::Lane lane) const;
  void note_contest(Instant now);
  void drop_lapsed(Instant now);

  Neighborhood& neighbors_;
  const Credits& credits_;
  Cadence cadence_;
  wire::Bid reserve_;
  wire::Bid least_price_ = 1;
  Instant last_loss_ = kLongAgo;
  Instant reserved_until_ = kLongAgo;
  Instant contested_until_ = kLongAgo;
  bool contested_ = false;
  Rooms rooms_;
  Room taken_;
  std::optional<int> to_beat_;       // What displaces the lowest granted place.
  NeighborId lowest_;                // That place's holder.
  std::optional<int> seat_to_beat_;  // What displaces the lowest granted host, and so its best place.
  wire::Few<NeighborId, kViewerSeats>
      hosts_;  // By their best places. A server's room is never bound by hosts.
  std::vector<Place> places_;
  PerNeighbor<wire::LaneSet> held_;  // An index of the places.
  // By link and lane, where a place was last found. Only for a server's many places.
  mutable std::vector<std::uint32_t> positions_;
};

}  // namespace mixcast
