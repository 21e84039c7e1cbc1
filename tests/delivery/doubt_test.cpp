// What a page plays when the time, or anything else that an edge says, is in doubt.

#include "base/random.h"
#include "tests/delivery/world.h"

namespace mixcast::delivery {
namespace {

bool plays(const World& world) { return !world.shown.empty() && world.now - world.shown.back().at < 150ms; }

TEST(Doubt, ALateFirstRequestDoesNotKeepThePictureFromAnEventWithTheLongestDelay) {
  World world{1};
  world.edges[0] = {.answer_time = 3180ms, .fixed_delay = 5s};
  world.run_for(3200ms);
  world.edges[0].answer_time = 80ms;
  world.run_for(4800ms);
  EXPECT_TRUE(plays(world));
  world.run_for(35s);

  EXPECT_EQ(world.breaks, 0);
  EXPECT_GT(world.shown.back().age, 4900ms);
}

TEST(Doubt, ALineOnWhichEveryRequestIsSlowKeepsItsStream) {
  World world{1};
  world.edges[0].answer_time = 2080ms;
  world.run_for(20s);

  EXPECT_TRUE(world.is_smooth());
  EXPECT_EQ(world.requests.size(), 1);
}

TEST(Doubt, AfterTheMachineHasSleptThePageAsksAgainAndPlaysNothingOld) {
  for (const Duration sleep : {1500ms, 3500ms, 5500ms, 30'000ms}) {
    World world{1};
    world.run_for(8s);
    world.freeze_for(sleep);
    world.supply().handle_leap(sleep);
    world.run_for(4s);

    EXPECT_TRUE(plays(world));
    EXPECT_EQ(world.requests.size(), 2);
    for (const World::Shown& each : world.shown) ASSERT_LT(each.age, kOverdue);
  }
}

void say_anything(World& world, Random& random) {
  Supply& supply = world.supply();
  const auto request = static_cast<RequestId>(world.requests.size() - random.below(2));
  const Duration span = random.chance(0.5) ? random.between(0s, 10s) : Duration{random.next() >> 8};
  const Refusal refusal{static_cast<Refusal::Reason>(random.below(7)), span};
  Offers offers(random.below(9));
  for (Offer& offer : offers) {
    offer = {random.chance(0.3) ? "audio" : "video", static_cast<int>(random.below(3)),
             Rate::kbps(random.below(3) * 1e3), random.chance(0.7)};
  }
  const std::uint32_t kind = random.below(7);
  if (kind == 0) supply.handle_clock(world.now, request, EventTime{span});
  if (kind == 1) supply.handle_route(world.now, request, span, random.chance(0.5));
  if (kind == 2) supply.handle_ladder(world.now, request, offers, static_cast<Rung>(random.next()));
  if (kind == 3) supply.handle_leave(world.now, request, refusal);
  if (kind == 4) supply.handle_closed(world.now, request, refusal);
  if (kind == 5) supply.handle_change_refused(world.now, request);
  if (kind == 6) supply.set_wish({random.chance(0.5) ? "video" : "", 1, random.chance(0.5)});
}

TEST(Doubt, WhateverAnEdgeHasSaidNothingIsPlayedTwiceAndThePictureReturns) {
  for (std::uint64_t seed = 1; seed <= 20; ++seed) {
    Random random{seed};
    World world{2, random.chance(0.5)};
    if (random.chance(0.5)) world.ladder = {{"video", 360, Rate::kbps(100)}, {"audio", 0, Rate::kbps(20)}};
    for (int i = 0; i < 100; ++i) {
      world.run_for(random.below(100) * 5ms);
      say_anything(world, random);
    }
    world.run_for(120s);

    EXPECT_TRUE(plays(world)) << seed;
    for (std::size_t i = 1; i < world.shown.size(); ++i) ASSERT_GT(world.shown[i].id, world.shown[i - 1].id);
  }
}

}  // namespace
}  // namespace mixcast::delivery
