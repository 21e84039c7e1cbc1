// Input that was read and never published: what a server keeps of it, and what an export makes of that.

#include "tests/recording/kept.h"

namespace mixcast::testing {
namespace {

using ::testing::IsEmpty;

TEST_F(Kept, ALoneOriginsInputHasItsPlaceWhateverItsClockSaid) {
  start(true);
  store(0, 100);
  for (const auto& [from, error] : {std::pair{125, 1h}, std::pair{200, -1h}}) {
    start(true);
    read(show, from, from + 60, error);
    sweep();
  }
  store(200, 230);
  start(true);
  store(300, 400);
  EXPECT_TRUE(exports(
      join({show.frames(0, 100), show.frames(125, 185), show.frames(200, 260), show.frames(300, 400)})));
}

// The published part has left the kept files by then.
TEST_F(Kept, TheRestOfABacklogThatWasPartlyPublishedFollowsItThoughTheEncoderBeganAnew) {
  const Footage advert = film({.encoder = 2}, 100);
  const Footage match = film({.first_stamp = 2s}, 1500);
  for (const bool advert_again : {false, true}) {
    std::filesystem::remove_all(folder);
    std::filesystem::create_directory(folder);
    last = 0;
    start(true);
    std::vector<Cut> cuts = advert.cuts(0, advert.stream.size());
    std::ranges::copy(match.cuts(0, match.stream.size(), 4s), std::back_inserter(cuts));
    if (advert_again) std::ranges::copy(advert.cuts(0, advert.stream.size(), 64s), std::back_inserter(cuts));
    for (TakeOffset next{TakeId{1}}; Cut & cut : cuts) {
      cut.source = std::exchange(next, next.plus(cut.size));
      keeper->add_cut(cut);
    }
    keeper->hold_from(1);
    sweep();
    const std::size_t kept = files().size();
    store({cuts.begin(), cuts.begin() + 900});
    keeper->hold_from(901);
    sweep();
    ASSERT_LT(files().size(), kept);
    EXPECT_TRUE(exports(join({advert.stream, match.stream, advert_again ? advert.stream : Bytes{}})))
        << advert_again;
  }
}

TEST_F(Kept, FramesThatOnlyTheStandbyGotAreInTheirPlaceHoweverLateItsInputIs) {
  for (const Duration lag : {-4s, 0s, 4s}) {
    std::filesystem::remove_all(folder);
    last = 0;
    std::vector<Cut> cuts = show.cuts(0, show.stream.size());
    cuts.erase(cuts.begin() + 300, cuts.begin() + 420);
    cuts.erase(cuts.begin() + 110, cuts.begin() + 117);
    start(false);
    store(cuts);
    read(show, 0, 600, lag);
    sweep();
    EXPECT_TRUE(exports(show.stream)) << lag / 1s;
    EXPECT_TRUE(exports(show.frames(75, 150), {.from = "0:04", .to = "0:05"})) << lag / 1s;
  }
}

// As over RTMP.
TEST_F(Kept, TheSoundPlacesAStillPictureWithOtherTimestamps) {
  show = film({.still = true});
  const Footage ours = film({.still = true, .first_stamp = 3s});
  start(false);
  store(0, 110);
  store(125, 300);
  read(ours, 0, 300, 700ms);
  sweep();
  EXPECT_TRUE(exports(join({show.frames(0, 110), ours.frames(110, 125), show.frames(125, 300)})));
}

TEST_F(Kept, TheRestOfAFrameIsFilledInToThePacket) {
  start(false);
  store(show.cuts(0, show.starts[60] + 3 * kTsPacketBytes));
  store(75, 200);
  read(show, 0, 200);
  sweep();
  EXPECT_TRUE(exports(show.frames(0, 200)));
}

TEST_F(Kept, AGapMayHoldAStepBackInTheTimestamps) {
  std::ranges::copy(film({.first_stamp = 5s}).frames(0, 100), show.stream.begin());
  start(false);
  store(0, 90);
  store(125, 200);
  read(show, 0, 200, 1s);
  sweep();
  EXPECT_TRUE(exports(show.frames(0, 200)));
}

TEST_F(Kept, InputWithAGapOfItsOwnRepeatsNothingOfTheRunThatSpansIt) {
  start(false);
  store(0, 100);
  store(150, 300);
  read(show, 0, 160, 200ms);
  read(show, 200, 300, 100ms);
  sweep();
  EXPECT_TRUE(exports(show.frames(0, 300)));
}

TEST_F(Kept, AnOpeningThatCameLateIsNotTakenForAnotherEncoders) {
  start(false);
  store(150, 300);
  read(show, 25, 110, 2s);
  sweep();
  EXPECT_TRUE(exports(join({show.frames(25, 110), show.frames(150, 300)})));
}

TEST_F(Kept, WhatTwoProcessesHaveKeptComesOnce) {
  start(false);
  store(0, 100);
  read(show, 0, 160);
  sweep();
  start(false);
  read(show, 125, 200, 300ms);
  sweep();
  store(200, 300);
  EXPECT_TRUE(exports(show.frames(0, 300)));
}

TEST_F(Kept, AnotherEncodersInputFillsOnlyBreaksAndBeginsAtAKeyframe) {
  const Footage other = film({.encoder = 2}, 600);
  start(false);
  store(0, 110);
  store(200, 600);
  read(other, 0, 600);
  sweep();
  EXPECT_TRUE(exports(join({show.frames(0, 110), other.frames(125, 198), show.frames(200, 600)})));

  EXPECT_THAT(Recording::open(folder, {}).value().holes(),
              ::testing::Contains(::testing::HasSubstr("clocks")));
}

TEST_F(Kept, AnotherEncoderThatBeginsALittleEarlierAddsNothingAndFailsNoExport) {
  start(false);
  store(0, 104);
  read(film({.encoder = 2}), 0, 104, -400ms);
  sweep();
  EXPECT_TRUE(exports(show.frames(0, 104)));
  EXPECT_THAT(Recording::open(folder).value().holes(), ::testing::Each(Not(::testing::HasSubstr("clocks"))));
}

TEST_F(Kept, AnotherEncoderThatIsLateAddsNothingAtTheEnd) {
  start(false);
  store(0, 104);
  read(film({.encoder = 2}), 0, 104, 400ms);
  sweep();
  EXPECT_TRUE(exports(show.frames(0, 104)));
}

TEST_F(Kept, WhatCameAfterTheEndIsNoPartOfTheEvent) {
  start(false);
  store(0, 100);
  ASSERT_TRUE(write_note(folder, NoteKind::kEnd, last));
  read(show, 0, 300);
  sweep();
  EXPECT_TRUE(exports(show.frames(0, 100), {.event = "1"}));
  EXPECT_TRUE(exports(show.frames(0, 300)));
}

TEST_F(Kept, WhatWaitedInANewFolderIsNotTakenForPruned) {
  start(true);
  read(show, 0, 100);
  sweep();
  std::vector<Segment> segments = numbered(show.cuts(show.starts[125], show.starts[200]), 1, 0);
  LonePast{.marked = 1000}.link(segments.front());
  ASSERT_TRUE(Archive::open(folder, disk)->commit(segments));
  EXPECT_TRUE(exports(join({show.frames(0, 100), show.frames(125, 200)})));
}

TEST_F(Kept, ARehearsalDoesNotPassForTheLastEventIfTheShowIsOnlyKept) {
  start(true);
  store(0, 100);
  ASSERT_TRUE(write_note(folder, NoteKind::kEnd, last));
  read(show, 300, 400);
  sweep();
  EXPECT_TRUE(exports(show.frames(300, 400), {.event = "last"}));
  EXPECT_THAT(holes({.event = "last"}), IsEmpty());
  EXPECT_THAT(Recording::open(folder, {.event = "last"}).value().remarks(),
              ::testing::Contains(::testing::HasSubstr("never published")));
  EXPECT_THAT(Recording::open(folder, {.event = "1"}).value().holes(), IsEmpty());
  EXPECT_THAT(Recording::open(folder).value().holes(), IsEmpty());
}

TEST_F(Kept, AShowThatWasOnlyKeptIsListedAndExportedByItsTime) {
  start(true);
  store(0, 100);
  end_at(100);
  read(show, 300, 400);
  sweep();
  const std::vector<Event> events = Recording::open(folder).value().events();
  ASSERT_EQ(events.size(), 2);
  EXPECT_TRUE(exports(show.frames(300, 400), {.from = to_local_time(events[1].began())}));
}

TEST_F(Kept, AShowThatWasOnlyKeptHasANumberThatMovesNoOther) {
  start(true);
  store(0, 100);
  end_at(100);
  for (const int from : {150, 300}) {
    start(true);
    read(show, from, from + 100);
    sweep();
    end_at(from + 100);
  }
  store(500, 600);
  EXPECT_TRUE(exports(show.frames(150, 250), {.event = "1.1"}));
  EXPECT_TRUE(exports(show.frames(300, 400), {.event = "1.2"}));
  EXPECT_TRUE(exports(show.frames(500, 600), {.event = "2"}));
  EXPECT_THAT(holes({.event = "1.2"}), IsEmpty());
}

TEST_F(Kept, WithPartnersAShowThatWasOnlyKeptNeedsAnEnd) {
  ASSERT_TRUE(VouchFile::open(folder));
  start(false);
  store(0, 100);
  end_at(100);
  read(show, 300, 400);
  sweep();
  EXPECT_TRUE(Recording::open(folder, {.event = "last"}).value().open_end());
  end_at(400);
  EXPECT_FALSE(Recording::open(folder, {.event = "last"}).value().open_end());
}

// As after a restart without a tracker, or on a standby that could not take over.
TEST_F(Kept, WhatCameBeforeTheEndBelongsToTheEventAndNotToTheNext) {
  for (const auto& [alone, from] : {std::pair{true, 125}, std::pair{false, 100}}) {
    std::filesystem::remove_all(folder);
    last = 0;
    start(alone);
    store(0, 100);
    read(show, alone ? from : 0, 200);
    sweep();
    end_at(200);
    const Bytes first = join({show.frames(0, 100), show.frames(from, 200)});
    EXPECT_TRUE(exports(first, {.event = "last"})) << alone;
    store(400, 500);
    EXPECT_TRUE(exports(first, {.event = "1"})) << alone;
    EXPECT_TRUE(exports(show.frames(400, 500), {.event = "last"})) << alone;
  }
}

TEST_F(Kept, AShowThatWasOnlyKeptLongAgoIsNoPartOfTheNext) {
  start(true);
  read(show, 0, 100, -168h);
  sweep();
  store(300, 600);
  EXPECT_TRUE(exports(show.frames(300, 600), {.event = "1"}));
  EXPECT_TRUE(exports(show.frames(300, 600), {.from = to_local_time(kShowBegins)}));
  EXPECT_TRUE(exports(show.frames(325, 600), {.event = "last", .from = "0:02"}));
  EXPECT_THAT(Recording::open(folder, {.event = "1"}).value().remarks(),
              ::testing::Contains(::testing::HasSubstr("never published")));
}

TEST_F(Kept, AnEventThatNobodyEndedHasItsOwnTailButNotTheNextOnesOpening) {
  start(true);
  store(show.cuts(0, show.starts[100], -2h));
  read(show, 125, 150, -2h);
  sweep();
  start(true);
  read(show, 200, 300);
  sweep();
  store(400, 500);
  end_at(500);
  EXPECT_TRUE(exports(join({show.frames(0, 100), show.frames(125, 150)}), {.event = "1"}));
  EXPECT_TRUE(exports(join({show.frames(200, 300), show.frames(400, 500)}), {.event = "2"}));
}

TEST_F(Kept, ALongStretchInsideAnEventIsNoBreak) {
  start(true);
  store(0, 100);
  read(show, 125, 200, 20min);
  sweep();
  store(show.cuts(show.starts[300], show.starts[400], 40min));
  ASSERT_TRUE(write_note(folder, NoteKind::kEnd, last));
  store(show.cuts(show.starts[500], show.starts[600], 40min));
  EXPECT_TRUE(exports(show.frames(500, 600), {.event = "2"}));
}

TEST_F(Kept, TimesCutKeptInputInsideAnEventToo) {
  start(true);
  store(0, 100);
  read(show, 125, 400);
  sweep();
  store(450, 600);
  EXPECT_TRUE(exports(show.frames(175, 275), {.from = "0:08", .to = "0:10"}));
  EXPECT_TRUE(exports(show.frames(450, 525), {.from = "0:19", .to = "0:20"}));
}

TEST_F(Kept, TimesCountFromTheKeptInputThatAnEventBeginsWith) {
  start(true);
  read(show, 0, 300);
  sweep();
  store(300, 600);
  EXPECT_TRUE(exports(show.frames(25, 125), {.from = "0:02", .to = "0:04"}));
  EXPECT_TRUE(exports(show.frames(225, 375), {.from = "0:10", .to = "0:14"}));
  EXPECT_TRUE(exports(show.frames(300, 375), {.from = "0:13", .to = "0:14"}));
  EXPECT_TRUE(exports(show.frames(0, 600), {.event = "1"}));
}

TEST_F(Kept, NoTimeCountsFromKeptInputWhoseClockWasWrong) {
  start(true);
  read(show, 0, 100, 1h);
  sweep();
  store(300, 600);
  const auto refused = Recording::open(folder, {.from = "0:02"});
  ASSERT_FALSE(refused);
  EXPECT_THAT(refused.error(), ::testing::HasSubstr("clock"));
  EXPECT_TRUE(exports(join({show.frames(0, 100), show.frames(300, 600)}), {.event = "1"}));
}

TEST_F(Kept, WhatAFullDiskRefusesIsWrittenLater) {
  start(true);
  read(show, 0, 100);
  disk.free = 0;
  EXPECT_FALSE(keeper->sweep(kNever));
  disk.free.reset();
  sweep();
  EXPECT_TRUE(exports(show.frames(0, 100)));
}

TEST_F(Kept, APruneTakesWhatWasKeptOfItsTimeButNotAPairsNextOpening) {
  start(false);
  store(0, 50);
  read(show, 0, 100);
  sweep();
  store(100, 150);
  sweep();
  end_at(150);
  start(false);
  read(show, 200, 300);
  sweep();
  store(400, 500);
  ASSERT_TRUE(prune_archive(folder, 0));
  const Bytes final = join({show.frames(200, 300), show.frames(400, 500)});
  EXPECT_TRUE(exports(final, {.event = "last"}));
  EXPECT_TRUE(exports(final));
}

}  // namespace
}  // namespace mixcast::testing
