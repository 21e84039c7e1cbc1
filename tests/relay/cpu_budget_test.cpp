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
  CpuBudget budget_{0.004};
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

TEST_F(CpuBudgetTest, ARushThatFitsFindsRoomToItsEnd) {
  hold(1s, {});
  for (int joins = 40; joins <= 160; joins += 40) {
    hold(250ms, {.busy = joins * 0.002, .streams = joins - 20.0, .joins = 1U * joins, .unserved = 20});
    EXPECT_NEAR(budget_.room_for_joiners(0.7), 175 - joins, 5);
  }
}

TEST_F(CpuBudgetTest, BacklogsMakeAStreamLookNeitherCheapNorDear) {
  hold(1min, {.busy = 0.2, .streams = 50});
  hold(2s, {.busy = 0.6, .streams = 100, .worked = 400});

  EXPECT_NEAR(budget_.room(0.7), 75, 1);
}

TEST_F(CpuBudgetTest, AnotherThreadOnTheCoreTakesItsRoom) {
  hold(1min, {.busy = 0.4, .streams = 100, .busy_beside = 0.2});

  EXPECT_NEAR(budget_.room(0.7), 25, 1);
}

TEST_F(CpuBudgetTest, MembersWhoNeverTakeVideoKeepNobodyOutForLong) {
  hold(1s, {});
  hold(11s, {.joins = 500, .unserved = 500});

  EXPECT_EQ(budget_.pending(), 0);
}

}  // namespace
}  // namespace mixcast
