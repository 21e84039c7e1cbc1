#include "edge/shard/usher.h"

#include <gtest/gtest.h>

namespace mixcast {
namespace {

using tracking::Applicant;

// Rungs of 6, 2.5 and 1 Mbit/s, an edge with nothing to lend, and viewers who follow their grants in 4 s.
class Ushered : public testing::Test {
 protected:
  Ushered() {
    for (const double kbps : {6000, 2500, 1000}) {
      level_.rungs.push_back({.rate = Rate::kbps(kbps)});
      loads_[level_.rungs.size()] = {.stream = Rate::kbps(kbps * 1.25), .roots = 2};
    }
  }
  void seat(int count, double uplink_kbps, Rung ceiling = kTopRung) {
    const Rung rung = usher_.entry() == kWholeStream ? 2 : usher_.entry();
    all_.insert(all_.end(), count,
                {.ladder = {.watched = rung, .ceiling = ceiling, .measured = true},
                 .uplink = Rate::kbps(uplink_kbps),
                 .plays = true,
                 .grant = {.watch = rung, .joined = now_, .in_place = now_}});
  }
  void run_for(Duration span) {
    for (const Instant end = now_ + span; now_ < end; now_ += 250ms) {
      usher_.update(now_, {level_, loads_, Rate{}, 3, Rate::kbps(100'000)}, all_);
      if (now_.time_since_epoch() % 4s != 0s) continue;
      for (Applicant& each : all_) {
        each.ladder.watched = std::max(each.grant.watch, each.ladder.ceiling);
        each.ladder.carried = each.grant.carry;
      }
    }
  }
  [[nodiscard]] std::ptrdiff_t granted(Rung rung, std::optional<double> uplink_kbps = {}) const {
    return std::ranges::count_if(all_, [&](const Applicant& each) {
      return each.grant.watch == rung && (!uplink_kbps || each.uplink == Rate::kbps(*uplink_kbps));
    });
  }
  [[nodiscard]] std::ptrdiff_t carriers(Rung rung) const {
    return std::ranges::count(all_, rung, [](const Applicant& each) { return each.grant.carry; });
  }

  Instant now_{1h};
  Level level_;
  Lending::Loads loads_{};
  std::vector<Applicant> all_;
  Usher usher_;
};

TEST_F(Ushered, ThoseWhoShareNothingHaveTheTopRungWhilePlacesAreFreeAndLeaveItFirst) {
  seat(60, 20'000);
  seat(40, 0);
  run_for(1min);
  EXPECT_EQ(granted(1), 100);

  seat(40, 0, 2);
  run_for(1min);
  EXPECT_GT(granted(1, 20'000), 20);
  EXPECT_EQ(granted(1, 0), 0);
}

// Each carrier takes a stream too.
TEST_F(Ushered, FewCarriersServeThoseWithSmallScreens) {
  seat(60, 20'000);
  seat(50, 0, 2);
  run_for(1min);
  EXPECT_EQ(granted(1, 20'000), 60);
  EXPECT_GT(carriers(2), 10);
  EXPECT_LE(carriers(2), 50 / 2);
}

TEST_F(Ushered, AnAudienceThatIsShortOfUploadGetsALowBaseRung) {
  seat(100, 2500);
  run_for(1min);
  EXPECT_EQ(usher_.base(), 3);
  EXPECT_EQ(granted(1), 0);
}

TEST_F(Ushered, AnEmptyRungFillsOnlyAsFastAsItsTreesGrow) {
  seat(200, 20'000);
  run_for(11s);
  EXPECT_GT(granted(1), 0);
  EXPECT_LE(granted(1), 10);
  run_for(50s);
  EXPECT_EQ(granted(1), 200);
}

// Without it, over 30 would fit.
TEST_F(Ushered, TheTopRungLeavesAReserveOfUpload) {
  seat(60, 14'000);
  seat(60, 0, 2);
  run_for(1min);
  EXPECT_GT(granted(1), 15);
  EXPECT_LT(granted(1), 30);
}

TEST_F(Ushered, ACrowdMovesOnlyAFewDownAtATimeAndTheWeakestFirst) {
  seat(80, 16'000);
  seat(20, 11'000);
  run_for(61s);
  ASSERT_EQ(granted(1), 100);

  seat(150, 0, 2);
  run_for(2s);
  EXPECT_GE(granted(1), 100 - 17);
  EXPECT_LT(granted(1, 11'000), 20);
  EXPECT_EQ(granted(1, 16'000), 80);
  run_for(30s);
  EXPECT_LT(granted(1), 60);
}

TEST_F(Ushered, UplinksThatFallTogetherEmptyTheTopRungAheadOfTheirEstimates) {
  seat(120, 16'000);
  seat(120, 0, 2);
  run_for(1min);
  const auto before = granted(1);
  ASSERT_GT(before, 30);

  for (Applicant& each : all_) each.uplink = each.uplink * 0.85;
  run_for(250ms);
  EXPECT_LT(granted(1), before / 3);
  EXPECT_EQ(usher_.base(), 2);
  EXPECT_TRUE(std::ranges::any_of(all_, [](const Applicant& each) { return each.grant.hurries; }));

  for (Applicant& each : all_) each.uplink = each.uplink * (1 / 0.85);
  run_for(1min);
  EXPECT_GE(granted(1), before * 9 / 10);
}

TEST_F(Ushered, LatePiecesMoveViewersDownThoughTheCountIsAmple) {
  seat(100, 13'000);
  run_for(1min);
  ASSERT_EQ(granted(1), 100);

  for (int i = 0; i < 5; ++i) all_[i].ladder.late = true;
  run_for(20s);
  EXPECT_EQ(granted(1), 100);

  for (Applicant& each : all_) each.ladder.late = true;
  run_for(10s);
  EXPECT_LT(granted(1), 70);
}

TEST_F(Ushered, ALateRungCallsNoMoreCarriers) {
  seat(300, 20'000);
  seat(24, 0, 2);
  run_for(1min);
  const auto before = carriers(2);
  ASSERT_GT(before, 0);

  for (Applicant& each : all_) each.ladder.late = each.ladder.watched == 2;
  run_for(10s);
  EXPECT_EQ(carriers(2), before);
}

TEST_F(Ushered, AnUplinkThatCannotAnswerARungDoesNotGetIt) {
  seat(50, 20'000);
  seat(1, 1500);
  seat(1, 400);
  run_for(1min);
  EXPECT_EQ(granted(2, 1500), 1);
  EXPECT_EQ(granted(3, 400), 1);
}

// A tab that has nobody to serve never finds how thin its uplink is.
TEST_F(Ushered, AYoungUplinkThatCannotAnswerTheTopRungDoesNotClimbToIt) {
  seat(100, 20'000);
  run_for(1min);
  seat(1, 2000);
  all_.back().ladder.watched = all_.back().grant.watch = 2;
  for (int second = 0; second < 30; ++second) {
    run_for(1s);
    ASSERT_EQ(granted(1, 2000), 0) << second;
  }
}

TEST_F(Ushered, OpenHostsCarryTheRungOfCaptiveViewers) {
  seat(40, 20'000);
  for (Applicant& each : all_) each.reach = Reach::kOpen;
  all_.insert(all_.end(), 12, {.captive = true, .plays = true});
  run_for(1min);
  EXPECT_EQ(granted(3), 12);
  EXPECT_EQ(carriers(3), 2);
}

TEST_F(Ushered, OneSitesManyClaimsLiftNobody) {
  seat(100, 4500);
  run_for(1min);
  const auto before = granted(1, 4500);
  seat(100, 20'000);
  for (Applicant& each : std::span{all_}.subspan(100)) each.votes = false;
  run_for(1min);
  EXPECT_LE(granted(1), before + 2);
}

}  // namespace
}  // namespace mixcast
