#include "protocol/schedule/lane_plan.h"

#include <algorithm>

namespace mixcast::schedule {

std::vector<Share> plan_lanes(const LaneSnapshot& snapshot, Solver solve) {
  constexpr int kUnmetCost = 1'000'000;
  const int lanes = static_cast<int>(snapshot.weights.size());

  Problem problem{.suppliers = static_cast<int>(snapshot.neighbors.size())};
  for (const int weight : snapshot.weights) problem.needs.push_back({1, kUnmetCost + 10'000 * weight});
  for (int i = 0; i < problem.suppliers; ++i) {
    for (int taken = 0; taken < std::min(snapshot.neighbors[i].room, lanes); ++taken) {
      problem.tiers.push_back({i, 1, static_cast<int>(to_ms(snapshot.neighbors[i].sharing_penalty * taken))});
    }
  }
  for (const auto& option : snapshot.options) {
    const int cost = static_cast<int>(to_ms(option.age)) * snapshot.weights[option.lane];
    problem.routes.push_back({option.lane, option.neighbor, cost});
  }
  return solve(problem);
}

}  // namespace mixcast::schedule
