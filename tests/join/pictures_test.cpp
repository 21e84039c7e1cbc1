#include "origin/join/pictures.h"

#include <gtest/gtest.h>

#include "origin/archive/edit_list.h"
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

TEST(PictureIndex, ARunThatEndsBeforeAnyTablesLearnsTheMainVideoFromAnother) {
  const Bytes pat = with_crc({0, 0xb0, 17, 0, 1, 0xc1, 0, 0, 0, 1, 0xf0, 0, 0, 2, 0xf0, 1});
  const Bytes pmt = with_crc({2, 0xb0, 18, 0, 2, 0xc1, 0, 0, 0xe1, 0x20, 0xf0, 0, 0x1b, 0xe1, 0x20, 0xf0, 0});
  const Footage main = film({}, kGop);
  Footage show;
  show.add(join({table_packet(kPatPid, pat), table_packet(kPmtPid + 1, pmt),
                 main.bytes(kTsPacketBytes, main.starts[1])}));
  for (int i = 1; i < kGop; ++i) {
    Bytes other = frame(1, false, 1s + i * kFrameTime);
    other[2] = 0x20;
    show.add(join({other, main.frames(i, i + 1)}));
  }
  std::vector<Segment> stored = numbered(show.cuts(0, show.starts[15]), 1);
  std::ranges::copy(numbered(show.cuts(show.starts[10], show.stream.size()), 2, stored[9].id),
                    std::back_inserter(stored));
  Editor editor;
  for (const Segment& segment : stored) editor.add(segment);
  const EditList list = editor.finish();
  std::size_t bytes = 0;
  for (const Clip& clip : list.clips) bytes += clip.size;
  EXPECT_EQ(bytes, show.stream.size());
  EXPECT_TRUE(list.guesses.empty());
}

}  // namespace
}  // namespace mixcast::testing
