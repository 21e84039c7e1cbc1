#pragma once

#include "protocol/mesh/supply/books.h"
#include "protocol/mesh/supply/ration.h"
#include "protocol/mesh/supply/root_trials.h"

namespace mixcast {

// Decides how far each neighbor is believed, by the trackers' verdicts.
//
// A bid is only a claim. It counts as far as the bidder is known to give, and a little further, so an honest
// host climbs the trees step by step, and one that gives nothing stays near the leaves. The origin's
// receivers stand RootTrials. A claim to be captive counts once a tracker has seen the neighbor at another
// port than we do.
//
// Any stranger can have a neighbor called overdrawn, so that alone costs it nothing: it is only watched, and
// put on a Ration once we catch it ourselves.
//
// A host is *wary* if it has lately met a cheat, or many of its neighbors have. Nothing that the trackers say
// makes it so. Then a neighbor that is not known to give gets two lanes at most, or one after we have caught
// a taker, and is rationed as soon as it is overdrawn. And the offers of a neighbor that has never delivered
// count as no better than the median offer, since a liar's would otherwise always win.
class Audit {
 public:
  // Only the origin has `relays`: those that the organizer has named, which are taken at their word.
  Audit(Books& books, std::optional<std::vector<Address>> relays, int max_links)
      : books_(books), relays_(std::move(relays)), dockets_(max_links), credits_(max_links) {}

  // Trials run only while there is a stream to pass on.
  void tick(Instant now, Neighborhood& neighbors, bool flowing, int free_places);
  // Sets its credit, which must be done before its orders are heard.
  void assess(Instant now, const Neighbor& neighbor, const Address& address, Duration on_trial = {});
  [[nodiscard]] wire::Offer believed(Instant now, const Neighbor& from, wire::Offer offer);
  void note_cheat(Instant now);
  // `share` is the length of stream that the packet amounts to.
  void note_pushed(Instant now, const Neighbor& to, Duration share);

  [[nodiscard]] const Credits& credits() const { return credits_; }
  // Whether it may have repairs, backlog and replacements.
  [[nodiscard]] bool allows_extras(Instant now, const Neighbor& neighbor);
  [[nodiscard]] bool cheated(Instant now) const { return now < cheated_until_; }
  [[nodiscard]] bool wary(Instant now) const { return cheated(now) || cheats_about_; }

 private:
  using Ages = std::array<std::optional<Duration>, wire::kLanes>;
  struct Docket {
    Ration ration;
    Instant trusted_from = kLongAgo;
    Ages offered;  // As it claims them.
  };

  void hold_to_word(Instant now, const Neighbor& neighbor, const Books::Record& record);
  [[nodiscard]] Duration median_offer(wire::Lane lane, std::span<const Neighbor* const> neighbors);

  Books& books_;
  std::optional<std::vector<Address>> relays_;
  PerLink<Docket> dockets_;
  Credits credits_;
  RootTrials trials_;
  std::array<Duration, wire::kLanes> median_offers_{};
  bool scarce_ = false;        // Our places are few, and our neighbors have others to turn to.
  bool cheats_about_ = false;  // So say many of our neighbors.
  Instant caught_ = kLongAgo;  // When we last caught a taker.
  Instant round_ = kLongAgo;
  Instant cheated_until_ = kLongAgo;
  Instant takers_trusted_from_ = kLongAgo;
};

}  // namespace mixcast
