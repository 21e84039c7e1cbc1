#include "protocol/mesh/neighbors/seats.h"

#include <algorithm>
#include <utility>

namespace mixcast {
namespace {

constexpr Instant kLapsed = kLongAgo + 1s;

std::ptrdiff_t taken(Instant now, const std::vector<Instant>& seats) {
  return std::ranges::count_if(seats, [&](Instant until) { return now < until; });
}

}  // namespace

bool Seats::available(Instant now, NeighborId neighbor, SeatUse use) const {
  return held_by(now, neighbor) || has_room(now, use);
}

bool Seats::has_room(Instant now, SeatUse use) const {
  if (seats_ > std::ssize(until_)) return true;
  return seats_ - taken(now, until_) - taken(now, vacated_) - taken(now, lapsed_) > static_cast<int>(use);
}

bool Seats::take(Instant now, NeighborId neighbor, SeatUse use, Duration span) {
  if (!available(now, neighbor, use)) return false;
  until_[neighbor.link] = std::max(until_[neighbor.link], now + span);
  return true;
}

void Seats::extend(Instant now, NeighborId neighbor, Instant until) {
  Instant& seat = until_[neighbor.link];
  if (seat == kLongAgo || until <= seat) return;
  const bool returns = seat <= now && now < until && seats_ <= std::ssize(until_);
  if (!returns || taken(now, until_) + taken(now, vacated_) <= seats_) seat = until;
}

void Seats::vacate(Instant now, NeighborId neighbor) {
  vacated_.push_back(std::exchange(until_[neighbor.link], kLongAgo));
  std::erase_if(vacated_, [&](Instant until) { return until <= now; });
}

// A seat that has lapsed meanwhile may have gone to another. So it counts again, but is not handed back.
void Seats::note_outage(Instant since, Instant now) {
  const auto delayed = [&](Instant until) {
    return until > since ? std::max(until, std::min(until + (now - since), now + kSeatCooling)) : until;
  };
  for (std::vector<Instant>* seats : {&vacated_, &lapsed_}) {
    std::erase_if(*seats, [&](Instant until) { return until <= since; });
    for (Instant& until : *seats) until = delayed(until);
  }
  for (Instant& until : until_) {
    if (until > now) {
      until = delayed(until);
    } else if (until > since) {
      lapsed_.push_back(delayed(std::exchange(until, kLapsed)));
    }
  }
}

}  // namespace mixcast
