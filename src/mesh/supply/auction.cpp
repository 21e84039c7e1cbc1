#include "mesh/supply/auction.h"

#include "mesh/tuning.h"

namespace mixcast {
namespace {

using wire::Standing;

bool ranks_before(const Auction::Place& a, const Auction::Place& b) {
  const auto key = [](const Auction::Place& place) {
    return std::tuple{place.standing == Standing::kEvicted, -place.score(), place.since, place.order.lane,
                      place.neighbor.link};
  };
  return key(a) < key(b);
}

}  // namespace

void Auction::set_room(Room normal, Room urgent) {
  normal_ = normal;
  urgent_ = urgent;
}

bool Auction::admits(const Neighbor& bidder, const wire::StandingOrder& order, int handicap) const {
  if (order.urgent && urgent_room(bidder) > 0) return true;
  const wire::Bid least = price(bidder, handicap);
  return (order.urgent ? urgent_bid(order.bid) : order.bid) >= least && least < UINT8_MAX;
}

wire::Bid Auction::price(const Neighbor& bidder, int handicap) const {
  if (normal_room(bidder) > 0) return contested_ && bidder.credit.ceiling < reserve_ ? reserve_ : 0;
  return to_beat_ ? std::clamp<int>(*to_beat_ + handicap, least_price_, UINT8_MAX) : UINT8_MAX;
}

Auction::Place* Auction::find(NeighborId neighbor, wire::Lane lane) {
  const auto found = std::ranges::find_if(
      places_, [&](const Place& place) { return place.neighbor == neighbor && place.order.lane == lane; });
  return found == places_.end() ? nullptr : &*found;
}

void Auction::add(const Place& place) { places_.push_back(place); }

void Auction::give_up(Instant now, Neighbor& holder, wire::Lane lane) {
  holder.served_lanes &= ~(1U << lane);
  remove(holder.id, lane);
  last_loss_ = now;
}

void Auction::remove(NeighborId neighbor, wire::Lane lane) {
  std::erase_if(places_,
                [&](const Place& place) { return place.neighbor == neighbor && place.order.lane == lane; });
}

void Auction::settle(Instant now, Neighborhood& neighbors) {
  drop_lapsed(now, neighbors);
  if (!std::ranges::is_sorted(places_, ranks_before)) std::ranges::sort(places_, ranks_before);

  least_price_ = now < reserved_until_ ? reserve_ : 1;
  taken_ = {};
  to_beat_.reset();
  wire::Few<NeighborId, kViewerSeats> hosts;  // A server's room is never bound by hosts.
  for (Place& place : places_) {
    place.rank = static_cast<double>(&place - places_.data()) / static_cast<double>(places_.size());
    if (place.standing == Standing::kEvicted || place.order.until != wire::kNoEnd) continue;

    const bool new_host = hosts.size() < hosts.capacity() && std::ranges::count(hosts, place.neighbor) == 0;
    const Room needed{taken_.places + 1, taken_.hosts + (new_host ? 1 : 0)};
    const auto fits = [&](Room room) {
      return needed.places <= room.places && (!new_host || needed.hosts <= room.hosts);
    };
    const Standing standing = fits(normal_)   ? Standing::kGranted
                              : fits(urgent_) ? Standing::kCrowded
                                              : Standing::kEvicted;
    if (std::exchange(place.standing, standing) != standing) {
      Neighbor& receiver = *neighbors.find(place.neighbor);
      MIXCAST_TRACE("place.changed", {"lane", place.order.lane}, {"peer", receiver.peer},
                    {"standing", name_of(standing)}, {"bid", place.order.bid}, {"room", normal_.places});
      neighbors.send_status(receiver);
    }

    if (standing == Standing::kEvicted) {
      place.since = now;
      continue;
    }
    taken_ = needed;
    if (new_host) hosts.push_back(place.neighbor);
    if (standing == Standing::kGranted)
      to_beat_ = place.score() + static_cast<int>(place.order.bid * (tuning::kOutbid - 1)) + 4;
  }
  note_contest(now);
}

// A place that relays have just been competing for is not left to a bidder that has failed its audit.
void Auction::note_contest(Instant now) {
  const auto relays =
      std::ranges::count_if(places_, [&](const Place& place) { return place.order.bid >= reserve_; });
  if (relays >= normal_.places) contested_until_ = now + 2 * tuning::kSearchPeriod;
  contested_ = now < contested_until_;
}

void Auction::end_grace(Instant now, Neighborhood& neighbors) {
  const auto oldest = std::ranges::find(places_, Standing::kEvicted, &Place::standing);
  if (oldest == places_.end()) return;
  oldest->since = kLongAgo;
  drop_lapsed(now, neighbors);
}

int Auction::room_for(const Neighbor& bidder, Room room) const {
  if (bidder.served_lanes == 0 && taken_.hosts >= room.hosts) return 0;
  return std::max(room.places - taken_.places, 0);
}

void Auction::drop_lapsed(Instant now, Neighborhood& neighbors) {
  for (Place& place : places_) {
    Neighbor* neighbor = neighbors.find(place.neighbor);
    if (neighbor == nullptr) continue;
    // Credit that runs out must not wait for the bidder's next status, which it could withhold.
    place.order.bid = std::min(place.order.bid, neighbor->credit.highest(place.order.lane));
    const bool was_silent = std::exchange(place.silent, silent(*neighbor, neighbors));
    if (place.silent && !was_silent) reserved_until_ = now + tuning::kSuccession;
    if (place.silent) last_loss_ = now;
    const bool evicted =
        place.standing == Standing::kEvicted && (place.silent || now - place.since > tuning::kEvictionGrace);
    if (evicted || !neighbor->credit.allows(place.order.lane, neighbor->served_lanes) ||
        now - neighbor->status_heard.value_or(kLongAgo) > tuning::kLease) {
      MIXCAST_TRACE("place.lapsed", {"lane", place.order.lane}, {"peer", neighbor->peer},
                    {"evicted", evicted});
      neighbor->served_lanes &= ~(1U << place.order.lane);
      neighbors.send_status(*neighbor);
    } else {
      neighbors.seats().keep(neighbor->id, now + 2 * tuning::kStatusPeriod);
    }
  }
  std::erase_if(places_, [&](const Place& place) {
    const Neighbor* neighbor = neighbors.find(place.neighbor);
    return neighbor == nullptr || (neighbor->served_lanes >> place.order.lane & 1) == 0;
  });
}

}  // namespace mixcast
