#include "protocol/mesh/supply/auction.h"

#include "protocol/mesh/tuning.h"

namespace mixcast {
namespace {

using wire::Standing;

// An urgent order of any sharer passes this, and that of a viewer who shares nothing does not.
constexpr int kMarginOfChoked = urgent_bid(tuning::kPlayingBid - 1) + 1 - tuning::kPlayingBid;

constexpr std::size_t kFewPlaces = 32;

bool is_choked(const Neighbor& holder, Instant clock) {
  return holder.path.liveness().fresh() < holder.path.heard() &&
         clock - holder.path.heard() < tuning::kIdleStatusPeriod;
}

Auction::Claim claim_of(const Neighbor& neighbor) {
  return {neighbor.offer.plays, std::popcount(neighbor.served_lanes), kLongAgo - neighbor.opened};
}

bool ranks_before(const Auction::Place& a, const Auction::Place& b) {
  const auto key = [](const Auction::Place& place) {
    return std::tuple{place.standing != Standing::kEvicted, place.score(), place.claim, -place.order.lane,
                      -place.neighbor.link};
  };
  return key(a) > key(b);
}

auto held_by(const Neighbor& holder, wire::Lane lane) {
  return [id = holder.id, lane](const Auction::Place& place) {
    return place.neighbor == id && place.order.lane == lane;
  };
}

}  // namespace

bool Auction::admits(const Neighbor& bidder, const wire::StandingOrder& order, Handicap handicap) const {
  if (order.urgent && urgent_room(bidder) > 0) return true;
  const wire::Bid least = price(bidder, handicap);
  return (order.urgent ? urgent_bid(order.bid) : order.bid) >= least && least < UINT8_MAX;
}

wire::Bid Auction::price(const Neighbor& bidder, Handicap handicap) const {
  if (normal_room(bidder) > 0) return contested_ && credits_[bidder].ceiling < reserve_ ? reserve_ : 0;
  const std::optional<int> to_beat = has_seat(bidder, rooms_.normal) ? to_beat_ : seat_to_beat_;
  if (!to_beat) return UINT8_MAX;
  const Neighbor* rival = bidder.served_lanes != 0 ? neighbors_.find(lowest_) : nullptr;
  const bool wins_tie = rival != nullptr && !rival->offer.plays && claim_of(bidder) > claim_of(*rival);
  return std::clamp<int>(handicap.least_bid_for(*to_beat - (wins_tie ? 1 : 0)), least_price_, UINT8_MAX);
}

const Auction::Place* Auction::find(const Neighbor& holder, wire::Lane lane) const {
  return wire::contains(held_[holder], lane) ? &places_[position(holder, lane)] : nullptr;
}

std::size_t Auction::position(const Neighbor& holder, wire::Lane lane) const {
  const auto search = [&] { return std::ranges::find_if(places_, held_by(holder, lane)) - places_.begin(); };
  if (places_.size() <= kFewPlaces) return search();
  const std::size_t key = std::size_t{holder.id.link} * wire::kLanes + lane;
  positions_.resize(std::max(positions_.size(), key + 1));
  std::uint32_t& last = positions_[key];
  if (last >= places_.size() || !held_by(holder, lane)(places_[last])) last = search();
  return last;
}

void Auction::add(Instant now, const Neighbor& bidder, const wire::StandingOrder& order, Handicap handicap) {
  places_.push_back({.neighbor = bidder.id, .order = order, .handicap = handicap, .since = now});
  held_[bidder] |= wire::only(order.lane);
  settle(now);
}

void Auction::update(const Neighbor& holder, const wire::StandingOrder& order, Handicap handicap) {
  Place& place = places_[position(holder, order.lane)];
  place.order.bid = order.bid;
  place.order.lean = order.lean;
  place.order.until = order.until;
  place.handicap = handicap;
}

void Auction::remove(const Neighbor& holder, wire::Lane lane) {
  std::erase_if(places_, held_by(holder, lane));
  held_[holder] &= ~wire::only(lane);
}

void Auction::give_up(Instant now, const Neighbor& holder, wire::Lane lane) {
  remove(holder, lane);
  last_loss_ = now;
}

void Auction::settle(Instant now) {
  drop_lapsed(now);
  if (!std::ranges::is_sorted(places_, ranks_before)) std::ranges::sort(places_, ranks_before);

  least_price_ = now < reserved_until_ ? reserve_ : 0;
  taken_ = {};
  to_beat_.reset();
  seat_to_beat_.reset();
  hosts_.clear();
  for (Place& place : places_) {
    place.rank = static_cast<double>(&place - places_.data()) / static_cast<double>(places_.size());
    if (place.standing == Standing::kEvicted || place.ends()) continue;

    const bool new_host =
        hosts_.size() < hosts_.capacity() && std::ranges::count(hosts_, place.neighbor) == 0;
    const Room needed{taken_.places + 1, taken_.hosts + (new_host ? 1 : 0)};
    const auto fits = [&](Room room) {
      return needed.places <= room.places && (!new_host || needed.hosts <= room.hosts);
    };
    const Standing standing = fits(rooms_.normal)   ? Standing::kGranted
                              : fits(rooms_.urgent) ? Standing::kCrowded
                                                    : Standing::kEvicted;
    if (std::exchange(place.standing, standing) != standing) {
      const Neighbor& receiver = *neighbors_.find(place.neighbor);
      MIXCAST_TRACE("place.changed", {"lane", place.order.lane}, {"peer", receiver.peer},
                    {"standing", name_of(standing)}, {"bid", place.order.bid},
                    {"room", rooms_.normal.places});
      neighbors_.send_status(receiver);
    }

    if (standing == Standing::kEvicted) {
      place.since = now;
      continue;
    }
    taken_ = needed;
    if (new_host) hosts_.push_back(place.neighbor);
    if (standing != Standing::kGranted) continue;
    to_beat_ = place.score() + (place.choked ? kMarginOfChoked : margin_over(place.order.bid));
    lowest_ = place.neighbor;
    if (new_host || neighbors_.rung() == kWholeStream) seat_to_beat_ = to_beat_;
  }
  note_contest(now);
}

// A place that relays have just been competing for is not left to a bidder that has failed its audit.
void Auction::note_contest(Instant now) {
  const auto relays =
      std::ranges::count_if(places_, [&](const Place& place) { return place.order.bid >= reserve_; });
  if (relays >= rooms_.normal.places) contested_until_ = now + 2 * tuning::kSearchPeriod;
  contested_ = now < contested_until_;
}

void Auction::end_grace(Instant now) {
  auto going = std::ranges::find(places_, Standing::kEvicted, &Place::standing);
  if (going == places_.end()) going = std::ranges::find_if(places_, &Place::ends);
  if (going == places_.end()) return;
  going->standing = Standing::kEvicted;
  going->since = kLongAgo;
  drop_lapsed(now);
}

// Seats run out before upload only in a ladder, whose low rungs have thin lanes and share the seats. Without
// one a host is priced like a place: see journal/seats-before-upload.md.
bool Auction::has_seat(const Neighbor& bidder, Room room) const {
  if (neighbors_.rung() == kWholeStream) return held_[bidder] != 0 || taken_.hosts < room.hosts;
  return std::ranges::find(hosts_, bidder.id) - hosts_.begin() < room.hosts;
}

int Auction::room_for(const Neighbor& bidder, Room room) const {
  return has_seat(bidder, room) ? std::max(room.places - taken_.places, 0) : 0;
}

void Auction::drop_lapsed(Instant now) {
  for (Place& place : places_) {
    const Neighbor* holder = neighbors_.find(place.neighbor);
    if (holder == nullptr) continue;
    // Credit that runs out must not wait for the bidder's next status, which it could withhold.
    place.order.bid = std::min(place.order.bid, credits_[*holder].highest(place.order.lane));
    place.claim = claim_of(*holder);
    const bool was_silent = std::exchange(place.silent, neighbors_.suspects(*holder, cadence_));
    place.choked = place.silent && is_choked(*holder, neighbors_.clock().now());
    if (place.choked) place.order.bid = std::min<wire::Bid>(place.order.bid, tuning::kPlayingBid);
    if (place.silent && !was_silent) reserved_until_ = now + tuning::kSuccession;
    if (place.silent) last_loss_ = now;
    const bool evicted =
        place.standing == Standing::kEvicted && (place.silent || now - place.since > tuning::kEvictionGrace);
    if (evicted || !credits_[*holder].allows(place.order.lane, held_[*holder]) ||
        now - holder->status_heard.value_or(kLongAgo) > tuning::kLease) {
      MIXCAST_TRACE("place.lapsed", {"lane", place.order.lane}, {"peer", holder->peer}, {"evicted", evicted});
      held_[*holder] &= ~wire::only(place.order.lane);
      neighbors_.send_status(*holder);
    }
  }
  std::erase_if(places_, [&](const Place& place) {
    const Neighbor* holder = neighbors_.find(place.neighbor);
    return holder == nullptr || !wire::contains(held_[*holder], place.order.lane);
  });
}

}  // namespace mixcast
