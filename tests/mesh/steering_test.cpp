#include "protocol/mesh/ladder/steering.h"

#include <gtest/gtest.h>

namespace mixcast {
namespace {

struct Steered : testing::Test {
  // So many watch that rung, with uplinks that are spread evenly between these.
  void seat(Rung rung, int viewers, double low_kbps, double high_kbps) {
    census.rungs[rung - kTopRung] = {
        .viewers = viewers, .measured = viewers, .upload = Rate::kbps(viewers * (low_kbps + high_kbps) / 2)};
    for (int step = 0; step <= LadderCensus::kSteps; ++step)
      census.uplinks[step] = Rate::kbps(low_kbps + (high_kbps - low_kbps) * step / LadderCensus::kSteps);
  }
  Level after(Duration span) {
    for (const Instant end = now + span; now < end; now += 200ms)
      std::ignore = steering.update(now, rungs, census);
    return steering.update(now, rungs, census);
  }

  std::vector<Steering::Rendition> rungs{{Rate::kbps(6000)}, {Rate::kbps(2500)}, {Rate::kbps(1200)}};
  LadderCensus census{.rungs = std::vector<RungCensus>(3)};
  Steering steering;
  Instant now{1h};
};

TEST_F(Steered, SmallScreensLeaveTheirShareToTheOthers) {
  seat(2, 1000, 6000, 8000);
  EXPECT_EQ(after(5s).base(), 2);
  census.rungs[1].limited = 600;
  EXPECT_EQ(after(1s).base(), 1);
}

TEST_F(Steered, ABaseRungThatHasFallenDoesNotRiseAtOnce) {
  seat(2, 1000, 1000, 8000);
  EXPECT_EQ(after(60s).base(), 2);
  seat(2, 1000, 1000, 4000);
  EXPECT_EQ(after(8s).base(), 3);
  seat(2, 1000, 1000, 8000);
  EXPECT_EQ(after(20s).base(), 3);
  EXPECT_EQ(after(15s).base(), 2);
}

TEST_F(Steered, AnEmptyRungAdmitsACrowdInParts) {
  seat(3, 1000, 1000, 8000);
  census.rungs[2].climbing = 1000;
  EXPECT_EQ(after(5s).base(), 2);
  EXPECT_LT(after(0s)[2].admitted, 0.1);
  seat(2, 1000, 1000, 8000);
  EXPECT_EQ(after(0s)[2].admitted, 1);
}

TEST_F(Steered, TheTopRungFillsFromTheStrongestUplinkDown) {
  seat(2, 1000, 1000, 12000);
  EXPECT_GT(after(5s)[1].price, Rate::kbps(11'500));
  seat(1, 100, 11000, 12000);
  seat(2, 900, 1000, 12000);
  EXPECT_LT(after(1s)[1].price, Rate::kbps(10'500));
}

TEST_F(Steered, ViewersWhoDoNotClimbDoNotRaiseTheBaseRung) {
  seat(2, 1000, 2500, 8000);
  EXPECT_EQ(after(300s).base(), 2);
}

TEST_F(Steered, ARungThatTheServerCanSupplyToAllAsksForNoUpload) {
  rungs[0].from_server = Rate::kbps(50'000);
  seat(3, 1, 2000, 2000);
  EXPECT_LE(after(1s)[1].price, Level::kTieBreak);
}

TEST_F(Steered, TheBaseRungCarriesLanesOfTheTopOnlyFromWhatItCanSpare) {
  seat(1, 80, 7400, 8000);
  seat(2, 920, 1000, 6000);
  EXPECT_EQ(after(1s)[1].carriers, 0);
  seat(2, 920, 1000, 7400);
  EXPECT_GT(after(1s)[1].carriers, 0.1);
}

}  // namespace
}  // namespace mixcast
