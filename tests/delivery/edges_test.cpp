// Which edge a page asks, when, and for what.

#include <gmock/gmock.h>

#include "tests/delivery/world.h"

namespace mixcast::delivery {
namespace {

using State = FakeEdge::State;
using Reason = Refusal::Reason;

// Promise 3 owes every segment that is born after a fault, and the page is to be live again within 4 s.
testing::AssertionResult resumes(World& world) {
  SegmentId next = world.now.time_since_epoch() / kFrame + 1;
  const SegmentId first = next;
  world.run_for(4s);
  for (const World::Shown& each : world.shown) {
    if (each.id >= first && each.id != next++)
      return testing::AssertionFailure() << next - 1 << " is missing";
  }
  if (next == first || world.shown.back().age >= 2900ms)
    return testing::AssertionFailure() << "it is not live";
  return testing::AssertionSuccess();
}

void set_all(World& world, State state) {
  for (FakeEdge& edge : world.edges) edge.state = state;
}

TEST(Edges, AJoinerWaits300MsForASilentOneAndNotAtAllForAFullOne) {
  World world{3};
  world.edges[0].state = State::kSilent;
  world.edges[1].refusal = {Reason::kFull, 5s};
  world.run_for(3s);

  ASSERT_EQ(world.requests.size(), 3);
  EXPECT_EQ(world.requests[1].at - world.began, 300ms);
  EXPECT_EQ(world.requests[2].at - world.began, 380ms);
  EXPECT_TRUE(world.is_smooth());
}

TEST(Edges, APageLeavesAnEdgeInsideWhileThatIsDownAndReturnsToIt) {
  World world{3};
  world.run_for(3s);
  for (const State state : {State::kUp, State::kSilent, State::kUp}) {
    world.edges[2].state = state;
    world.supply().prefer_edge(world.now, 2);
    world.run_for(20s);

    EXPECT_EQ(world.supply().edges().current()->edge == 2, state == State::kUp);
  }
  EXPECT_EQ(world.open_streams(), 1);
  EXPECT_TRUE(world.is_smooth());
}

TEST(Edges, OneInsideThatHasNoVideoOrNeverAnswersCostsNoPicture) {
  for (const FakeEdge& inside : {FakeEdge{.has_video = false}, FakeEdge{.state = State::kSilent}}) {
    World world{2};
    world.edges[1] = inside;
    world.run_for(3s);
    world.supply().prefer_edge(world.now, 1);
    world.run_for(60s);

    EXPECT_TRUE(world.is_smooth());
    EXPECT_EQ(std::ranges::count(world.requests, 0, &World::Request::edge), 1);
    EXPECT_LT(world.requests.size(), 16);
  }
}

TEST(Edges, OneThatFallsSilentOrDiesCostsNoPicture) {
  for (const State fate : {State::kSilent, State::kDown}) {
    World world{2};
    world.run_for(12s);
    world.edges[0].state = fate;
    world.run_for(8s);

    EXPECT_TRUE(world.is_smooth());
    EXPECT_EQ(world.requests.size(), 2);
    EXPECT_EQ(world.open_streams(), 1);
  }
}

TEST(Edges, OneThatHasItsClockAndNoVideoIsLeftForAnother) {
  World world{2};
  world.edges[0].has_video = false;
  world.run_for(2s);
  EXPECT_EQ(world.verdict, Supply::Verdict::kNoVideoYet);
  world.run_for(4s);
  EXPECT_TRUE(world.is_smooth());
}

TEST(Edges, NothingThatWasBornAfterACutIsMissed) {
  for (const int edges : {1, 2}) {
    for (const Duration cut : {3500ms, 6300ms, 9700ms, 14'100ms, 22'000ms, 24'000ms, 26'000ms}) {
      World world(edges, true);
      world.run_for(3s);
      set_all(world, edges == 1 ? State::kDown : State::kSilent);
      world.run_for(cut);
      set_all(world, State::kUp);
      EXPECT_TRUE(resumes(world)) << edges << " edges, " << to_ms(cut) << " ms";
    }
  }
}

// The one that has restarted lacks the keyframe that the page needs, and says so. The request to the other
// was lost.
TEST(Edges, ARefusalAfterACutProvesThatTheLineIsBack) {
  for (Duration cut = 10s; cut < 13s; cut += 100ms) {
    World world{2, true};
    world.run_for(3s);
    set_all(world, State::kSilent);
    world.run_for(cut);
    world.edges = {{.refusal = Refusal{Reason::kWaiting, 1s}}, {}};
    while (!world.supply().edges().any_says(Reason::kWaiting) && !world.supply().is_served())
      world.run_for(5ms);
    world.run_for(400ms);

    EXPECT_TRUE(world.supply().is_served()) << to_ms(cut) << " ms";
  }
}

TEST(Edges, ThatAnswerSlowlyKeepTheRequestThatIsOnItsWayWhenTheLineIsBack) {
  World world{1, true};
  world.edges[0].answer_time = 750ms;
  world.run_for(3s);
  world.start_viewer(400ms);
  world.run_for(3s);
  ASSERT_EQ(world.open_streams(), 0);
  world.cut_viewer_off();
  world.viewer.status.edge_is_lost = true;
  world.viewer.status.heard = world.now;
  world.run_for(500ms);
  world.viewer.status.heard = world.now + 600ms;
  world.run_for(400ms);

  EXPECT_TRUE(world.supply().is_served());
  EXPECT_EQ(world.requests.size(), 2);
}

TEST(Edges, ABrief404OfOneThatHasServedIsAnOutageLikeAnyOther) {
  World world{1, true};
  world.run_for(5s);
  world.edges[0].state = State::kDown;
  world.run_for(50ms);
  world.edges[0] = {.refusal = Refusal{Reason::kAbsent}};
  world.run_for(2s);
  EXPECT_TRUE(world.supply().is_outage());
  world.edges[0] = {};
  EXPECT_TRUE(resumes(world));
}

TEST(Edges, OnesRefusalOfTheTicketCountsForAll) {
  World world{2};
  world.edges[0].refusal = {Reason::kTicket, 5s};
  world.run_for(2s);

  EXPECT_EQ(world.verdict, Supply::Verdict::kBadTicket);
  EXPECT_EQ(world.requests.size(), 1);
}

TEST(Edges, AreToldWhatThePageKnowsOfItself) {
  World world{2, true};
  world.run_for(6s);
  world.edges[0].state = State::kDown;
  world.run_for(1s);
  world.start_viewer(400ms);
  world.viewer.status.plays_streamed = true;
  world.run_for(1s);
  world.edges = {{}, {.state = State::kDown}};
  world.run_for(1s);

  ASSERT_EQ(world.requests.size(), 3);
  EXPECT_EQ(world.requests[0].options, "rung=auto&max_height=1&age_ms=2450");
  EXPECT_THAT(world.requests[1].options, testing::MatchesRegex(".*&from=[0-9]+&age_ms=3300&resumes=1.*"));
  EXPECT_THAT(world.requests[2].options, testing::EndsWith("&resumes=1&tracked=1"));
}

TEST(Edges, LearnThatAPageReachesNoViewer) {
  World world{2};
  world.run_for(5s);
  EXPECT_TRUE(world.supply().is_confined(world.now));
  world.edges[0].state = State::kDown;
  world.run_for(1s);

  EXPECT_EQ(world.requests.back().option("confined"), "1");
}

TEST(Edges, ThatAreFullAreAskedOftenByAPageThatHasNoOtherWay) {
  for (Duration full = 10s; full < 30s; full += 1s) {
    World world{1, true};
    world.edges[0].refusal = {Reason::kFull, 1s};
    world.run_for(full);
    world.edges[0] = {};
    world.run_for(2500ms);

    EXPECT_TRUE(world.supply().is_served()) << to_ms(full) << " ms";
  }
}

TEST(Edges, AreBoundedInNumber) {
  World world{EdgeChoice::kMostEdges};
  EXPECT_FALSE(world.supply().add_edge());
}

TEST(EdgeClock, IsSetByAPromptAnswerAndNotByOneThatHasLainUnread) {
  for (const Duration frozen : {300ms, 15'000ms}) {
    World world{1};
    world.run_for(0ms);
    world.freeze_for(frozen);
    world.supply().handle_clock(world.now, 1, EventTime{1h});

    EXPECT_EQ(world.supply().is_served(), frozen == 300ms);
  }
}

TEST(EdgeClock, ThatDriftsMakesVideoLookNeitherLateNorDoubtful) {
  for (const double drift : {-100e-6, 100e-6}) {
    EdgeClock clock;
    for (Instant now{80ms}; now < Instant{3h}; now += 250ms) {
      const EventTime time{500'000h + from_ms(to_ms(now.time_since_epoch() - 40ms) * (1 + drift))};
      ASSERT_LT(now - clock.note(now, time, Instant{}), 1ms);
      ASSERT_LT(clock.doubt().value_or(1h), 81ms);
    }
  }
}

}  // namespace
}  // namespace mixcast::delivery
