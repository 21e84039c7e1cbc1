// The same video is shown twice, as at a rehearsal and then the show. One of the two is only kept.

#include "tests/recording/kept.h"

namespace mixcast::testing {
namespace {

class Rerun : public Kept, public ::testing::WithParamInterface<bool> {
 protected:
  void store_all(Duration lag) { store(show.cuts(0, show.stream.size(), lag)); }

  bool alone = GetParam();
};

TEST_P(Rerun, AnEarlierEventKeepsItsMiddle) {
  start(alone);
  store(0, 100);
  read(show, 125, 200);
  sweep();
  start(alone);
  store(225, 600);
  end_at(600);
  start(alone);
  store_all(1min);
  sweep();
  EXPECT_TRUE(
      exports(join({show.frames(0, 100), show.frames(125, 200), show.frames(225, 600)}), {.event = "1"}));
}

// They come from a partner, or are read again for the sake of what an earlier process has kept.
TEST_P(Rerun, SegmentsOfTheRehearsalDoNotPassForTheShow) {
  start(alone);
  store_all(-1min);
  start(alone);
  ASSERT_TRUE(
      read_archive(folder, [&](const Segment& segment) { return keeper->add_stored(segment), Result<>{}; }));
  read(show, 0, 200);
  sweep();
  EXPECT_TRUE(exports(join({show.stream, show.frames(0, 200)})));
}

TEST_P(Rerun, ASecondShowingIsKeptThoughThisServerHasPublishedTheFirst) {
  start(alone);
  read(show, 0, 600);
  store_all(0s);
  sweep();
  read(show, 0, 200, 30s);
  sweep();
  EXPECT_TRUE(exports(join({show.stream, show.frames(0, 200)})));
}

TEST_P(Rerun, OneRoundOfAShortLoopDoesNotPassForAnother) {
  const Joint joint = alone ? Joint::kRestarts : Joint::kLoose;
  start(alone);
  store(show.cuts(0, show.starts[125]), joint);
  start(alone);
  read(show, 0, 100, 5s);
  sweep();
  store(show.cuts(show.starts[100], show.starts[125], 5s), joint);
  store(show.cuts(0, show.starts[125], 10s), joint);
  sweep();
  const Bytes round = show.frames(0, 125);
  EXPECT_TRUE(exports(join({round, round, round})));
}

INSTANTIATE_TEST_SUITE_P(AloneOrNot, Rerun, ::testing::Bool());

TEST_F(Kept, ARehearsalStaysThoughTheSameServerPublishesTheShow) {
  start(false);
  read(show, 0, 200, -1min);
  sweep();
  read(show, 0, 600);
  store(0, 600);
  sweep();
  EXPECT_TRUE(exports(join({show.frames(0, 200), show.stream})));
}

// The second origin's input may begin just before it has its numbers.
TEST_F(Kept, WhatALoneOriginKeptIsNotTakenForALaterRunUnderAWrongClock) {
  for (const auto& [from, to, shown] :
       {std::tuple{0, 200, 600}, {0, 600, 600}, {400, 600, 600}, {0, 600, 25}, {0, 25, 25}}) {
    std::filesystem::remove_all(folder);
    std::filesystem::create_directory(folder);
    start(true);
    read(show, from, to, -24h);
    sweep();
    const std::vector<Cut> cuts = show.cuts(0, show.starts[shown], -500ms);
    ASSERT_TRUE(Archive::open(folder, disk)->commit(numbered(cuts, 0)));
    EXPECT_TRUE(exports(join({show.frames(from, to), show.frames(0, shown)})))
        << from << ' ' << to << ' ' << shown;
  }
}

// It was killed while it published a backlog, which began 12 s before a tracker answered. Its numbers begin 2
// s before that.
TEST_F(Kept, ABacklogUnderAWrongClockIsNotTakenForAnEarlierShowing) {
  start(true);
  read(show, 0, 290, -10s - 24h);
  read(show, 290, 400, -10s);
  sweep();
  ASSERT_TRUE(Archive::open(folder, disk)->commit(numbered(show.cuts(0, show.starts[200], -10s), 0)));
  EXPECT_TRUE(exports(show.frames(0, 400)));
}

TEST_F(Kept, NorIsOneThatWasAllReadUnderIt) {
  start(true);
  read(show, 0, 250, -10s - 24h);
  sweep();
  ASSERT_TRUE(Archive::open(folder, disk)->commit(numbered(show.cuts(0, show.starts[200], -10s), 0)));
  EXPECT_TRUE(exports(show.frames(0, 250)));
}

TEST_F(Kept, InputThatIsTenSecondsLateFromItsStartComesOnce) {
  start(false);
  read(show, 0, 600, 10s);
  store(0, 600);
  sweep();
  EXPECT_TRUE(exports(show.stream));
}

TEST_F(Kept, InputThatIsVeryLateIsNotTakenForASecondShowing) {
  start(false);
  read(show, 0, 100);
  read(show, 100, 600, 20s);
  store(0, 600);
  sweep();
  EXPECT_TRUE(exports(show.stream));
}

}  // namespace
}  // namespace mixcast::testing
