// Which rung of a ladder a page takes.

#include <gmock/gmock.h>

#include "tests/delivery/world.h"

namespace mixcast::delivery {
namespace {

using testing::ElementsAre;

enum : Rung { kLarge = kTopRung, kMedium, kSmall, kAudio };

Offers ladder() {
  return {{"large", 720, Rate::kbps(400)},
          {"medium", 480, Rate::kbps(160)},
          {"small", 360, Rate::kbps(60)},
          {"audio", 0, Rate::kbps(20)}};
}

TEST(Rungs, ADownlinkThatNarrowsToAQuarterCostsOnlyQualityAndOnlyWhileItLasts) {
  for (const Duration phase : {0ms, 250ms, 500ms, 750ms}) {
    World world{1};
    world.ladder = ladder();
    world.run_for(30s + phase);
    world.downlink = Rate::kbps(100);
    world.run_for(5s);
    EXPECT_THAT(world.rungs(), ElementsAre(kLarge, kSmall));
    world.downlink = Rate::kbps(10'000);
    world.run_for(20s);

    EXPECT_THAT(world.rungs(), ElementsAre(kLarge, kSmall, kMedium, kLarge));
    EXPECT_TRUE(world.is_smooth());
  }
}

TEST(Rungs, OnADownlinkThatStaysNarrowTheNextIsTriedEverMoreSeldom) {
  World world{1};
  world.ladder = ladder();
  world.run_for(30s);
  world.downlink = Rate::kbps(270);
  world.run_for(110s);

  EXPECT_TRUE(world.is_smooth());
  EXPECT_THAT(world.rungs(), testing::Not(testing::Contains(kSmall)));
  EXPECT_EQ(world.requests.size(), 5);
}

TEST(Rungs, AViewerJoinsInTheHighestThatItsOwnDownloadHasShownRoomFor) {
  for (const auto& [kbps, height] : {std::pair{0, 360}, {300, 360}, {600, 480}, {5000, 720}}) {
    World world{1, true};
    world.ladder = ladder();
    world.run_for(1s);
    world.supply().handle_viewer_loading(world.now);
    world.supply().handle_viewer_started(world.now, Rate::kbps(kbps));

    EXPECT_EQ(world.supply().viewers_height(), height) << kbps;
  }
}

TEST(Rungs, ADownlinkThatStopsForAMomentIsNotTakenForNarrow) {
  World world{1};
  world.ladder = ladder();
  world.run_for(30s);
  const Rate wide = std::exchange(world.downlink, {});
  world.run_for(1s);
  world.downlink = wide;
  world.run_for(6s);

  EXPECT_THAT(world.rungs(), ElementsAre(kLarge));
  EXPECT_TRUE(world.is_smooth());
}

TEST(Rungs, AThreadThatIsHeldUpAgainAndAgainIsNotTakenForANarrowDownlink) {
  World world{1};
  world.ladder = ladder();
  world.run_for(30s);
  world.downlink = Rate::kbps(100'000);  // One step brings all that has waited.
  world.one_way = 340ms;                 // Each frame waits for the thread's next turn.
  for (int turn = 0; turn < 10; ++turn) {
    world.freeze_for(295ms);
    world.run_for(5ms);
    EXPECT_FALSE(world.supply().bandwidth(world.now)) << turn;
  }
  world.one_way = 40ms;
  world.run_for(6s);

  EXPECT_THAT(world.rungs(), ElementsAre(kLarge));
}

TEST(Rungs, ThePlayersSizeTheMenuAndAHiddenTabEachSetIt) {
  World world{1};
  world.ladder = ladder();
  for (const Wish& wish :
       std::vector<Wish>{{}, {.max_height = 500}, {.name = "small"}, {.hidden = true}, {}}) {
    world.supply().set_wish(wish);
    world.run_for(6s);
  }

  EXPECT_THAT(world.rungs(), ElementsAre(kLarge, kMedium, kSmall, kAudio, kLarge));
  EXPECT_TRUE(world.is_smooth());
}

TEST(Rungs, AJoinerBehindEdgesBeginsInTheLowestAndClimbsIfItReachesNoMesh) {
  World world{1, true};
  world.ladder = ladder();
  world.run_for(25s);

  EXPECT_THAT(world.rungs(), ElementsAre(kSmall, kMedium, kLarge));
  EXPECT_EQ(world.breaks, 0);
}

TEST(Rungs, AMeshInAnotherTakesOverWithoutAGlitch) {
  for (const Duration delay : {400ms, 1500ms, 2900ms}) {
    World world{1};
    world.ladder = ladder();
    world.run_for(2s);
    world.viewer.rung = kMedium;
    world.start_viewer(delay);
    world.run_for(32s);

    EXPECT_THAT(world.rungs(), ElementsAre(kLarge, kMedium));
    EXPECT_TRUE(world.is_smooth(2 * kFrame + 20ms));
    EXPECT_EQ(world.open_streams(), 0);
  }
}

TEST(Rungs, APageThatReturnsToTheStreamAsksForNoneAboveItsViewersCeiling) {
  World world{1, true};
  world.ladder = ladder();
  world.run_for(1s);
  world.viewer.rung = kLarge;
  world.start_viewer(400ms);
  world.run_for(8s);
  ASSERT_EQ(world.open_streams(), 0);
  world.viewer.status.ceiling = kSmall;
  world.cut_viewer_off();
  world.run_for(1s);

  EXPECT_EQ(world.requests.back().option("max_height"), "360");
  EXPECT_EQ(world.requests.back().option("was"), std::nullopt);
}

TEST(LineBudget, ADownlinkThatCannotCarryAViewerBesideTheStreamLetsItGoForAMinute) {
  World world{1, true};
  world.ladder = ladder();
  world.supply().handle_viewer_loading(world.now);
  world.run_for(1s);
  world.downlink = Rate::kbps(45);
  while (world.supply().has_viewer() && world.now < world.began + 8s) world.run_for(100ms);
  EXPECT_TRUE(world.supply().shuns_mesh(world.now));
  world.downlink = Rate::kbps(1000);
  world.run_for(59s);
  EXPECT_TRUE(world.supply().shuns_mesh(world.now));
  world.run_for(2s);

  EXPECT_FALSE(world.supply().needs_downlink(world.now));
  EXPECT_EQ(world.breaks, 0);
}

}  // namespace
}  // namespace mixcast::delivery
