#include "lab/strategy/ablations.h"

#include <gtest/gtest.h>

namespace mixcast::lab {
namespace {

TEST(Greedy, StrandsANeedThatTheFlowServes) {
  const schedule::Problem problem{.suppliers = 2,
                                  .needs = {{1, 1001}, {1, 1000}},
                                  .routes = {{0, 0, 10}, {0, 1, 20}, {1, 0, 10}},
                                  .tiers = {{0, 1, 0}, {1, 1, 0}}};
  const auto greedy = assign_greedily(problem);
  ASSERT_EQ(greedy.size(), 1U);
  EXPECT_EQ(std::pair(greedy[0].need, greedy[0].supplier), std::pair(0, 0));
  EXPECT_EQ(schedule::assign(problem).size(), 2U);
}

}  // namespace
}  // namespace mixcast::lab
