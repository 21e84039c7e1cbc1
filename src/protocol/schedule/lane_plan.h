#pragma once

#include <vector>

#include "base/units.h"
#include "protocol/schedule/assignment.h"

namespace mixcast::schedule {

struct LaneSnapshot {
  struct Neighbor {
    int room = 0;  // Lanes that it could supply, those that it already does included.
    // Each further lane from it counts as this much later: it queues there, and fails with the others.
    Duration sharing_penalty{};
  };
  struct Option {
    int lane = 0;
    int neighbor = 0;
    Duration age{};  // At which the lane's packets would arrive, plus the price of changing over.
  };

  // For each lane, how much its delay matters: more when others get that lane from us.
  std::vector<int> weights;
  std::vector<Neighbor> neighbors;
  std::vector<Option> options;
};

// A supplier for as many lanes as possible, with the least weighted age.
[[nodiscard]] std::vector<Share> plan_lanes(const LaneSnapshot& snapshot, Solver solve = assign);

}  // namespace mixcast::schedule
