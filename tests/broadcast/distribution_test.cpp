#include "origin/status/distribution.h"

#include <gtest/gtest.h>

namespace mixcast {
namespace {

TEST(Distribution, ViewersBehindOneAddressAllCountInTheirRungs) {
  Distribution seen{.level = {.rungs = {{.rate = Rate::kbps(3000)}, {.rate = Rate::kbps(1000)}}},
                    .audience = {.viewers = 40, .receiving = 8}};
  seen.edges.emplace_back().audience.ladder.rungs = {{.viewers = 6}, {.viewers = 2}};
  EXPECT_EQ(seen.census(0).viewers, 30);
  EXPECT_EQ(seen.census(1).viewers, 10);
  EXPECT_EQ(seen.watched(), Rate::kbps(100'000));
}

TEST(Distribution, ViewersBehindOneAddressAllCountWithoutALadder) {
  const Distribution seen{.audience = {.viewers = 40, .receiving = 8, .playing_share = 0.5},
                          .input = Rate::kbps(1000)};
  EXPECT_EQ(seen.watched(), Rate::kbps(20'000));
}

}  // namespace
}  // namespace mixcast
