#include "lab/strategy/ablations.h"

#include <algorithm>
#include <numeric>

#include "protocol/mesh/segments/layout.h"

namespace mixcast::lab {
namespace {

using namespace schedule;

struct Greedy final : Conduct {
  [[nodiscard]] Solver solver() const override { return assign_greedily; }
};

struct Unmixed final : Conduct {
  [[nodiscard]] bool mixes() const override { return false; }
};

// The cheapest route and tier that are left for one more unit of the need. False if going short costs less.
bool assign_unit(const Problem& problem, int need, std::vector<Tier>& tiers, std::vector<int>& flows) {
  int least = problem.needs[need].unmet_cost;
  std::pair<int*, Tier*> best{};
  for (std::size_t i = 0; i < problem.routes.size(); ++i) {
    const Route& route = problem.routes[i];
    if (route.need != need) continue;
    for (Tier& tier : tiers) {
      if (tier.supplier != route.supplier || tier.units == 0 || route.cost + tier.cost >= least) continue;
      least = route.cost + tier.cost;
      best = {&flows[i], &tier};
    }
  }
  if (best.first == nullptr) return false;
  ++*best.first;
  --best.second->units;
  return true;
}

}  // namespace

std::shared_ptr<Conduct> ablation(std::string_view strategy) {
  if (strategy == "greedy") return std::make_shared<Greedy>();
  if (strategy == "unmixed") return std::make_shared<Unmixed>();
  return nullptr;
}

void make_fair(std::string_view strategy, Scenario& scenario) {
  if (strategy != "unmixed") return;
  const auto widen = [](auto&... rates) { ((rates = rates * kSealCost), ...); };
  widen(scenario.origin.min_upload, scenario.origin.upload_per_viewer);
  for (ViewerClass& kind : scenario.audience.classes)
    widen(kind.upload.low, kind.upload.high, kind.download.low, kind.download.high);
}

std::vector<Share> assign_greedily(const Problem& problem) {
  std::vector<int> needs(problem.needs.size());
  std::iota(needs.begin(), needs.end(), 0);
  std::ranges::stable_sort(needs, std::greater{}, [&](int need) { return problem.needs[need].unmet_cost; });
  std::vector<Tier> tiers = problem.tiers;
  std::vector<int> flows(problem.routes.size());
  for (const int need : needs) {
    for (int left = problem.needs[need].units; left > 0 && assign_unit(problem, need, tiers, flows);) --left;
  }
  std::vector<Share> shares;
  for (std::size_t i = 0; i < flows.size(); ++i) {
    if (flows[i] > 0) shares.push_back({problem.routes[i].need, problem.routes[i].supplier, flows[i]});
  }
  return shares;
}

}  // namespace mixcast::lab
