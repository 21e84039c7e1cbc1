#include "mesh/neighbors/poll.h"

namespace mixcast {

Rate polled_rate(std::span<Neighbor* const> neighbors) {
  std::vector<Rate> rates;
  for (const Neighbor* neighbor : neighbors) {
    if (neighbor->status_heard) rates.push_back(neighbor->offer.stream_rate);
  }
  if (rates.empty()) return {};
  const auto median = rates.begin() + (std::ssize(rates) - 1) / 2;
  std::ranges::nth_element(rates, median);
  return *median;
}

bool is_stuck(SegmentId segment, std::span<Neighbor* const> neighbors) {
  int receivers = 0;
  int holders = 0;
  for (const Neighbor* neighbor : neighbors) {
    if (neighbor->served_lanes == 0) continue;
    ++receivers;
    // An advert reaches back 64 segments.
    holders += neighbor->holdings.has(segment) || neighbor->holdings.newest - segment >= 64;
  }
  return 4 * holders <= receivers;
}

}  // namespace mixcast
