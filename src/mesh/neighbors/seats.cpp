#include "mesh/neighbors/seats.h"

#include <algorithm>
#include <utility>

namespace mixcast {

bool Seats::available(Instant now, NeighborId neighbor, SeatUse use) const {
  if (held_by(now, neighbor) || seats_ > std::ssize(until_)) return true;
  const auto taken = [&](Instant until) { return now < until; };
  return seats_ - std::ranges::count_if(until_, taken) - std::ranges::count_if(vacated_, taken) >
         static_cast<int>(use);
}

bool Seats::take(Instant now, NeighborId neighbor, SeatUse use, Duration span) {
  if (!available(now, neighbor, use)) return false;
  until_[neighbor.link] = std::max(until_[neighbor.link], now + span);
  return true;
}

void Seats::extend(NeighborId neighbor, Instant until) {
  if (until_[neighbor.link] != kLongAgo) until_[neighbor.link] = std::max(until_[neighbor.link], until);
}

void Seats::vacate(Instant now, NeighborId neighbor) {
  vacated_.push_back(std::exchange(until_[neighbor.link], kLongAgo));
  std::erase_if(vacated_, [&](Instant until) { return until <= now; });
}

void Seats::note_outage(Instant since, Instant now) {
  for (std::vector<Instant>* list : {&until_, &vacated_}) {
    for (Instant& until : *list) {
      if (until > since) until = std::max(until, std::min(until + (now - since), now + kSeatCooling));
    }
  }
}

}  // namespace mixcast
