#include "origin/export/recording.h"

#include <gmock/gmock.h>

#include "origin/archive/archive.h"
#include "origin/archive/notes.h"
#include "tests/support/footage.h"
#include "tests/support/old_formats.h"

namespace mixcast::testing {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::IsEmpty;

class Recorded : public ::testing::Test {
 protected:
  static SegmentId number(Term term, int count) { return number_at(kShowBegins, term) + count; }
  [[nodiscard]] std::vector<Segment> term(Term term, int from, int to, SegmentId previous = 0) const {
    return numbered(show.cuts(show.starts[from], show.starts[to]), term, previous);
  }
  void store(std::span<const Segment> own) { ASSERT_TRUE(Archive::open(folder, disk)->commit(own)); }
  void copy(std::span<const Segment> copies) {
    ASSERT_TRUE(Archive::open_copies(folder, disk)->commit(copies));
  }

  [[nodiscard]] Recording open(const Excerpt& excerpt = {}) const {
    return Recording::open(folder, excerpt).value();
  }
  static Bytes play(Recording&& recording) {
    Bytes all;
    EXPECT_TRUE(recording.play([&](const Segment& clip) {
      return all = join({all, clip.media}), Result<>{};
    }));
    return all;
  }

  Footage show = film({});
  Scratch scratch;
  Path folder = scratch / "archive";
  Disk disk;
};

TEST_F(Recorded, GoesBackAndForthBetweenVersionsAndCanGiveTheReplacedOne) {
  store(term(1, 0, 300));
  copy(term(2, 40, 90, number(1, 39)));

  EXPECT_TRUE(play(open()) == show.stream);
  EXPECT_TRUE(play(open({.from = "0:03", .to = "0:05"})) == show.frames(50, 150));
  ASSERT_THAT(open().replaced(), ElementsAre(SegmentRange{number(1, 40), number(1, 89)}));
  EXPECT_TRUE(play(open({.segments = open().replaced()[0]})) == show.frames(40, 90));
}

TEST_F(Recorded, NamesAHoleOnlyInExcerptsThatReachIt) {
  const std::vector<Segment> all = term(1, 0, 300);
  store(std::span{all}.first(110));
  store(std::span{all}.subspan(160));

  EXPECT_THAT(open().holes(), ElementsAre(HasSubstr("up to 2.04 s are missing")));
  EXPECT_EQ(open({.from = "0:03", .to = "0:08"}).holes().size(), 1);
  EXPECT_THAT(open({.to = "0:02"}).holes(), IsEmpty());
  EXPECT_THAT(open({.from = "0:09"}).holes(), IsEmpty());
}

TEST_F(Recorded, WhatIsMissingAfterAnEventsEndIsNoHoleInIt) {
  store(term(1, 0, 50));
  store(term(3, 200, 250, number(2, 7)));
  ASSERT_TRUE(write_note(folder, NoteKind::kEnd, number(1, 49)));
  EXPECT_THAT(open({.event = "1"}).holes(), IsEmpty());
  EXPECT_EQ(open({.event = "2"}).holes().size(), 1);
}

TEST_F(Recorded, NamesWhatOnlyTheClocksSayIsASecondVersion) {
  const Footage later = film({.first_stamp = 1min}, 600);
  store(numbered(show.cuts(0, show.starts[45], 1s), 1));
  store(numbered(later.cuts(later.starts[50], later.stream.size()), 2, number(1, 10)));
  EXPECT_THAT(open().holes(), ElementsAre(HasSubstr("clocks")));
  EXPECT_THAT(open({.from = "0:15"}).holes(), IsEmpty());
}

TEST_F(Recorded, NamesDamageThatMayHoldAnExcerptsEnd) {
  store(term(1, 0, 100));
  store(term(2, 100, 200, number(1, 99)));
  std::filesystem::rename(list_chunks(folder)->back(), folder / fmt::format("{:015}.chunk", number(2, 0)));
  EXPECT_THAT(open({.from = "0:02"}).holes(),
              ElementsAre(HasSubstr("cannot be read"), HasSubstr("its end is missing")));
  EXPECT_THAT(open({.to = "0:01"}).holes(), IsEmpty());
}

TEST_F(Recorded, ReadsAChunkOfTheFirstFormatButWritesNoneThatAnOlderProgramWouldMisread) {
  store(term(1, 0, 50));
  const std::string path = list_chunks(folder)->front();
  ASSERT_TRUE(path.ends_with("-5.chunk"));
  std::filesystem::rename(path, path.substr(0, path.rfind('-')) + ".chunk");
  EXPECT_TRUE(play(open()) == show.frames(0, 50));
}

TEST_F(Recorded, IsNotWholeWhileItIsMarkedAsIncomplete) {
  store(term(1, 0, 50));
  ASSERT_TRUE(mark_incomplete(folder, "still catching up"));
  EXPECT_THAT(open().holes(), ElementsAre(HasSubstr("still catching up")));
  ASSERT_TRUE(std::filesystem::remove(folder / "incomplete"));
  EXPECT_THAT(open().holes(), IsEmpty());
}

TEST_F(Recorded, NoticesWhatIsPrunedFromUnderIt) {
  store(term(1, 0, 50));
  store(term(2, 50, 100));
  Recording recording = open();
  std::filesystem::resize_file(list_chunks(folder)->back(),
                               0);  // As on a full disk. The export holds it open.
  std::filesystem::remove(list_chunks(folder)->back());
  EXPECT_TRUE(recording.play([](const Segment&) { return Result<>{}; }));
  EXPECT_THAT(recording.holes(), ElementsAre(HasSubstr("pruned")));
}

}  // namespace
}  // namespace mixcast::testing
