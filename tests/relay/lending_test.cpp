#include "edge/shard/lending.h"

#include <gtest/gtest.h>

namespace mixcast {
namespace {

// A shard of 100 Mbit/s, and rungs of 4, 2 and 1.
class LendingTest : public testing::Test {
 protected:
  void update(double stream_viewers, double streams_kbps = 0) {
    lending_.update(now_ += 1min, level_,
                    {Rate::kbps(100'000), Rate::kbps(streams_kbps), stream_viewers, captives_, viewers_},
                    loads_);
  }

  int captives_ = 0;
  int viewers_ = 0;
  Instant now_;
  Level level_{.rungs = std::vector<Level::Terms>(3)};
  Lending::Loads loads_{{{}, {Rate::kbps(4000)}, {Rate::kbps(2000)}, {Rate::kbps(1000)}}};
  Lending lending_;
};

TEST_F(LendingTest, DependentsGetTheHighestRungThatAllOfThemCanHave) {
  loads_[1].captives = captives_ = 10;
  update(0);
  EXPECT_EQ(lending_.lent_rung(), 1);

  update(10);
  EXPECT_EQ(lending_.lent_rung(), 2);

  captives_ += loads_[2].waiting_captives = 20;
  update(10);
  EXPECT_EQ(lending_.lent_rung(), 3);
}

TEST_F(LendingTest, AFewLeaversDoNotRaiseTheLentRung) {
  update(31);
  update(27);
  EXPECT_EQ(lending_.lent_rung(), 3);

  update(15);
  EXPECT_EQ(lending_.lent_rung(), 2);
}

TEST_F(LendingTest, TheLentRungRisesOnlyIfAllCaptivesCouldFollow) {
  captives_ = 40;
  update(31);
  update(0);
  EXPECT_EQ(lending_.lent_rung(), 3);

  captives_ = 30;
  update(0);
  EXPECT_EQ(lending_.lent_rung(), 2);
}

TEST_F(LendingTest, ARungWithoutVideoIsNotLent) {
  level_.rungs[2].live = false;
  update(100);

  EXPECT_EQ(lending_.lent_rung(), 2);
}

TEST_F(LendingTest, ARungIsClosedIfItsRootsWouldLeaveNoRoomForFaults) {
  loads_ = {{{}, {Rate::kbps(40'000)}, {Rate::kbps(16'000)}, {Rate::kbps(4000)}}};
  viewers_ = 4;
  update(0);
  EXPECT_EQ(lending_.top_rung(), 1);

  viewers_ = 30;
  update(2);
  EXPECT_EQ(lending_.top_rung(), 1);
  update(4);
  EXPECT_EQ(lending_.top_rung(), 2);
  update(2);
  EXPECT_EQ(lending_.top_rung(), 2);
}

TEST_F(LendingTest, ManyDependentsCloseNoRungWhoseRootsCostLittle) {
  viewers_ = 500;
  update(90);

  EXPECT_EQ(lending_.top_rung(), 1);
}

TEST_F(LendingTest, LoansInHighRungsKeepNoJoinerOut) {
  update(20);
  const double room = lending_.room();
  loads_[1].loans = 15;
  update(20);

  EXPECT_FALSE(lending_.lends(loads_));
  EXPECT_EQ(lending_.room(), room);
}

TEST_F(LendingTest, StreamsDisplaceLoansButNeitherRootsNorCaptives) {
  loads_[2] = {.stream = Rate::kbps(2000), .roots = 2, .captives = 20, .loans = 10};
  update(0);
  EXPECT_GT(lending_.allowance(2, loads_), 32);

  update(0, 60'000);
  EXPECT_EQ(lending_.allowance(2, loads_), 22);
}

TEST_F(LendingTest, StreamsDoNotDisplaceBorrowersWhoCannotStepDown) {
  loads_[3].loans = 40;
  update(0, 60'000);

  EXPECT_EQ(lending_.allowance(3, loads_), 40);
  EXPECT_EQ(lending_.committed(), Rate::kbps(40'000));
}

TEST(Roots, GrowWithALowerRungsAudienceUpToATenthOfTheUplink) {
  const Lending::Load load{.stream = Rate::kbps(3000)};
  EXPECT_EQ(roots_of_lower_rung(100, load, Rate::kbps(300'000)), 4);
  EXPECT_EQ(roots_of_lower_rung(1000, load, Rate::kbps(310'000)), 10);
  EXPECT_EQ(roots_of_lower_rung(1000, load, Rate::kbps(20'000)), 0);
}

}  // namespace
}  // namespace mixcast
