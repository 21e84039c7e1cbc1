#include "protocol/mesh/demand/admission.h"

#include <gtest/gtest.h>

#include "protocol/mesh/tuning.h"

namespace mixcast {
namespace {

using enum Admission::State;

constexpr Admission::Outlook kStarved{.served = false, .sold_out = true, .whole = false};
constexpr Duration kForever = 60s;

struct Viewer {
  // For how long its state lasts.
  Duration stay(Admission::Outlook outlook) {
    outlook.giving = giving;
    const Instant began = now;
    for (const auto state = admission.state(); admission.state() == state && now - began < kForever;)
      admission.update(now += tuning::kTick, outlook);
    return now - began;
  }

  double giving = 0;
  Random random{1};
  Admission admission{random};
  Instant now{1h};
};

TEST(Admission, NobodyIsShedWhileThereIsRoomOrItsPictureHolds) {
  EXPECT_EQ(Viewer{}.stay({.served = false, .whole = false}), kForever);
  EXPECT_EQ(Viewer{}.stay({.served = false, .sold_out = true, .whole = true}), kForever);
}

TEST(Admission, ShortBreaksDoNotAddUp) {
  Viewer viewer;
  for (int tick = 0; tick < 10'000; ++tick) {
    viewer.admission.update(viewer.now += tuning::kTick, tick % 150 < 50 ? kStarved : Admission::Outlook{});
    ASSERT_EQ(viewer.admission.state(), kWatching);
  }
}

// It may have been shed in a partition, and is owed every segment from that one's end.
TEST(Admission, OneThatWaitsTriesAtOnceAfterAnOutage) {
  Viewer viewer;
  viewer.stay(kStarved);
  ASSERT_EQ(viewer.admission.state(), kWaiting);
  viewer.admission.excuse(true);
  EXPECT_EQ(viewer.stay({}), tuning::kTick);
}

TEST(Admission, WhatLackedBeforeAnOutageIsForgottenAfterIt) {
  Viewer viewer;
  for (int tick = 0; tick < 70; ++tick) viewer.admission.update(viewer.now += tuning::kTick, kStarved);
  viewer.admission.excuse();
  EXPECT_GE(viewer.stay(kStarved), 1500ms);
}

TEST(Admission, AJoinersWaitDoesNotShedItJustAfterItsFirstPicture) {
  Viewer viewer;
  for (int tick = 0; tick < 100; ++tick) viewer.admission.update(viewer.now += tuning::kTick, kStarved);
  viewer.admission.update(viewer.now += tuning::kTick, {});
  EXPECT_GE(viewer.stay(kStarved), 2500ms);
}

TEST(Admission, GiversAreTheLastOutAndTheFirstIn) {
  Viewer giver{.giving = 1};
  Viewer taker{.giving = 0};
  EXPECT_GT(giver.stay(kStarved), taker.stay(kStarved));
  EXPECT_EQ(giver.admission.state(), kWaiting);
  EXPECT_LT(giver.stay(kStarved), taker.stay(kStarved));
}

TEST(Admission, AWeakViewerYieldsSoonerWhileOthersStarveButAJoinerDoesNot) {
  const auto patience = [](double giving, int starving, bool watched) {
    Viewer viewer{.giving = giving};
    if (watched) viewer.stay({});
    return viewer.stay({.served = false, .sold_out = true, .whole = false, .starving = starving});
  };
  EXPECT_LT(patience(0, 2, true), 2s);
  EXPECT_GE(patience(0, 1, true), 2500ms);
  EXPECT_GE(patience(0, 2, false), 2500ms);
  EXPECT_GE(patience(1, 2, true), 2500ms);
}

TEST(Admission, AViewerThatWaitsSoonTriesAndIsLetInIfThereIsRoom) {
  Viewer viewer;
  viewer.stay(kStarved);
  EXPECT_LT(viewer.stay(kStarved), 5s);
  EXPECT_TRUE(viewer.admission.waits());
  viewer.stay({.served = true});
  EXPECT_FALSE(viewer.admission.waits());
}

TEST(Admission, ATryThatFailsGivesItsLanesBack) {
  Viewer viewer;
  viewer.stay(kStarved);
  viewer.stay(kStarved);
  EXPECT_LT(viewer.stay(kStarved), 2s);
  EXPECT_EQ(viewer.admission.state(), kWaiting);
}

}  // namespace
}  // namespace mixcast
