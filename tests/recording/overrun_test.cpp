// An origin that is cut off when its partner ends the event goes on storing its input.

#include <gmock/gmock.h>

#include "origin/archive/archive.h"
#include "origin/export/recording.h"
#include "tests/support/footage.h"

namespace mixcast::testing {
namespace {

using ::testing::Contains;
using ::testing::HasSubstr;
using ::testing::IsEmpty;

class Overrunning : public ::testing::Test {
 protected:
  static SegmentId number(int frame, Term term) { return number_at(kShowBegins, term) + frame; }
  void store(int from, int to, Term term, SegmentId previous = 0, Joint joint = Joint::kUnsaid) {
    std::vector<Segment> all = numbered(show.cuts(show.starts[from], show.starts[to]), term);
    for (Segment& segment : all) segment.previous = std::exchange(previous, segment.id += from);
    all.front().joint = joint;
    EXPECT_TRUE(Archive::open(data, disk)->commit(all));
  }
  // Just before that frame comes.
  void end(SegmentId last, int frame) {
    EXPECT_TRUE(write_note(data, NoteKind::kEnd, last));
    EXPECT_TRUE(
        write_note(data, NoteKind::kTime, (kShowBegins + frame * kFrameTime).time_since_epoch() / 1ms - 1));
  }
  void expect_export(const std::string& event, const Bytes& expected, const std::string& from = {},
                     const std::string& to = {}) {
    Recording recording = Recording::open(data, {event, from, to}).value();
    Bytes stream;
    EXPECT_TRUE(recording.play([&](const Segment& segment) {
      stream.insert(stream.end(), segment.media.begin(), segment.media.end());
      return Result<>{};
    }));
    EXPECT_EQ(stream.size(), expected.size()) << event;
    EXPECT_TRUE(stream == expected) << event;
    EXPECT_THAT(recording.holes(), IsEmpty()) << event;
    EXPECT_FALSE(recording.open_end()) << event;
  }

  Footage show = film({}, 500);
  Scratch scratch;
  Path data = scratch / "data";
  Disk disk;
};

TEST_F(Overrunning, WhatCameAfterTheEndIsInNoEvent) {
  store(0, 250, 1);
  store(60, 110, 2, number(59, 1), Joint::kExact);
  end(number(109, 2), 115);
  expect_export("last", show.frames(0, 115));
  expect_export("", show.frames(0, 250));
  EXPECT_THAT(Recording::open(data, {.event = "1"})->remarks(), Contains(HasSubstr("ran on after")));
}

TEST_F(Overrunning, LocalTimesHaveWhatCameAfterTheEndAndSaySo) {
  store(0, 250, 1);
  store(60, 110, 2, number(59, 1), Joint::kExact);
  end(number(109, 2), 115);
  const auto at = [](Duration time) { return to_local_time(kShowBegins + time); };
  expect_export("", show.frames(0, 225), at(0s), at(8s));
  expect_export("", show.frames(0, 250), at(0s));
  expect_export("", show.frames(0, 115), "0:00", "0:08");
  expect_export("1", show.frames(0, 115), at(0s), at(8s));
  EXPECT_TRUE(Recording::open(data, {.from = at(7s)}));
  EXPECT_THAT(Recording::open(data)->remarks(), Contains(HasSubstr("after the end")));
  EXPECT_THAT(Recording::open(data, {.to = at(2s)})->remarks(), IsEmpty());
}

TEST_F(Overrunning, WhatCameBeforeTheEndIsInTheEventThoughThePartnerLackedIt) {
  store(0, 250, 1);
  end(number(59, 1), 115);
  expect_export("last", show.frames(0, 115));
  store(300, 400, 3, number(249, 1), Joint::kLoose);
  end(number(399, 3), 400);
  expect_export("1", show.frames(0, 115));
  expect_export("2", show.frames(300, 400));
}

TEST_F(Overrunning, AServerThatMissedTheEndAndPublishedTheRestAgainBeganNoEvent) {
  store(0, 60, 1);
  store(60, 200, 2, number(59, 1), Joint::kExact);
  end(number(199, 2), 200);
  store(60, 205, 3, number(59, 1), Joint::kExact);
  end(number(204, 3), 206);
  expect_export("last", show.frames(0, 205));
  store(300, 400, 4, number(199, 2), Joint::kFollowsEnd);
  end(number(399, 4), 400);
  expect_export("1", show.frames(0, 205));
  expect_export("2", show.frames(300, 400));
}

TEST_F(Overrunning, AStandbyThatWentOnWithTheVeryNextFrameBeganNoEvent) {
  store(0, 60, 1);
  end(number(59, 1), 150);
  store(60, 300, 2, number(59, 1), Joint::kExact);
  end(number(299, 2), 300);
  expect_export("last", show.frames(0, 300));
}

TEST_F(Overrunning, AStandbyWhoseVeryNextFrameIsBornAfterTheEndBeganNoEvent) {
  store(0, 60, 1);
  end(number(59, 1), 59);
  store(60, 300, 2, number(59, 1), Joint::kExact);
  end(number(299, 2), 300);
  expect_export("last", show.frames(0, 300));
}

TEST_F(Overrunning, TheNextEventMayBeginMeanwhile) {
  store(0, 450, 1);
  store(60, 110, 2, number(59, 1), Joint::kExact);
  end(number(109, 2), 110);
  store(200, 400, 4, number(109, 2), Joint::kFollowsEnd);
  end(number(399, 4), 400);
  expect_export("1", show.frames(0, 110));
  expect_export("2", show.frames(200, 400));
  expect_export("last", show.frames(200, 400));
}

}  // namespace
}  // namespace mixcast::testing
