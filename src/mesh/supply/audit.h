#pragma once

#include <map>

#include "mesh/neighbors/neighborhood.h"

namespace mixcast {

// The origin's check that its lanes spread. A bid is only a claim, and a few boasters could take all of a
// lane's places and pass nothing on.
//
// Everyone linked to the origin gets most lanes from further down, and says through which of the origin's
// receivers each one comes. A newcomer is believed for a short trial. After that, its bid counts only while
// someone at another address vouches for it, so that any honest bidder displaces one who passes nothing on.
class Audit {
 public:
  // A relay bids as no viewer plausibly could, so those at these addresses are taken on the organizer's word.
  explicit Audit(std::vector<Address> relays) : relays_(std::move(relays)) {}

  static void handle_sources(Instant now, const Neighbor& witness, const wire::Sources& sources,
                             const Neighborhood& neighbors);
  // Sets every neighbor's credit. Trials run only while there is a stream to pass on.
  void tick(Instant now, const Neighborhood& neighbors, bool flowing);
  // Sets one neighbor's, which must be done before its first order is heard.
  void assess(Instant now, Neighbor& neighbor, const Neighborhood& neighbors, bool flowing);

 private:
  struct Trial {
    Duration left;
    Instant forget_at;
  };

  [[nodiscard]] bool on_trial(Instant now, const Neighbor& neighbor, const Address& site, bool flowing);

  std::vector<Address> relays_;
  Instant next_round_ = kLongAgo;
  std::map<Address, Trial> trials_;  // By site, since keys cost nothing.
};

// The orders, with each bid cut down to what we believe of it.
[[nodiscard]] wire::Orders believed_orders(Instant now, const Neighbor& from, const wire::Status& status);
// The most that a bid of this neighbor's can count.
[[nodiscard]] wire::Bid credit(Instant now, const Neighbor& neighbor, wire::Lane lane);

}  // namespace mixcast
