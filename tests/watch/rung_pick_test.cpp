#include "protocol/mesh/ladder/rung_pick.h"

#include <gtest/gtest.h>

namespace mixcast {
namespace {

TEST(RungPick, GivesWayWhileOnlyOtherRungsHaveVideo) {
  Level level{.ladder{{"720p", 720}, {"360p", 360}, {"audio", 0}}, .rungs{{}, {}, {.live = false}}};
  RungPick pick{{.name = "360p"}};
  const auto change = [&] { return pick.poll(level).value_or(RungWish{.name = "none"}).name; };
  EXPECT_EQ(change(), "none");
  level.rungs[1].live = false;
  EXPECT_EQ(change(), "");
  level.rungs[1].live = true;
  EXPECT_EQ(change(), "360p");
  level.rungs[0].live = level.rungs[1].live = false;
  EXPECT_EQ(change(), "none");
  level.rungs[0].live = true;
  pick.set({.name = "audio"});
  EXPECT_EQ(change(), "audio");
}

}  // namespace
}  // namespace mixcast
