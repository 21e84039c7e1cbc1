// How a page behind edges gets over a fault of its viewer, which holds the buffer.

#include "tests/delivery/world.h"

namespace mixcast::delivery {
namespace {

enum : Rung { kLarge = kTopRung, kSmall };

// Returns the first segment that the viewer will lack.
SegmentId settle(World& world, Duration phase) {
  world.ladder = {{"large", 720, Rate::kbps(400)}, {"small", 360, Rate::kbps(60)}};
  world.viewer = {.final_delay = 2440ms, .rung = kLarge, .tells_stock = true};
  world.run_for(1s);
  world.start_viewer(400ms);
  world.run_for(35s + phase);
  EXPECT_EQ(world.open_streams(), 0);
  world.requests.clear();
  return (world.now - 200ms).time_since_epoch() / kFrame;
}

TEST(Rescue, AHiccupThatTheBufferOutlastsCostsTheEdgesNothing) {
  World world{2, true};
  world.viewer.lacks = settle(world, 0ms);
  world.viewer.is_silent = true;
  world.run_for(1s);
  world.viewer.lacks.reset();
  world.viewer.is_silent = false;
  world.run_for(3s);

  EXPECT_TRUE(world.requests.empty());
  EXPECT_TRUE(world.is_smooth());
}

TEST(Rescue, ALongerSilenceIsBridgedInTime) {
  for (Duration phase = 0ms; phase < 1s; phase += 100ms) {
    World world{2, true};
    world.viewer.lacks = settle(world, phase);
    world.viewer.is_silent = true;
    world.run_for(6s);

    EXPECT_TRUE(world.is_smooth()) << to_ms(phase);
  }
}

TEST(Rescue, FinishesTheKeyframeIntervalThoughTheFanHasJustWishedForALowerRung) {
  for (const Wish& wish : {Wish{.name = "small"}, Wish{.max_height = 360}}) {
    for (Duration phase = 0ms; phase < 1s; phase += 100ms) {
      World world{2, true};
      world.viewer.lacks = settle(world, phase);
      world.viewer.tells_stock = false;
      world.viewer.status.needs = *world.viewer.lacks;
      world.supply().set_wish(wish);
      world.viewer.status.ceiling = kSmall;
      world.viewer.status.edge_is_lost = true;
      world.run_for(6s);

      EXPECT_TRUE(world.is_smooth()) << to_ms(phase);
      EXPECT_EQ(world.shown.back().rung, kSmall);
    }
  }
}

// Its last status said that all was well, and that it held seconds of video.
TEST(Rescue, FromAViewerThatHangsCostsASecondAndNoFrame) {
  for (Duration phase = 0ms; phase < 1s; phase += 100ms) {
    World world{2, true};
    settle(world, phase);
    world.viewer.hangs = true;
    world.run_for(6s);

    const auto is_a_hole = [](const World::Shown& last, const World::Shown& next) {
      return next.id != last.id + 1 || next.at - last.at > 1s;
    };
    EXPECT_EQ(std::ranges::adjacent_find(world.shown, is_a_hole), world.shown.end()) << to_ms(phase);
    EXPECT_LT(world.now - world.shown.back().at, 100ms);
  }
}

// The viewer's statuses wait meanwhile, and a timer may come before them.
TEST(Rescue, IsNotNeededAfterThePagesOwnThreadHasStoodStill) {
  World world{2, true};
  settle(world, 0ms);
  world.freeze_for(1500ms);
  std::ignore = world.supply().steer(world.now, world.viewer.status);
  world.run_for(3s);

  EXPECT_TRUE(world.requests.empty());
}

// The downlink has no room for a second copy of the viewer's rung.
TEST(Rescue, TakesOneRequestForTheLowestRungAndNothingThatTheViewerHolds) {
  for (Duration phase = 0ms; phase < 1s; phase += 100ms) {
    World world{2, true};
    const SegmentId lacks = settle(world, phase);
    world.viewer.lacks = lacks;
    world.downlink = Rate::kbps(380);
    while (world.viewer.status.in_hand >= kOpening) world.run_for(100ms);
    world.viewer.status.is_stuck = true;
    world.run_for(6s);

    ASSERT_EQ(world.requests.size(), 1) << to_ms(phase);
    const SegmentId from = std::stoll(world.requests[0].option("from").value());
    EXPECT_TRUE(from == lacks || (from % kGop == 0 && lacks - from < kGop)) << to_ms(phase);
    EXPECT_EQ(world.shown.back().rung, kSmall);
    EXPECT_TRUE(world.is_smooth()) << to_ms(phase);
  }
}

// The first stream has left a part of a keyframe interval behind, which reaches further than the viewer has
// played.
TEST(Rescue, JustAfterTheHandoverGoesOnInTheViewersRung) {
  for (Duration phase = 0ms; phase < 1s; phase += 100ms) {
    for (Duration later = 0ms; later < 1s; later += 100ms) {
      World world{1, true};
      world.ladder = {{"large", 720, Rate::kbps(400)}, {"small", 360, Rate::kbps(60)}};
      world.viewer = {.rung = kLarge, .tells_stock = true};
      world.viewer.status.plays_streamed = true;
      world.run_for(2s);
      world.start_viewer(700ms);
      world.run_for(2s + phase);
      world.viewer.status.plays_streamed = false;
      while (world.open_streams() > 0 && world.now < world.began + 10s) world.run_for(100ms);
      world.run_for(later);
      world.viewer.status.is_stuck = true;
      world.run_for(300ms);
      world.viewer.status.is_stuck = false;
      world.run_for(5s);

      EXPECT_TRUE(world.is_smooth()) << to_ms(phase) << " " << to_ms(later);
    }
  }
}

TEST(Rescue, AJoinerHasTimeForOneFromItsFirstPictureOn) {
  for (Duration phase = 0ms; phase < 1s; phase += 100ms) {
    World world{1, true};
    world.edges[0].starts_at_newest = true;
    world.freeze_for(phase);
    world.run_for(3s);

    EXPECT_GE(world.shown.at(0).age, 1200ms) << to_ms(phase);
    EXPECT_TRUE(world.is_smooth());
  }
}

TEST(Rescue, AViewerClimbsOnlyOnceItHoldsTheBuffer) {
  World world{1, true};
  world.ladder = {{"large", 720, Rate::kbps(400)}, {"small", 360, Rate::kbps(60)}};
  world.viewer = {.final_delay = 2440ms, .rung = kSmall, .tells_stock = true};
  world.run_for(1s);
  world.start_viewer(400ms);
  world.run_for(10s);
  ASSERT_EQ(world.open_streams(), 0);
  EXPECT_EQ(world.supply().viewers_height(), 360);
  world.run_for(20s);

  EXPECT_EQ(world.supply().viewers_height(), 0);
}

TEST(KeyframeGauge, ReadsALineByTwoSlowKeyframesAndNotByOneHiccup) {
  KeyframeGauge gauge;
  Instant born{1h};
  const auto interval = [&](Duration keyframe_takes) {
    for (int i = 0; i < kGop; ++i, born += kFrame)
      gauge.note(born + 100ms + (i == 0 ? keyframe_takes : 0ms),
                 {.keyframe = i == 0, .size = 50'000, .born = born});
  };
  for (const Duration takes : {10ms, 10ms, 800ms}) interval(takes);
  EXPECT_EQ(gauge.bandwidth(), std::nullopt);
  interval(200ms);
  EXPECT_EQ(gauge.bandwidth(), Rate::kbps(2000));
  interval(10ms);

  EXPECT_EQ(gauge.bandwidth(), std::nullopt);
}

TEST(KeyframeGauge, KeepsTheStreamFromTryingARungThatCannotFit) {
  RungChoice choice{true};
  choice.set_ladder({{"large", 720, Rate::kbps(2500)}, {"small", 360, Rate::kbps(600)}}, kLarge);
  choice.advance(Instant{1h}, kSmall, Rate::kbps(2600));
  EXPECT_EQ(choice.wanted(), kSmall);
  choice.advance(Instant{1h}, kSmall, Rate::kbps(4000));

  EXPECT_EQ(choice.wanted(), kLarge);
}

}  // namespace
}  // namespace mixcast::delivery
