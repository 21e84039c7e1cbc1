#pragma once

#include <span>

#include "edge/shard/booking.h"
#include "edge/shard/lending.h"
#include "edge/shard/places.h"
#include "edge/tracker/grant.h"

namespace mixcast {

// Steers a shard: it counts places, and grants each viewer a rung (journal/counted-places.md).
//
// All get the *base* rung, the highest that has places for all. The places that are left lift viewers to the
// next, the strongest uplinks first, and so those who share nothing last. The strongest of them also carry
// the lower rungs, whose own viewers give too little. Grants fall a few at a time, unless uplinks have
// fallen together, and rise only as fast as the higher rung's trees can grow.
class Usher {
 public:
  struct Facts {
    const Level& level;  // The origin's, for its rungs.
    const Lending::Loads& loads;
    Rate credit;  // What the edge can lend for good.
    Rung lent = kWholeStream;
    Rate capacity;  // Of its uplink. Zero while it has no lanes for joiners.
  };

  // Call it a few times a second. It changes the applicants' grants.
  void update(Instant now, const Facts& facts, std::span<tracking::Applicant> applicants);

  [[nodiscard]] Rung base() const { return base_; }
  // Where joiners begin.
  [[nodiscard]] Rung entry() const { return entry_; }

 private:
  struct Guest;
  using Guests = std::span<Guest>;

  [[nodiscard]] Guest guest_of(Instant now, const Facts& facts, tracking::Applicant& applicant) const;
  [[nodiscard]] std::vector<Guest> line_up(Instant now, const Facts& facts,
                                           std::span<tracking::Applicant> applicants) const;
  static void call_hosts(const Facts& facts, Rung rung, double captives, Guests guests);
  void follow_uplinks(Instant now, Guests guests);
  void follow_delivery(Instant now, Guests guests);
  [[nodiscard]] static Places empty_places(const Facts& facts, Guests guests, double booking);
  void choose_base(Instant now, const Level& level, const Places& to_rise, const Places& to_stay,
                   Guests guests);
  void choose_entry(Instant now, const Facts& facts, const Places& empty, Guests guests);
  void lift(const Level& level, Places places, Guests guests) const;
  void spread_falls(Guests guests) const;
  void grant(Instant now, Rung lent, Guests guests) const;
  void call_carriers(const Level& level, Places places, Guests guests) const;
  void trace(Instant now, const Facts& facts, Guests guests) const;

  Booking booking_;                           // The whole shard's. It moves viewers.
  std::array<Booking, kMaxRungs + 1> rungs_;  // A rung's own only halts climbs.
  Rung base_ = kWholeStream;
  Rung entry_ = kWholeStream;
  Instant base_fell_ = kLongAgo;
  Instant updated_ = kLongAgo;
};

}  // namespace mixcast
