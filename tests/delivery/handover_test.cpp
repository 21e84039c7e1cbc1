// How a page goes over from the stream to the mesh, and back.

#include "tests/delivery/world.h"

namespace mixcast::delivery {
namespace {

void join_mesh(World& world) {
  world.run_for(1s);
  world.start_viewer(400ms);
  world.run_for(1500ms);
}

TEST(Handover, ToAMeshAtAnyDelayIsWithoutAGlitch) {
  for (const Duration delay : {300ms, 900ms, 1900ms}) {
    World world{2};
    world.run_for(2s);
    EXPECT_LE(world.shown.at(0).at - world.began, 90ms);
    world.start_viewer(delay);
    world.run_for(20s);

    EXPECT_TRUE(world.is_smooth());
    EXPECT_EQ(world.requests.size(), 1);
    EXPECT_EQ(world.open_streams(), 0);
    EXPECT_EQ(world.shown.back().age, delay);
    EXPECT_EQ(world.held_clips(), 0);
  }
}

TEST(Handover, BehindEdgesComesAtOnceAndThePageKeepsABuffer) {
  World world{2, true};
  join_mesh(world);
  EXPECT_EQ(world.open_streams(), 0);
  world.run_for(15s);

  EXPECT_TRUE(world.is_smooth());
  EXPECT_NEAR(to_ms(world.shown.back().age), 2500, 30);
}

TEST(Handover, WaitsForAViewerThatPlaysOnlyWhatTheStreamGivesIt) {
  World world{1};
  world.viewer.status.plays_streamed = true;
  join_mesh(world);
  world.run_for(10s);

  EXPECT_EQ(world.open_streams(), 1);
}

TEST(Handover, IsUndoneInTimeWhenTheViewerHasLostItsEdgeOrIsStuck) {
  for (const auto trouble : {&MeshStatus::edge_is_lost, &MeshStatus::is_stuck}) {
    World world{2, true};
    join_mesh(world);
    world.cut_viewer_off();
    world.viewer.status.*trouble = true;
    world.run_for(100ms);
    EXPECT_GT(world.open_streams(), 0);
    world.run_for(5s);

    EXPECT_TRUE(world.is_smooth());
  }
}

TEST(Handover, AViewerThatIsCutOffGoesOnAtAnEdgeFromItsFirstMissingSegmentAndReturns) {
  World world{1};
  world.run_for(1s);
  world.start_viewer(800ms);
  world.run_for(8s);
  world.cut_viewer_off();
  const SegmentId missing = world.shown.back().id + 1;
  world.run_for(3s);
  ASSERT_EQ(world.requests.size(), 2);
  EXPECT_EQ(world.requests[1].option("from"), std::to_string(missing));
  world.start_viewer(800ms);
  world.run_for(15s);

  EXPECT_TRUE(world.is_smooth(900ms));
  EXPECT_EQ(world.open_streams(), 0);
  EXPECT_EQ(world.shown.back().age, 800ms);
}

TEST(Handover, AMeshThatKeepsBreakingOffGetsTheStreamBesideItForAWhile) {
  World world{1};
  join_mesh(world);
  world.run_for(10s);
  for (int i = 0; i < 3; ++i) {
    EXPECT_EQ(world.open_streams(), 0);
    world.cut_viewer_off();
    world.start_viewer(400ms);
    world.run_for(3s);
  }
  world.run_for(20s);
  EXPECT_EQ(world.open_streams(), 1);
  world.run_for(20s);
  EXPECT_EQ(world.open_streams(), 0);
}

// Such a viewer begins early, and takes half a minute to fall into step.
TEST(Handover, WithAFixedDelayThePageDoesNotComeForwardToMeetItsViewer) {
  World world{1, true};
  world.edges[0].fixed_delay = world.viewer.final_delay = 3s;
  world.run_for(3s);
  world.start_viewer(500ms);
  world.run_for(25s);

  EXPECT_TRUE(world.is_smooth());
  EXPECT_EQ(world.open_streams(), 0);
  EXPECT_NEAR(to_ms(world.shown.back().age), 3000, 50);
  for (const World::Shown& each : world.shown) ASSERT_GE(each.age, 1500ms);
}

TEST(Handover, WithAFixedDelayAHiccupOfTheViewerDoesNotKeepTheStreamOpen) {
  World world{1, true};
  world.edges[0].fixed_delay = world.viewer.final_delay = 3s;
  world.run_for(3s);
  world.start_viewer(1500ms);
  world.run_for(5s);
  world.viewer.status.is_stuck = true;
  world.run_for(300ms);
  ASSERT_EQ(world.open_streams(), 1);
  *world.viewer.delay += 150ms;
  world.viewer.status.is_stuck = false;
  world.run_for(LineBudget::kHandover);

  EXPECT_EQ(world.open_streams(), 0);
  EXPECT_TRUE(world.is_smooth());
}

TEST(Handover, WaitsForAViewerThatHasFailedOnALineThatIsStillFull) {
  World world{1, true};
  world.ladder = {{"only", 360, Rate::kbps(400)}};
  world.viewer.rung = kTopRung;
  join_mesh(world);
  ASSERT_EQ(world.open_streams(), 0);
  world.downlink = Rate::kbps(300);
  world.viewer.status.is_stuck = world.viewer.status.line_is_full = true;
  world.run_for(3s);
  world.viewer.status.is_stuck = false;
  world.run_for(2s);
  EXPECT_EQ(world.open_streams(), 1);
  world.downlink = Rate::kbps(10'000);
  world.run_for(2s);

  EXPECT_EQ(world.open_streams(), 0);
}

TEST(Handover, AViewerThatFlickersBetweenStuckAndNotCostsAFullEdgeFewRequests) {
  World world{1, true};
  join_mesh(world);
  world.edges[0] = {.refusal = Refusal{Refusal::Reason::kFull, 1s}, .answer_time = 150ms};
  for (int i = 0; i < 50; ++i) {
    world.viewer.status.is_stuck = i % 2 == 0;
    world.run_for(100ms);
  }

  EXPECT_LE(world.requests.size(), 7);
}

TEST(Handover, WithAFixedDelayAViewerThatBeginsBehindThePageIsCalledForward) {
  World world{1, true};
  world.edges[0].fixed_delay = 3s;
  world.run_for(2s);
  world.start_viewer(2900ms);
  world.run_for(100ms);
  EXPECT_LT(world.supply().viewers_delay().value().most, world.supply().splicer().delay());
  world.viewer.delay = 700ms;
  world.run_for(2s);
  ASSERT_EQ(world.open_streams(), 0);

  const auto [least, most] = world.supply().viewers_delay().value();
  EXPECT_NEAR(to_ms(least), to_ms(world.supply().splicer().delay() - 50ms), 50)
      << "It is to hold the buffer.";
  EXPECT_EQ(most, least);
}

World& with_viewer_in_another_rung(World& world) {
  world.ladder = {{"large", 720, Rate::kbps(400)}, {"small", 360, Rate::kbps(60)}};
  world.viewer.rung = kTopRung;
  world.run_for(3s);
  world.start_viewer(400ms);
  return world;
}

TEST(Splicer, LosesNothingWheneverAViewerInAnotherRungFails) {
  for (Duration lasts = 100ms; lasts < 3s; lasts += 100ms) {
    World world{1, true};
    with_viewer_in_another_rung(world).run_for(lasts);
    world.cut_viewer_off();
    world.run_for(4s);

    EXPECT_TRUE(world.is_smooth()) << to_ms(lasts) << " ms";
  }
}

TEST(Splicer, AwaitsAnEdgeThatItHasAskedThoughTheMeshGoesOnBeyondAGap) {
  World world{1, true};
  join_mesh(world);
  world.run_for(Instant{120s} - world.now);
  world.edges[0].answer_time = 900ms;
  world.viewer.delay = 2400ms;
  world.run_for(2500ms);
  world.cut_viewer_off();
  world.viewer.status.is_stuck = true;
  world.run_for(100ms);
  world.start_viewer(1400ms);
  world.run_for(4s);

  EXPECT_EQ(world.breaks, 0);
  EXPECT_EQ(world.shown.back().id - world.shown.front().id + 1, std::ssize(world.shown));
}

TEST(Splicer, KeepsToTheStreamsRungBesideAViewerThatIsStuck) {
  World world{1, true};
  with_viewer_in_another_rung(world).run_for(900ms);
  world.viewer.status.is_stuck = true;
  world.run_for(5s);

  EXPECT_TRUE(world.is_smooth());
  EXPECT_NE(world.shown.back().rung, kTopRung);
}

TEST(Splicer, LetsTheMeshFillAGapInTheStreamThoughItIsLate) {
  World world{1, true};
  world.viewer.status.plays_streamed = true;
  join_mesh(world);
  world.edges[0].lacks = 2610;
  world.run_for(Instant{2610 * kFrame} + 395ms - world.now);
  world.viewer.delay = 2200ms;
  world.run_for(5s);

  EXPECT_TRUE(world.is_smooth(900ms));
}

TEST(Splicer, PlaysNothingStaleAfterAFreeze) {
  World world{2, true};
  join_mesh(world);
  world.freeze_for(3700ms);
  world.cut_viewer_off();
  world.run_for(4s);

  EXPECT_EQ(world.verdict, Supply::Verdict::kLive);
  for (const World::Shown& each : world.shown) EXPECT_LT(each.age, 3700ms);
}

TEST(Splicer, ShowsAnEventWithAFixedDelayAtMost1500MsEarly) {
  World world{1};
  world.edges[0].fixed_delay = 4s;
  world.run_for(25s);

  EXPECT_TRUE(world.is_smooth());
  EXPECT_EQ(world.shown.front().age, 2540ms);
  EXPECT_EQ(world.shown.back().age, 4040ms);
}

}  // namespace
}  // namespace mixcast::delivery
