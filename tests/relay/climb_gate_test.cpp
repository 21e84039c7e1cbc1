#include "edge/shard/climb_gate.h"

#include <gtest/gtest.h>

namespace mixcast {
namespace {

// 200 viewers in the lower of two rungs, at a shard of 100 Mbit/s.
class ClimbGateTest : public testing::Test {
 protected:
  // The top rung's terms after so long, if the steering sets that price.
  Level::Terms run_for(Duration span, Rate price, int joins_per_second = 0) {
    Level level;
    for (const Instant end = now_ + span; now_ < end; now_ += 1s) {
      facts_.joins += joins_per_second;
      level = gate_.limit(now_, {.rungs = {{Rate::kbps(3000), price}, {Rate::kbps(1000)}}}, facts_);
    }
    return level[kTopRung];
  }
  void SetUp() override { run_for(1s, Level::kUnaffordable); }

  Instant now_;
  ClimbGate gate_;
  ClimbGate::Facts facts_{
      .census = {.rungs = {{}, {.viewers = 200}}}, .viewers = 200, .capacity = Rate::kbps(100'000)};
};

TEST_F(ClimbGateTest, KeepsARungOutOfReachUntilACrowdHasArrived) {
  run_for(3s, Level::kUnaffordable, 10);

  EXPECT_EQ(run_for(10s, Rate{}, 10).price, Level::kUnaffordable);
  EXPECT_EQ(run_for(8s, Rate{}).price, Rate{});
}

TEST_F(ClimbGateTest, AdmitsFewToANewRungThoughNobodyHasAskedYet) {
  EXPECT_NEAR(run_for(1s, Rate{}).admitted * facts_.viewers, 5, 0.1);
}

TEST_F(ClimbGateTest, LargeLoansStopClimbsButNoStepDown) {
  run_for(1s, Rate{});
  facts_.loans = Rate::kbps(40'000);

  EXPECT_EQ(run_for(1s, Rate{}).admitted, 0);
  EXPECT_EQ(run_for(1s, Rate::kbps(5000)).price, Rate::kbps(5000));
}

}  // namespace
}  // namespace mixcast
