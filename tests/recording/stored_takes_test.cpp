#include "origin/export/stored_takes.h"

#include "tests/recording/kept.h"

namespace mixcast::testing {
namespace {

// Two encoders. The first one's server publishes 100 pictures, and the second one's all from 125 on.
class StoredTakes : public Kept {
 protected:
  static std::vector<Cut> cuts_of(const Footage& input, TakeId take, int from, int to) {
    std::vector<Cut> cuts = input.cuts(input.starts[from], input.starts[to]);
    for (Cut& cut : cuts) cut.source = {take, static_cast<std::int64_t>(input.starts[from++])};
    return cuts;
  }
  std::vector<Segment> number(const std::vector<Cut>& cuts) {
    std::vector<Segment> segments = numbered(cuts, ++term, last);
    for (std::size_t i = 0; i < cuts.size(); ++i) segments[i].source = cuts[i].source;
    return segments;
  }
  void publish(const std::vector<Cut>& cuts) {
    const std::vector<Segment> segments = number(cuts);
    ASSERT_TRUE(Archive::open(folder, disk)->commit(segments));
    last = segments.back().id;
  }
  std::vector<StoredTake> record(int spare_ends) {
    const std::vector<Segment> spare = number(cuts_of(other, TakeId{0xb}, 0, spare_ends));
    std::filesystem::create_directory(kept_in(folder));
    put(chunk_path(kept_in(folder), spare.front().id, Salt{1}), encode_commit(spare, Salt{1}, 0));
    publish(cuts_of(show, TakeId{0xa}, 0, 100));
    publish(cuts_of(other, TakeId{0xb}, 125, 300));
    return StoredTake::list(folder);
  }
  static Bytes played(StoredTake& take) {
    Bytes all;
    EXPECT_TRUE(take.play([&](const Segment& clip) {
      all.insert(all.end(), clip.media.begin(), clip.media.end());
      return Result<>{};
    }));
    return all;
  }

  Footage other = film({.encoder = 2});
};

TEST_F(StoredTakes, EachIsExportedAsItWasRead) {
  std::vector<StoredTake> takes = record(140);
  ASSERT_EQ(takes.size(), 2);
  EXPECT_EQ(takes[1].name(), "000000000000000b");
  EXPECT_TRUE(played(takes[0]) == show.frames(0, 100));
  EXPECT_TRUE(played(takes[1]) == other.stream);
  EXPECT_THAT(takes[1].holes(), ::testing::IsEmpty());
}

TEST_F(StoredTakes, WhatNoLogHasIsAHole) {
  std::vector<StoredTake> takes = record(110);
  EXPECT_TRUE(played(takes.at(1)) == join({other.frames(0, 110), other.frames(125, 300)}));
  EXPECT_THAT(takes[1].holes(), ::testing::ElementsAre(::testing::HasSubstr("bytes are missing")));
}

TEST_F(StoredTakes, ABeginningThatIsGoneIsAHoleUnlessItWasPruned) {
  last = 1000;
  publish(cuts_of(show, TakeId{0xa}, 100, 200));
  for (const bool was_pruned : {false, true}) {
    ASSERT_TRUE(!was_pruned || write_note(folder, NoteKind::kFloor, 1000));
    StoredTake take = StoredTake::list(folder).at(0);
    EXPECT_TRUE(played(take) == show.frames(100, 200));
    EXPECT_EQ(take.holes().empty(), was_pruned);
  }
}

TEST_F(StoredTakes, ACopyThatLacksItsLastChunkHasAHoleInThatTakeAlone) {
  record(140);
  ASSERT_TRUE(write_note(folder, NoteKind::kEnd, last + 50));
  const std::vector<StoredTake> takes = StoredTake::list(folder);
  EXPECT_THAT(takes.at(0).holes(), ::testing::IsEmpty());
  EXPECT_THAT(takes.at(1).holes(), ::testing::ElementsAre(::testing::HasSubstr("its end may be missing")));
}

}  // namespace
}  // namespace mixcast::testing
