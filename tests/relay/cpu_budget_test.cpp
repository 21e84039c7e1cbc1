#include "edge/shard/cpu_budget.h"

#include <gtest/gtest.h>

namespace mixcast {
namespace {

class CpuBudgetTest : public testing::Test {
 protected:
  void hold(Duration span, const CpuBudget::Sample& sample) {
    for (; span > 0s; span -= 250ms) budget_.update(now_ += 250ms, sample);
  }

  Instant now_;
  CpuBudget budget_;
};

TEST_F(CpuBudgetTest, RoomFollowsFromWhatAStreamCosts) {
  hold(1min, {.busy = 0.4, .streams = 100});
  EXPECT_NEAR(budget_.room(0.7), 75, 1);

  hold(1s, {.busy = 0.8, .streams = 100});
  EXPECT_LT(budget_.room(0.7), 0);
}

TEST_F(CpuBudgetTest, ALullMakesLittleRoom) {
  hold(1min, {.busy = 0.7, .streams = 175});
  hold(1s, {.busy = 0.5, .streams = 175});

  EXPECT_LT(budget_.room(0.7), 6);
}

TEST_F(CpuBudgetTest, AJoinerKeepsItsPlaceUntilItIsServed) {
  hold(1s, {});
  hold(5s, {.joins = 50, .unserved = 30});
  EXPECT_EQ(budget_.pending(), 30);

  hold(1s, {.joins = 50});
  EXPECT_EQ(budget_.pending(), 0);
}

TEST_F(CpuBudgetTest, MembersWhoNeverTakeVideoKeepNobodyOutForLong) {
  hold(1s, {});
  hold(11s, {.joins = 500, .unserved = 500});

  EXPECT_EQ(budget_.pending(), 0);
}

}  // namespace
}  // namespace mixcast
