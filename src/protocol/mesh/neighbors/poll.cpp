#include "protocol/mesh/neighbors/poll.h"

#include "protocol/mesh/tuning.h"

namespace mixcast {
namespace {

// The most that more than `share` of them say, and at least `quorum`. Zero if there are too few.
template <typename T, typename Vote>
T more_than(double share, std::span<const Neighbor* const> neighbors, std::size_t quorum, Vote vote) {
  std::vector<T> votes;
  for (const Neighbor* neighbor : neighbors) {
    if (neighbor->status_heard) votes.push_back(std::invoke(vote, *neighbor));
  }
  const std::size_t rank = std::max<std::size_t>(votes.size() * share, quorum - 1);
  if (rank >= votes.size()) return {};
  std::ranges::nth_element(votes, votes.begin() + rank, std::greater{});
  return votes[rank];
}

}  // namespace

Rate polled_rate(std::span<const Neighbor* const> neighbors) {
  return more_than<Rate>(0.5, neighbors, 1,
                         [](const Neighbor& neighbor) { return neighbor.offer.stream_rate; });
}

Duration polled_alarm(std::span<const Neighbor* const> neighbors) {
  Neighbors proven{neighbors.begin(), neighbors.end()};
  std::erase_if(proven, [](const Neighbor* each) { return !each->path.has_delivered(); });
  return std::max(more_than<Duration>(0.5, neighbors, 3, &Neighbor::alarm),
                  more_than<Duration>(0.4, proven, 3, &Neighbor::alarm));
}

bool polled_cheats(std::span<const Neighbor* const> neighbors) {
  const auto cheated =
      std::ranges::count_if(neighbors, [](const Neighbor* each) { return each->offer.cheated; });
  return cheated >= std::max<int>(neighbors.size() / 4, 3);
}

// Captives starve for lack of open hosts, so they say nothing about the mesh.
int count_starving(Instant now, std::span<const Neighbor* const> neighbors) {
  return std::ranges::count_if(neighbors, [&](const Neighbor* each) {
    return !each->offer.plays && !each->offer.captive && now - each->opened > tuning::kLongWait;
  });
}

}  // namespace mixcast
