#include "edge/tracker/seat_registry.h"

namespace mixcast::tracking {

using Step = SeatClaim::Step;

// Eight renewals in a row, which is about a minute, and after that a twentieth of the time.
constexpr Duration kOverlapPeriod = 5min;
constexpr int kOverlapsInARow = 8;

bool SeatRegistry::hear(Instant now, const Door& door, const SeatClaim& claim) {
  Seat& seat = seats_[claim.seat];
  const auto is_this_door = [&](const Place& place) { return place.door.id == door.id; };
  const bool returns = claim.step == Step::kStay && std::ranges::none_of(seat.places, is_this_door);
  // A door gives a seat to one holder at a time.
  std::erase_if(seat.places, [&](const Place& place) { return is_this_door(place) || now >= place.until; });
  if (claim.step == Step::kLeave) return true;
  if (!seat.admits(now, door, claim, returns) || (door.by_http && !seat.admits_stream(now, claim)))
    return false;
  if (std::exchange(seat.holder, claim.holder) != claim.holder) seat.places.clear();
  const bool stays = claim.step == Step::kStay;
  std::erase_if(seat.places, [&](const Place& place) { return stays && place.door.by_http == door.by_http; });
  seat.places.push_back({door, now + kSeatLease, stays, claim.site});
  if (!door.by_http) std::tie(seat.pass_holder, seat.pass_door) = std::pair{claim.holder, door.id};
  return true;
}

bool SeatRegistry::Seat::admits(Instant now, const Door& door, const SeatClaim& claim, bool returns) {
  const bool stays = claim.step == Step::kStay;
  if (claim.holder != holder) {
    // After a tracker's restart, a newcomer may be heard before the viewer that has watched all along.
    if (stays ? std::ranges::any_of(places, &Place::stays) : !places.empty()) return false;
  } else if (std::ranges::any_of(places, [&](const Place& each) {
               return each.stays && each.door.by_http == door.by_http;
             })) {
    TokenBucket trial = handovers;
    return take_handover(now, returns ? handovers : trial);
  }
  // A pass outlasts its holder's goodbye. Each door limits the handovers among its own viewers.
  return door.by_http || claim.holder == pass_holder || door.id == pass_door || take_handover(now, handovers);
}

bool SeatRegistry::Seat::admits_stream(Instant now, const SeatClaim& claim) {
  const auto plays_elsewhere = [&](const Place& each) {
    return !each.door.by_http && each.stays && each.site != 0 && each.site != claim.site;
  };
  if (claim.site == 0 || std::ranges::none_of(places, plays_elsewhere)) return true;
  TokenBucket trial = overlaps;
  return (claim.step == Step::kStay ? overlaps : trial)
      .take(now, 1, 1 / to_seconds(kOverlapPeriod), kOverlapsInARow * kOverlapPeriod);
}

void SeatRegistry::sweep(Instant now, double share) {
  auto seat = seats_.lower_bound(sweep_cursor_);
  for (auto left = static_cast<int>(share * static_cast<double>(seats_.size())) + 1;
       left > 0 && seat != seats_.end(); --left) {
    const bool is_held =
        std::ranges::any_of(seat->second.places, [&](const Place& each) { return now < each.until; });
    seat = is_held || seat->second.handovers.level(now) < 1 ? std::next(seat) : seats_.erase(seat);
  }
  sweep_cursor_ = seat == seats_.end() ? 0 : seat->first;
}

}  // namespace mixcast::tracking
