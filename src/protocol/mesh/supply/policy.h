#pragma once

#include "protocol/mesh/supply/auction.h"

namespace mixcast {

// How a lane reaches this host.
struct Feed {
  std::optional<Duration> age;  // Of its packets on arrival. None if it has no supplier.
  wire::Path path;              // Ends with this host.
};

// At the origin and at a root, whoever passes a lane on ranks above all who do not.
inline constexpr int kRelayPrecedence = 1000;
// A captive viewer can reach few hosts, while whoever it displaces has the whole audience to turn to.
inline constexpr int kCaptiveBonus = 120;

// All that the origin and a viewer do differently when they serve others. See OriginPolicy and ViewerPolicy.
class Policy {
 public:
  struct Terms {
    int auctions = 1;  // One for all lanes, or one for each.
    Cadence cadence = Cadence::kStatus;
    wire::Bid reserve_price = 0;
    double bookable = tuning::kBookable;
    double with_grace = 1;         // The same, with those who are on their way out.
    Duration head_start = 12ms;    // Of the highest bidder over the lowest, in the send queue.
    Duration behind = 120ms;       // With live packets this late, it offers no repairs.
    double pressing_share = 0.08;  // Of its time, for repairs that go ahead of live packets.
    bool seeds = false;            // See Seeder.
    // A receiver gets its packets of a segment in a row, so that they share a key and a system call.
    bool trains = false;
    // Those who have its normal places are the roots of large trees, and go first as feeders do.
    bool feeds_roots = false;
  };
  // How many lanes the whole uplink could carry, with the fraction.
  struct Capacity {
    double lanes = 0;
    double lanes_when_calm = 0;  // As if there were no burst of control traffic.
    Headroom headroom;
  };
  struct Ruling {
    bool refused = false;
    const Neighbor* replaces = nullptr;  // The order takes this one's place, whatever it bids.
  };

  explicit Policy(const Terms& terms) : terms(terms) {}
  virtual ~Policy() = default;

  virtual void tick(std::span<const Auction> /*auctions*/) {}
  [[nodiscard]] virtual Rooms rooms(Instant now, int auction, const Capacity& capacity) const = 0;
  [[nodiscard]] virtual bool offers_urgent_room(const Neighbor& /*to*/) const { return true; }
  // Whether a joiner gets a backlog, and with it a picture.
  [[nodiscard]] virtual bool starts(const Neighbor& /*joiner*/) const { return true; }
  [[nodiscard]] virtual Handicap handicap(const Neighbor& bidder, const Credit& credit, wire::Lane lane,
                                          const Feed& feed) const = 0;
  // On a new order, before it goes to the auction.
  [[nodiscard]] virtual Ruling rule_on(Instant now, const Neighbor& bidder, const wire::StandingOrder& order,
                                       const Auction& auction) = 0;
  // Whether the past of an order that was just admitted goes ahead of live packets.
  [[nodiscard]] virtual bool hurries(Instant /*now*/, const Neighbor& /*to*/,
                                     const wire::StandingOrder& /*order*/, const Auction& /*auction*/) {
    return false;
  }
  [[nodiscard]] virtual bool offers_places() const { return true; }
  // What to book by, until the stream has been measured.
  [[nodiscard]] virtual Rate expected_rate() const { return {}; }

  const Terms terms;
};

}  // namespace mixcast
