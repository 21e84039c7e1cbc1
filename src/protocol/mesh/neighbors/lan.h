#pragma once

#include "protocol/mesh/neighbors/neighbor.h"
#include "protocol/tracking/presence.h"

namespace mixcast {

// What a viewer knows of the line that it shares with others (journal/sites.md).
//
// A *mate* is a neighbor behind the same line that is only a LAN away. An address alone proves nothing:
// behind a carrier's NAT or on a Wi-Fi that isolates its guests, no link opens, or a slow one. A viewer
// without a mate is subject to none of these rules.
//
// Whoever takes a lane from outside is that lane's *importer*. Nobody is elected: the line has a toll, so
// viewers move to their mates until only the top of each lane's tree is left outside.
class Lan {
 public:
  void set_place(const std::optional<Whereabouts>& place) { place_ = place; }
  [[nodiscard]] bool is_possible() const { return place_.has_value(); }
  [[nodiscard]] bool may_be_mate(const Address& other) const;
  [[nodiscard]] bool is_mate(const Address& other, Duration round_trip) const;

  // `self` is ours, and `servers` counts those of the neighbors that are the origin or an edge outside.
  void tick(Instant now, PeerId self, const Neighbors& neighbors, int servers);
  void set_streamed(bool is_streamed) { is_streamed_ = is_streamed; }
  // With each tick. Null while the lane has none.
  void note_supplier(Instant now, wire::Lane lane, const Neighbor* supplier, bool passes_on);
  void describe(const Neighbor& to, wire::Offer& offer) const;

  // How much later than it is anything counts that would cross the shared line.
  [[nodiscard]] Duration toll(bool from_mate) const;
  // A stranger in a crowd of its own is dearer still. It serves only those who find nobody else.
  [[nodiscard]] Duration toll(const Neighbor& supplier) const;
  [[nodiscard]] Duration toll(const Neighbor& supplier, wire::Lane lane) const;
  [[nodiscard]] static Duration toll_to_leave(const Neighbor& supplier);
  // For a lane that has been without a supplier for so long.
  [[nodiscard]] bool may_order(const Neighbor& supplier, wire::Lane lane, Duration lacking) const;
  [[nodiscard]] bool may_repair_from(const Neighbor& supplier, Duration age, bool has_it) const;

  // So many share the line that each must spare it: it is an outsider's last choice, and keeps few links to
  // them.
  [[nodiscard]] bool is_crowded() const { return is_crowded_; }
  // It must not take a relay's place outside, since it would pass little on there.
  [[nodiscard]] bool bids_as_leaf() const { return is_crowded_ && !(place_ && place_->in_house); }
  [[nodiscard]] bool wants_mates() const;
  // Whether a link to one more viewer outside, or to the edge, is worth its statuses on the shared line.
  [[nodiscard]] bool wants_outsider() const { return outsiders_ < most_outsiders(); }
  [[nodiscard]] bool has_too_many_outsiders() const { return outsiders_ > most_outsiders(); }
  [[nodiscard]] bool wants_edge() const;

 private:
  struct Lane {
    wire::Importer importer;
    Instant imports_since = kNever;
    bool passes_on = false;
    bool is_next_in_line = false;  // Its supplier is the importer.
  };

  [[nodiscard]] int most_outsiders() const;
  [[nodiscard]] bool imports() const;
  [[nodiscard]] bool awaits_mates() const;

  std::optional<Whereabouts> place_;
  std::array<Lane, wire::kLanes> lanes_;
  PeerId self_{};
  Instant now_ = kLongAgo;
  int mates_ = 0;
  int outsiders_ = 0;
  int servers_ = 0;
  bool is_crowded_ = false;
  bool is_streamed_ = false;  // A page's HTTP stream brings the video meanwhile.
  Instant began_ = kNever;
  Instant crowded_until_ = kLongAgo;
  Instant near_line_ = kLongAgo;  // When it last imported a lane, or was next in line.
  Instant supplied_ = kLongAgo;   // When it last had a supplier for every lane.
};

// Strangers learn no private address.
[[nodiscard]] inline bool may_name(const Address& host, const Address& to) {
  return !host.is_private() || to.is_private() || to.is_loopback();
}

}  // namespace mixcast
