#include "platform/net/batcher.h"

#include <gtest/gtest.h>

namespace mixcast {
namespace {

class Batching : public ::testing::Test {
 protected:
  void take_turns(int count, Duration late, bool received) {
    for (int i = 0; i < count; ++i) {
      now = batcher.next_turn() + late;
      batcher.note_turn(now, received);
    }
  }
  [[nodiscard]] Duration period() const { return batcher.next_turn() - now; }

  Batcher batcher;
  Instant now;
};

TEST_F(Batching, WaitsForTheSocketUnlessDatagramsFlow) {
  EXPECT_FALSE(batcher.flowing());
  take_turns(1, 0ms, true);
  take_turns(3, 0ms, false);
  EXPECT_TRUE(batcher.flowing());
  take_turns(30, 0ms, false);
  EXPECT_FALSE(batcher.flowing());
}

TEST_F(Batching, TakesFewerTurnsWhileTheMachineIsShortOfCores) {
  take_turns(100, 0ms, true);
  EXPECT_EQ(period(), Batcher::kPeriod);
  take_turns(100, 4ms, true);
  EXPECT_EQ(period(), 16ms);
  take_turns(300, 0ms, true);
  EXPECT_LT(period(), Batcher::kPeriod + 500us);
}

}  // namespace
}  // namespace mixcast
