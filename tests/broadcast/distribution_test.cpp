#include "origin/status/distribution.h"

#include <gtest/gtest.h>

namespace mixcast {
namespace {

TEST(Distribution, ViewersBehindOneAddressAllCountInTheirRungs) {
  Distribution seen{.level = {.rungs = {{.rate = Rate::kbps(3000)}, {.rate = Rate::kbps(1000)}}},
                    .meshes = {.viewers = 40, .receiving = 8},
                    .heads = {.playing = 40, .rungs = {0, 30, 10}}};
  seen.edges.emplace_back().audience.ladder.rungs = {{.viewers = 6, .lacking = 2}, {.viewers = 2}};
  EXPECT_EQ(seen.census(0).viewers, 30);
  EXPECT_EQ(seen.census(1).viewers, 10);
  EXPECT_EQ(seen.census(0).lacking, 10);
  EXPECT_EQ(seen.watched(), Rate::kbps(100'000));
}

TEST(Distribution, ViewersBehindOneAddressAllCountWithoutALadder) {
  const Distribution seen{.meshes = {.viewers = 40, .receiving = 8},
                          .heads = {.joining = 20, .playing = 20},
                          .input = Rate::kbps(1000)};
  EXPECT_EQ(seen.watched(), Rate::kbps(20'000));
}

TEST(Distribution, ARelayIsNoViewerOfItsRung) {
  const Distribution seen{
      .level = {.rungs = {{}, {}}},
      .meshes = {.viewers = 1, .relays = 1, .ladder = {.rungs = {{.viewers = 1}, {.viewers = 1}}}},
      .heads = {.playing = 1, .rungs = {0, 1, 0}}};
  EXPECT_EQ(seen.census(0).viewers, 1);
  EXPECT_EQ(seen.census(1).viewers, 0);
}

}  // namespace
}  // namespace mixcast
