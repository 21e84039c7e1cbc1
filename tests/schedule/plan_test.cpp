#include <gtest/gtest.h>

#include <algorithm>

#include "base/random.h"
#include "protocol/schedule/lane_plan.h"
#include "protocol/schedule/repair_plan.h"

namespace mixcast::schedule {
namespace {

constexpr int kInfeasible = INT_MAX;

// The cost of sending so many units along each route.
int cost_of(const Problem& problem, const std::vector<int>& units) {
  std::vector<Need> unmet = problem.needs;
  std::vector<int> load(problem.suppliers);
  int cost = 0;
  for (std::size_t i = 0; i < units.size(); ++i) {
    const Route& route = problem.routes[i];
    cost += units[i] * route.cost;
    unmet[route.need].units -= units[i];
    load[route.supplier] += units[i];
  }
  for (const Tier& tier : problem.tiers) {
    const int taken = std::min(tier.units, load[tier.supplier]);
    cost += taken * tier.cost;
    load[tier.supplier] -= taken;
  }
  for (const Need& need : unmet) cost += need.units * need.unmet_cost;
  const bool feasible = std::ranges::max(load) == 0 && std::ranges::min(unmet, {}, &Need::units).units >= 0;
  return feasible ? cost : kInfeasible;
}

int least_cost(const Problem& problem, std::vector<int>& units) {
  if (units.size() == problem.routes.size()) return cost_of(problem, units);
  int least = kInfeasible;
  for (int count = 0; count <= problem.needs[problem.routes[units.size()].need].units; ++count) {
    units.push_back(count);
    least = std::min(least, least_cost(problem, units));
    units.pop_back();
  }
  return least;
}

Problem small_problem(Random& random) {
  const auto draw = [&](int bound) { return static_cast<int>(random.below(bound)); };
  Problem problem{.suppliers = 1 + draw(3)};
  problem.needs.resize(1 + draw(3));
  for (int need = 0; need < std::ssize(problem.needs); ++need) {
    problem.needs[need] = {draw(4), 20 + draw(100)};
    for (int supplier = 0; supplier < problem.suppliers; ++supplier) {
      if (random.chance(0.7)) problem.routes.push_back({need, supplier, draw(60)});
    }
  }
  for (int supplier = 0; supplier < problem.suppliers; ++supplier) {
    for (int tiers = draw(3), cost = 0; tiers > 0; --tiers)
      problem.tiers.push_back({supplier, draw(3), cost += draw(30)});
  }
  return problem;
}

TEST(Assignment, IsAsCheapAsTheBestOfAllPlans) {
  Random random{1};
  for (int trial = 0; trial < 2000; ++trial) {
    const Problem problem = small_problem(random);
    std::vector<int> units(problem.routes.size());
    for (const Share& share : assign(problem)) {
      const auto same = [&](const Route& route) {
        return route.need == share.need && route.supplier == share.supplier;
      };
      units.at(std::ranges::find_if(problem.routes, same) - problem.routes.begin()) = share.units;
    }
    std::vector<int> scratch;
    ASSERT_EQ(cost_of(problem, units), least_cost(problem, scratch)) << "trial " << trial;
  }
}

TEST(RepairPlan, GivesScarceRoomToTheNearestDeadline) {
  const auto shares = plan_repairs({.deficits = {{2, 900ms}, {2, 300ms}},
                                    .neighbors = {{2, 4ms}},
                                    .options = {{0, 0, 50ms}, {1, 0, 50ms}}});
  ASSERT_EQ(shares.size(), 1);
  EXPECT_EQ(shares[0].need, 1);
}

TEST(RepairPlan, OrdersNothingThatWouldComeTooLate) {
  EXPECT_TRUE(
      plan_repairs({.deficits = {{1, 40ms}}, .neighbors = {{9, 4ms}}, .options = {{0, 0, 50ms}}}).empty());
}

TEST(RepairPlan, SpreadsALargeDeficitOnceTheNearestNeighborWouldQueue) {
  const auto shares = plan_repairs({.deficits = {{16, 1s}},
                                    .neighbors = {{30, 10ms}, {30, 10ms}},
                                    .options = {{0, 0, 30ms}, {0, 1, 80ms}}});
  ASSERT_EQ(shares.size(), 2);
  EXPECT_GT(shares[0].units, shares[1].units);
}

TEST(LanePlan, LeavesAContestedPlaceToTheLaneThatHasNoOther) {
  const auto shares = plan_lanes(
      {.weights = {5, 1}, .neighbors = {{1}, {1}}, .options = {{0, 0, 50ms}, {0, 1, 300ms}, {1, 0, 200ms}}});
  ASSERT_EQ(shares.size(), 2);
  EXPECT_EQ(shares[0].supplier, 1);
  EXPECT_EQ(shares[1].supplier, 0);
}

}  // namespace
}  // namespace mixcast::schedule
