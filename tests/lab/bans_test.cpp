#include <gtest/gtest.h>

#include "tests/lab/story.h"

namespace mixcast::lab {
namespace {

TEST(Bans, AnyFailsARunInWhichNobodyIsHostile) {
  for (const bool attacked : {false, true}) {
    Story story;
    story.facts.hostile = {false, false, attacked};
    Record record(story.facts, 1);
    ViewerJudge(record, story.viewer, 0s).observe_ban(record.tallies[0], 1s, 2);

    EXPECT_EQ(record.tallies[0].violations.none(), attacked);
  }
}

}  // namespace
}  // namespace mixcast::lab
