#include "mesh/neighbors/poll.h"

namespace mixcast {
namespace {

// The most that more than half of them say, and at least `quorum`. Zero if there are too few.
template <typename T, typename Vote>
T majority(std::span<const Neighbor* const> neighbors, std::size_t quorum, Vote vote) {
  std::vector<T> votes;
  for (const Neighbor* neighbor : neighbors) {
    if (neighbor->status_heard) votes.push_back(vote(*neighbor));
  }
  const std::size_t rank = std::max(votes.size() / 2, quorum - 1);
  if (rank >= votes.size()) return {};
  std::ranges::nth_element(votes, votes.begin() + rank, std::greater{});
  return votes[rank];
}

}  // namespace

Rate polled_rate(std::span<const Neighbor* const> neighbors) {
  return majority<Rate>(neighbors, 1, [](const Neighbor& neighbor) { return neighbor.offer.stream_rate; });
}

Duration polled_alarm(std::span<const Neighbor* const> neighbors) {
  return majority<Duration>(neighbors, 3, [](const Neighbor& neighbor) { return neighbor.alarm; });
}

}  // namespace mixcast
