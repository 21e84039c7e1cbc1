#include "protocol/schedule/repair_plan.h"

#include <algorithm>

namespace mixcast::schedule {
namespace {

// Above any wait, so that a packet is left unordered only when nobody has room for it.
constexpr int kUnmetCost = 100'000;

int cost_of(Duration span) { return static_cast<int>(to_ms(span)); }

// Tiers of 2, 4, 8, ... packets follow a queue's rising wait closely enough, with few arcs.
void add_tiers(int supplier, const RepairSnapshot::Neighbor& neighbor, std::vector<Tier>& tiers) {
  for (int ahead = neighbor.queued, size = 2; ahead < neighbor.room; ahead += size, size *= 2) {
    const int units = std::min(size, neighbor.room - ahead);
    tiers.push_back({supplier, units, cost_of(neighbor.packet_time * (ahead + units / 2))});
  }
}

}  // namespace

std::vector<Share> plan_repairs(const RepairSnapshot& snapshot, Solver solve) {
  Problem problem{.suppliers = static_cast<int>(snapshot.neighbors.size())};
  for (const auto& deficit : snapshot.deficits) {
    problem.needs.push_back({deficit.packets, kUnmetCost - 10 * cost_of(deficit.time_left)});
  }
  for (int i = 0; i < problem.suppliers; ++i) add_tiers(i, snapshot.neighbors[i], problem.tiers);
  for (const auto& option : snapshot.options) {
    if (option.wait > snapshot.deficits[option.deficit].time_left) continue;
    problem.routes.push_back({option.deficit, option.neighbor, cost_of(option.wait)});
  }
  return solve(problem);
}

}  // namespace mixcast::schedule
