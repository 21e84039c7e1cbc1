// A backup of a running lone origin cannot know how its event went on.

#include "origin/archive/evidence.h"
#include "tests/recording/kept.h"
#include "tests/recording/released.h"
#include "tests/recording/trial.h"

namespace mixcast::testing {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::IsEmpty;

class HotCopy : public Kept {
 protected:
  HotCopy() {
    EXPECT_TRUE(mark_alone(folder));
    start(true);
  }

  void publish(Archive& archive, int from, int to, Joint joint) {
    std::vector<Segment> run = numbered(show.cuts(show.starts[from], show.starts[to]), 0);
    for (Segment& segment : run) {
      segment.id += 10 * from;
      segment.previous = std::exchange(last, segment.id);
    }
    run.front().joint = joint;
    const RunId id{run.front().id, 0, choose_event(folder, run.front()).value()};
    for (Segment& segment : run) segment.run = id;
    ASSERT_TRUE(archive.commit(run));
  }
  void move_to_copy() {
    const Path original = std::exchange(folder, scratch / std::to_string(++copies_));
    std::filesystem::copy(original, folder, std::filesystem::copy_options::recursive);
  }
  static auto names_copy() { return ElementsAre(HasSubstr("copied from a server that had not stopped")); }

  std::optional<Archive> running{Archive::open(folder, disk).value()};

 private:
  int copies_ = 0;
};

TEST_F(HotCopy, HasAHoleAtItsEndWhichNoStartOrEndCloses) {
  publish(*running, 0, 400, Joint::kBeginsEvent);
  EXPECT_THAT(holes({}), IsEmpty());
  move_to_copy();
  EXPECT_THAT(holes({}), names_copy());
  EXPECT_TRUE(exports(show.frames(0, 400)));
  EXPECT_THAT(holes({.to = "0:02"}), IsEmpty());

  running.emplace(Archive::open(folder, disk).value());
  publish(*running, 450, 500, Joint::kRestarts);
  end_at(501);
  EXPECT_THAT(try_export(folder, 1), names_copy());
  publish(*running, 525, 575, Joint::kBeginsEvent);
  EXPECT_THAT(holes({.event = "2"}), IsEmpty());
}

TEST_F(HotCopy, HasOneAfterInputThatWasOnlySpooled) {
  read(show, 0, 50);
  sweep();
  EXPECT_THAT(holes({}), IsEmpty());
  move_to_copy();
  EXPECT_THAT(holes({}), names_copy());
}

TEST_F(HotCopy, HasOneThoughTheServerHadStoppedOnceBefore) {
  publish(*running, 0, 50, Joint::kBeginsEvent);
  ASSERT_TRUE(running->note_stop());
  running.reset();
  running.emplace(Archive::open(folder, disk).value());
  move_to_copy();
  EXPECT_THAT(holes({}), names_copy());
}

TEST_F(HotCopy, HasItsEndedEventsWhole) {
  publish(*running, 0, 50, Joint::kBeginsEvent);
  end_at(51);
  move_to_copy();
  EXPECT_THAT(holes({}), IsEmpty());
  ASSERT_TRUE(Archive::open(folder, disk));
  EXPECT_THAT(holes({}), IsEmpty());
}

TEST_F(HotCopy, IsNoCopyOfAServerThatHasStopped) {
  publish(*running, 0, 50, Joint::kBeginsEvent);
  running.reset();
  move_to_copy();
  EXPECT_THAT(holes({}), IsEmpty());
  ASSERT_TRUE(Archive::open(folder, disk));
  EXPECT_THAT(holes({}), IsEmpty());
}

TEST_F(HotCopy, OfTheLastReleaseShowsByTheStopThatItLacks) {
  unpack_released("b2691eab", scratch);
  folder = scratch / "b2691eab/lone-killed";
  EXPECT_THAT(holes({.event = "2"}), IsEmpty());
  EXPECT_THAT(holes({.event = "3"}), names_copy());
}

TEST_F(HotCopy, OfTheLastReleaseIsNoneIfAStartHasFollowedTheCrash) {
  unpack_released("b2691eab", scratch);
  folder = scratch / "b2691eab/lone-killed";
  const Path chunk = list_chunks(folder)->back();
  std::filesystem::resize_file(chunk, read_chunk(chunk)->end);
  EXPECT_THAT(holes({.event = "3"}), IsEmpty());
}

// The backup had listed the folder before the next chunk was begun.
TEST_F(HotCopy, OfTheLastReleaseIsOneThoughItEndsWithAFullChunk) {
  std::vector<Segment> run = numbered(show.cuts(0, show.starts[400]), 0);
  for (Segment& segment : run) segment.run = {run.front().id, 0, {1, 0xab1}};
  for (const std::span<Segment> part : {std::span{run}.first(200), std::span{run}.last(200)}) {
    ASSERT_TRUE(running->commit(part));
    running->end_chunk();
  }
  move_to_copy();
  std::ofstream{folder / "newest"} << fmt::format("{0:015} {0:015}\n", run.back().id);
  EXPECT_THAT(holes({}), names_copy());
}

}  // namespace
}  // namespace mixcast::testing
