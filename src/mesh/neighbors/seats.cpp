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

// A seat that has lapsed meanwhile may have gone to another. So it counts again, but is not handed back.
void Seats::note_outage(Instant since, Instant now) {
  const auto delayed = [&](Instant until) {
    return until > since ? std::max(until, std::min(until + (now - since), now + kSeatCooling)) : until;
  };
  std::erase_if(vacated_, [&](Instant until) { return until <= since; });
  for (Instant& until : vacated_) until = delayed(until);
  for (Instant& until : until_) {
    if (until > now) {
      until = delayed(until);
    } else if (until > since) {
      vacated_.push_back(delayed(std::exchange(until, since - 1h)));
    }
  }
}

}  // namespace mixcast
