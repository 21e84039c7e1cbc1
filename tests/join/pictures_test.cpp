#include "origin/join/pictures.h"

#include <gtest/gtest.h>

#include "tests/support/footage.h"

namespace mixcast::testing {
namespace {

TEST(PictureIndex, AStreamThatBeginsWithAnotherProgramsVideoListsTheMainOnes) {
  const Footage show = film({}, 50);
  joiner::PictureIndex alone;
  joiner::PictureIndex beside;
  for (int i = 10; i < 50; ++i) {
    Bytes other = frame(1, false, 1s + i * kFrameTime);
    other[2] = 0x20;
    alone.add(show.frames(i, i + 1), {});
    beside.add(join({other, show.frames(i, i + 1)}), {});
  }
  ASSERT_EQ(alone.pictures().size(), 40);
  EXPECT_TRUE(std::ranges::equal(alone.pictures(), beside.pictures(), {}, &joiner::Picture::digest,
                                 &joiner::Picture::digest));
}

}  // namespace
}  // namespace mixcast::testing
