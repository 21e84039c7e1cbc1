#include "media/skip_finder.h"

#include <gtest/gtest.h>

#include "tests/support/footage.h"

namespace mixcast::testing {
namespace {

// The predecessor's timestamps begin at 20 s, and it has published ten pictures.
bool takeover_skips(Duration first_stamp, int resumes) {
  const Footage first = film({.first_stamp = 20s});
  const Footage second = film({.first_stamp = first_stamp});
  SkipFinder finder;
  for (const Segment& segment : numbered(first.cuts(0, first.starts[10]), 1))
    EXPECT_FALSE(finder.follows_skip(segment));
  return finder.follows_skip(numbered(second.cuts(second.starts[resumes], second.stream.size()), 2).front());
}

TEST(SkipFinder, ATakeoverBetweenKeyframesGoesOnThoughItsTimestampsHaveAnotherStart) {
  for (const Duration start : {1s, 20s, 90s}) EXPECT_FALSE(takeover_skips(start, 10)) << start / 1s;
}

TEST(SkipFinder, EqualTimestampsShowWhatATakeoverHasLeftOut) {
  for (const int resumes : {11, 25, 70}) EXPECT_TRUE(takeover_skips(20s, resumes)) << resumes;
}

// In a ladder, a term's first segment often has no picture of the rung that is played.
TEST(SkipFinder, ATakeoverIsJudgedByItsFirstPicture) {
  const Footage footage = film({.first_stamp = 20s});
  for (const int resumes : {10, 11, 20, 70}) {
    SkipFinder finder;
    for (const Segment& segment : numbered(footage.cuts(0, footage.starts[10]), 1))
      EXPECT_FALSE(finder.follows_skip(segment));
    Segment picture = numbered(footage.cuts(footage.starts[resumes], footage.stream.size()), 2).front();
    Segment empty = picture;
    empty.media.clear();
    ++picture.id;
    EXPECT_FALSE(finder.follows_skip(empty));
    EXPECT_EQ(finder.follows_skip(picture), resumes != 10) << resumes;
  }
}

}  // namespace
}  // namespace mixcast::testing
