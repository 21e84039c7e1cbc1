#pragma once

#include "protocol/mesh/supply/policy.h"

namespace mixcast {

// How the origin gives out its places, whose holders are the *roots* of the trees.
//
// Each lane has an auction of its own, so that none is crowded out of the mesh. Nearness counts, since a
// root's distance is added to its whole tree. A root that fails or leaves is replaced by the standby that it
// has named (see Succession), and what it never passed on is sent again at once.
class OriginPolicy final : public Policy {
 public:
  explicit OriginPolicy(const Neighborhood& neighbors);

  // Until the origin has measured the stream, it books its uplink by this, so that viewers can be in place.
  // Zero stands for a usual stream.
  void expect_rate(Rate rate) { expected_rate_ = rate; }
  // For an origin that replaces one that has failed: every root that comes now has lost its supplier.
  void expect_roots(Instant now) { roots_expected_ = now; }
  void name_standby(const Neighbor& root, const wire::Standby& standby) {
    roots_[root].standby = standby.contact.id;
    roots_[root].pulses = standby.pulses;
  }
  [[nodiscard]] std::optional<PeerId> standby_of(const Neighbor& root) const { return roots_[root].standby; }

  void tick(std::span<const Auction> auctions) override;
  [[nodiscard]] Rooms rooms(Instant now, int auction, const Capacity& capacity) const override;
  [[nodiscard]] Handicap handicap(const Neighbor& bidder, const Credit& credit, wire::Lane lane,
                                  const Feed& feed) const override;
  [[nodiscard]] Ruling rule_on(Instant now, const Neighbor& bidder, const wire::StandingOrder& order,
                               const Auction& auction) override;
  [[nodiscard]] bool hurries(Instant now, const Neighbor& to, const wire::StandingOrder& order,
                             const Auction& auction) override;
  [[nodiscard]] Rate expected_rate() const override;
  void set_audience(const Transport& usual) { audience_ = &usual; }

 private:
  struct Root {
    std::optional<PeerId> standby;
    bool pulses = false;
    Instant succeeded = kLongAgo;  // When it took another's place.
    Instant hurried = kLongAgo;    // When its past last went ahead of live packets.
  };

  const Neighborhood& neighbors_;
  PerNeighbor<Root> roots_;
  wire::LaneSet roomy_ = 0;  // The lanes in which two roots have room.
  const Transport* audience_ = &kUdp;
  Rate expected_rate_;
  Instant roots_expected_ = kLongAgo;
};

}  // namespace mixcast
