// A server that is cut off may go by a wrong clock. That can look just like the same video shown again.

#include "tests/recording/kept.h"
#include "tests/support/known_issue.h"

namespace mixcast::testing {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::IsEmpty;
using ::testing::Not;

class WrongClock : public Kept {
 protected:
  // A term that went on at a keyframe after that segment. Returns its first number.
  SegmentId publish(const Footage& input, int from, int to, SegmentId previous, Duration error = {}) {
    auto segments = numbered(input.cuts(input.starts[from], input.starts[to], error), ++term, previous);
    if (previous != 0) segments.front().joint = Joint::kLoose;
    for (Segment& each : segments) {
      if (event) each.run = {segments.front().id, term, *event};
    }
    EXPECT_TRUE(Archive::open(folder, disk)->commit(segments));
    last = segments.back().id;
    return segments.front().id;
  }
  // Two servers have both published the show, which began after they had parted.
  void show_on_both(Duration apart) {
    publish(before, 0, 50, 0, -2s);
    const SegmentId fork = last;
    publish(show, 0, 600, fork);
    publish(show, 0, 600, fork, apart);
  }

  std::optional<EventId> event;
  Footage before = film({.encoder = 2}, 50);
};

TEST_F(WrongClock, AVideoThatMayHaveBeenShownAgainIsExportedTwiceAndFails) {
  show_on_both(10min);
  EXPECT_TRUE(exports(join({before.stream, show.stream, show.stream})));
  EXPECT_THAT(holes({}), Not(IsEmpty()));
  known_issue([&] { EXPECT_THAT(holes({}), IsEmpty()); });
}

TEST_F(WrongClock, NobodyShowsItAgainWhileItRuns) {
  show_on_both(15s);
  EXPECT_TRUE(exports(join({before.stream, show.stream})));
  EXPECT_THAT(holes({}), IsEmpty());
}

TEST_F(WrongClock, TheNextDayItIsAnotherEvent) {
  show_on_both(24h);
  EXPECT_TRUE(exports(show.stream, {.event = "last"}));
  EXPECT_THAT(holes({}), IsEmpty());
}

TEST_F(WrongClock, InsideOneEventOfTheApiNoErrorIsTooLarge) {
  event = with_number({1, 7}, 1);
  show_on_both(24h);
  ASSERT_TRUE(exports(join({before.stream, show.stream, show.stream}), {.event = "1"}));
  EXPECT_THAT(holes({.event = "1"}), ElementsAre(HasSubstr("clock was wrong")));
}

// These are the very bytes of a second showing.
TEST_F(WrongClock, AWholeVideoThatBothHaveAnHourApartFailsAnExportOfBoth) {
  show_on_both(1h);
  EXPECT_THAT(holes({}), ElementsAre(HasSubstr("clock was wrong")));
  EXPECT_TRUE(exports(join({before.stream, show.stream}), {.event = "1"}));
  EXPECT_THAT(holes({.event = "1"}), IsEmpty());
}

// And these of a standby whose clock is a day ahead.
TEST_F(WrongClock, AnEncoderThatStoodStillForADayIsNoDoubt) {
  publish(show, 0, 200, 0);
  publish(show, 200, 400, last, 24h);
  ASSERT_TRUE(exports(show.frames(0, 200), {.event = "1"}));
  ASSERT_TRUE(exports(show.frames(200, 400), {.event = "2"}));
  known_issue([&] { EXPECT_THAT(holes({.event = "1"}), IsEmpty()); });
}

TEST_F(WrongClock, AShowThatRanAtTheTakeoverIsJoined) {
  publish(show, 75, 300, publish(show, 0, 200, 0) + 49, 10min);
  EXPECT_TRUE(exports(show.frames(0, 300)));
  EXPECT_THAT(holes({}), IsEmpty());
}

TEST_F(WrongClock, NeitherHalfOfAShowThatAnHoursErrorHasPartedPassesForAllOfIt) {
  for (const int stored : {200, 50}) {
    std::filesystem::remove_all(folder);
    publish(show, 75, 300, publish(show, 0, stored, 0) + 49, 1h);
    for (const std::string event : {"", "1", "last"})
      EXPECT_THAT(holes({.event = event}), Not(IsEmpty())) << stored << ' ' << event;
    known_issue([&] { EXPECT_EQ(Recording::open(folder)->events().size(), 1); });
  }
}

// It was stopped before it learned the time. A rehearsal that was only kept leaves the same bytes.
TEST_F(WrongClock, WhatAStandbyKeptUnderItFailsTheExportUnlessAnEndLiesBetween) {
  start(false);
  TakeOffset next{TakeId{7}};
  for (Cut& cut : show.cuts(0, show.starts[100], 1min)) {
    cut.source = std::exchange(next, next.plus(cut.size));
    keeper->add_cut(cut);
  }
  sweep();
  start(false);
  store(0, 300);
  sweep();
  EXPECT_TRUE(exports(join({show.frames(0, 300), show.frames(0, 100)})));
  EXPECT_THAT(holes({}), ElementsAre(HasSubstr("clock was wrong")));
  end_at(300);
  EXPECT_THAT(holes({}), IsEmpty());
  EXPECT_TRUE(exports(show.frames(0, 300), {.event = "1"}));
}

// Its numbers then jump as far as at a takeover.
TEST_F(WrongClock, ALoneOriginThatIsRestartedAfterHalfADayIsNoSecondServer) {
  const Footage reconnected = film({.encoder = 2}, 100);
  std::vector<Segment> first = numbered(show.cuts(0, show.starts[100], 15h), 0);
  std::vector<Segment> next = numbered(reconnected.cuts(0, reconnected.stream.size(), 15h + 5s), 0);
  for (SegmentId previous = first.back().id; Segment & segment : next)
    segment.previous = std::exchange(previous, segment.id += 15h / 1ms);
  next.front().joint = Joint::kRestarts;
  for (const auto& run : {first, next}) ASSERT_TRUE(Archive::open(folder, disk)->commit(run));
  EXPECT_TRUE(exports(join({show.frames(0, 100), reconnected.stream})));
  EXPECT_THAT(holes({}), IsEmpty());
}

}  // namespace
}  // namespace mixcast::testing
