// Retention goes by age, though a server that has missed a term numbers its show below an earlier one.

#include "origin/archive/lone_past.h"
#include "tests/recording/aging.h"

namespace mixcast::testing {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;
namespace fs = std::filesystem;

TEST_P(Aging, AFullDiskKeepsTheLatestShowWhateverItsNumbers) {
  const Path trial = store(0, 0, 1, 0);
  const SegmentId before = end();
  const std::array semifinal{store(100, 1, 3, before), store(150, 1, 3, last)};
  const SegmentId highest = end();
  const Path final = store(250, 2, 1, before);
  end();
  const auto expect_to_go = [&](const Path& oldest) {
    const std::size_t chunks = list_archive(data)->size();
    ASSERT_TRUE(give_way());
    EXPECT_FALSE(fs::exists(oldest));
    EXPECT_EQ(list_archive(data)->size(), chunks - 1);
    EXPECT_THAT(open().holes(), IsEmpty());
    EXPECT_TRUE(list_segments(data, [](const Segment&) { return Result<>{}; })->empty());
  };
  expect_to_go(trial);
  expect_to_go(semifinal[0]);
  EXPECT_FALSE(give_way()) << "the next run's numbers must lie above the semifinal's";
  store(350, 3, 4, highest);
  end();
  expect_to_go(semifinal[1]);
  EXPECT_EQ(open({.event = "3"}).clips().front().segment, first_in_chunk(final));
  EXPECT_EQ(open({.event = "4"}).clips().back().segment, last);
  expect_to_go(final);
  EXPECT_EQ(open({.event = "4"}).clips().back().segment, last);
}

// A day later its numbers have almost caught up with those of the term that it missed.
TEST_P(Aging, APruneKeepsTheNextDaysShowOfAServerThatMissedATerm) {
  store(0, 0, 2, 0);
  const SegmentId before = last;
  const std::array rest{store(50, 0, 3, before), store(100, 0, 3, last)};
  end();
  const std::array final{store(200, 20, 2, before), store(250, 20, 2, last)};
  end();
  ASSERT_TRUE(prune(fs::file_size(final[0]) + fs::file_size(final[1])));
  EXPECT_FALSE(fs::exists(rest[0]));
  EXPECT_TRUE(fs::exists(final[0]) && fs::exists(final[1]));
}

TEST_P(Aging, NorDoesItsFloorCoverTheShowAfterThat) {
  store(0, 0, 3, 0);
  store(100, 20, 2, 0);
  const SegmentId second = end();
  store(200, 21, 4, second);
  ASSERT_TRUE(prune(0));
  ASSERT_TRUE(read_notes(data)->is_pruned(second));
  EXPECT_FALSE(read_notes(data)->is_pruned(number_at(kShowBegins - kAgo + 22h, 2)));
}

TEST_P(Aging, ALaterShowOfAServerThatMissedATermDoesNotSplitTheEarlierOne) {
  store(0, 0, 2, 0);
  const SegmentId before = last;
  store(50, 0, 3, before);
  const SegmentId ended = end();
  store(200, 20, 2, before);
  end();
  EXPECT_EQ(open({.event = "1"}).clips().back().segment, ended);
}

TEST_P(Aging, EachOfTheTwoKeepsItsOwnEnd) {
  if (!as_format_4) GTEST_SKIP() << "a break alone parts these shows";
  for (const Duration later : std::array<Duration, 2>{5min, 20h}) {
    for (const Joint joint : {Joint::kExact, Joint::kLoose, Joint::kUnsaid}) {
      for (const auto& [ends_first, ends_second] : {std::pair{true, true}, {true, false}, {false, true}}) {
        SCOPED_TRACE(
            fmt::format("{} {} {} {}", later / 1s, static_cast<int>(joint), ends_first, ends_second));
        fs::remove_all(data);
        store(0, 0, 2, 0);
        const SegmentId before = last;
        store(50, 0, 3, before, joint);
        const SegmentId first = last;
        if (ends_first) end_with_time();
        store(200, later, 2, before, Joint::kRestarts);
        const SegmentId second = last;
        if (ends_second) end_with_time();
        store(300, later + (ends_second ? 5min : 1h), 4, first, Joint::kLoose);
        end_with_time();

        using Ending = std::pair<SegmentId, bool>;
        std::vector<Ending> expected{{first, ends_first}, {second, ends_second}, {last, true}}, found;
        if (!ends_first && later < kLongestBreak) expected.erase(expected.begin());
        const Recording all = open();
        for (const Event& event : all.events()) {
          found.emplace_back(open({.event = event.name}).clips().back().segment, event.ended());
          EXPECT_THAT(open({.event = event.name}).holes(), IsEmpty());
        }
        EXPECT_EQ(found, expected);
      }
    }
  }
}

TEST_P(Aging, AndAnswersForAllOfItself) {
  for (const auto& [lost, event] : {std::pair{0, "1"}, {1, "1"}, {2, "2"}, {3, "2"}}) {
    fs::remove_all(data);
    store(0, 0, 2, 0);
    const SegmentId before = last;
    store(50, 0, 3, before, Joint::kExact);
    std::vector chunks{store(100, 0, 3, last), store(150, 0, 3, last)};
    end_with_time();
    store(200, 20, 2, before, Joint::kRestarts);
    for (const int from : {250, 300}) chunks.push_back(store(from, 20, 2, last));
    end_with_time();
    fs::remove(chunks.at(lost));
    EXPECT_FALSE(open({.event = event}).holes().empty()) << lost;
  }
}

// It was still up when its partner began the next show, in a later term. Earlier versions stayed in term 1.
TEST_P(Aging, ALoneShowNeitherFollowsNorEndsAtANumberThatItHasOnlyHeardOf) {
  for (const Term term : {1, 2}) {
    fs::remove_all(data);
    store(0, 0, 1, 0);
    const SegmentId before = end();
    ASSERT_TRUE(write_note(data, NoteKind::kReached, number_at(kShowBegins - kAgo + 1h, 2)));
    const LonePast past{.notes = read_notes(data).value(), .stored = before, .had_partners = true};
    Segment first{.id = number_at(kShowBegins - kAgo + 2h, term) + 101};
    past.link(first);
    known = first.known;
    EXPECT_EQ(past.end_without_run(data), before);
    ASSERT_EQ(first_in_chunk(store(100, 2, term, before, Joint::kBeginsEvent)), first.id);
    EXPECT_EQ(first.previous, before);
    EXPECT_EQ(first.joint, Joint::kBeginsEvent);
    end();
    EXPECT_THAT(open({.event = "2"}).holes(), IsEmpty()) << term;
    EXPECT_THAT(open({.event = "last"}).holes(), IsEmpty()) << term;
    EXPECT_THAT(open().holes(), Not(IsEmpty())) << term;
  }
}

TEST_P(Aging, NorIsThatNumberABreakInAShowThatWasEnded) {
  const SegmentId heard = first_in_chunk(store(0, 0, 2, 0));
  end();
  store(100, 7 * 24, 1, heard, Joint::kRestarts);
  EXPECT_THAT(read_notes(data)->breaks, IsEmpty());
}

TEST_P(Aging, AnEndThatWasTakenBackMovesNoNumberAfterAPrune) {
  store(0, 0, 1, 0);
  end_with_time();
  store(50, 0, 2, last, Joint::kExact);
  end_with_time();
  store(200, 1, 3, last, Joint::kFollowsEnd);
  end_with_time();
  ASSERT_EQ(open().events().back().name, "2");
  ASSERT_TRUE(prune_recording(data, 1));
  ASSERT_EQ(open().events().size(), 1);
  EXPECT_EQ(open().events().back().name, "2");
}

// The open term had gone on in the numbers of term 2.
TEST_P(Aging, AnOpenTermThatWasHandedOverIsNoDoubtInTheShowOfTheDayBefore) {
  const Duration later = kTermSpan * 1ms - 1min;
  store(0, 0, 1, 0);
  store(100, 0, 1, last, Joint::kLoose);
  store(200, later, 2, end(), Joint::kFollowsEnd);
  ASSERT_TRUE(write_note(data, NoteKind::kOpen, last, 3));
  EXPECT_THAT(open({.event = "1"}).holes(), IsEmpty());
}

TEST_P(Aging, ButItIsInAGapOfAnOriginThatWentOnBesideIt) {
  store(0, 0, 1, 0);
  store(100, 0, 1, last, Joint::kLoose);
  end();
  ASSERT_TRUE(write_note(data, NoteKind::kOpen, number_at(kShowBegins - kAgo + 1s, 2), 3));
  EXPECT_FALSE(open({.event = "1"}).holes().empty());
}

TEST_P(Aging, AnExportFailsWhereTwoShowsHaveTheSameNumbers) {
  for (const bool later_begins_first : {false, true}) {
    fs::remove_all(data);
    auto earlier = numbered(show.cuts(0, show.starts[100]), 3);
    auto later = numbered(show.cuts(show.starts[200], show.starts[300], 28h), 3);
    SegmentId id = earlier.front().id + (later_begins_first ? -50 : 50);
    for (SegmentId previous = 0; Segment & segment : later)
      segment.previous = std::exchange(previous, segment.id = id++);
    // Partners copy only the numbers that they lack.
    std::erase_if(earlier, [&](const Segment& each) { return each.id >= later.front().id && each.id < id; });
    ASSERT_TRUE(Archive::open(data, disk)->commit(later));
    ASSERT_TRUE(Archive::open_copies(data, disk)->commit(earlier));
    last = std::max(earlier.back().id, later.back().id);
    end();
    EXPECT_FALSE(open().holes().empty()) << later_begins_first;
  }
}

TEST_P(Aging, AnOpenTermBesideWhichAnEarlierOneWentOnMayHavePublishedMore) {
  store(0, 0, 1, 0);
  end();
  ASSERT_TRUE(write_note(data, NoteKind::kOpen, number_at(kShowBegins - kAgo + 1s, 2), 2));
  for (const std::string event : {"", "1", "last"})
    EXPECT_FALSE(open({.event = event}).holes().empty()) << event;
}

TEST_P(Aging, AShowThatIsKeptWhileAHigherOneGoesIsStillOwed) {
  store(100, 1, 3, 0);
  store(150, 1, 3, last);
  const Path final = store(250, 2, 1, 0);
  end();
  ASSERT_TRUE(give_way());
  fs::remove(final);
  EXPECT_FALSE(open().holes().empty());
}

TEST_P(Aging, AFloorLeavesOutTheNumbersOfAShowThatIsYetToCome) {
  store(0, 0, 1, 0);
  const SegmentId before = end();
  store(100, 1, 3, before);
  store(150, 1, 3, last);
  ASSERT_TRUE(prune(0));
  const Notes notes = read_notes(data).value();
  EXPECT_TRUE(notes.is_pruned(before + 1000)) << "a replaced origin may have gone on";
  EXPECT_FALSE(notes.is_pruned(number_at(kShowBegins - kAgo + 2h, 1)));
}

TEST_P(Aging, WhatWasLostGoesWithWhatFollowsIt) {
  store(0, 0, 1, 0);
  const Path lost = store(100, 1, 3, end());
  store(200, 2, 5, end());
  store(250, 2, 5, last);
  end();
  ASSERT_TRUE(give_way());
  fs::remove(lost);
  EXPECT_FALSE(open().holes().empty());
  ASSERT_TRUE(give_way());
  EXPECT_THAT(open().holes(), IsEmpty());
}

TEST_P(Aging, AFloorExcusesNoHoleBehindWhatIsPutBack) {
  const Path first = store(0, 0, 1, 0);
  fs::copy(first, scratch / "backup");
  store(50, 0, 1, last);
  store(200, 0, 1, end());
  store(250, 0, 1, last);
  end();
  ASSERT_TRUE(prune(0));
  ASSERT_THAT(open().holes(), IsEmpty());
  fs::copy(scratch / "backup", first);
  for (const std::string event : {"", "1"}) EXPECT_FALSE(open({.event = event}).holes().empty()) << event;
  EXPECT_FALSE(list_segments(data, [](const Segment&) { return Result<>{}; })->empty());
}

TEST_P(Aging, NorOneThatReachesIntoLaterTerms) {
  for (const bool ends_in_hole : {false, true}) {
    fs::remove_all(data);
    store(0, 0, 1, 0);
    const SegmentId before = last;
    const Path lost = store(100, 0, 3, before);
    if (ends_in_hole) end();
    ASSERT_TRUE(write_note(data, {NoteKind::kFloor, last, 0, first_in_chunk(lost)}));
    fs::remove(lost);
    store(200, 0, 3, last);
    end();
    EXPECT_FALSE(open({.event = "1"}).holes().empty()) << ends_in_hole;
    EXPECT_FALSE(lists()) << ends_in_hole;
  }
}

TEST_P(Aging, NorOneThatIsAsLongAsABreak) {
  if (!as_format_4) GTEST_SKIP() << "a break alone parts these shows";
  for (const bool was_break : {false, true}) {
    fs::remove_all(data);
    store(0, 0, 1, 0);
    const SegmentId before = last;
    const Path lost = store(100, was_break ? 50min : 0min, 3, before, Joint::kUnsaid);
    ASSERT_TRUE(write_note(data, {NoteKind::kFloor, last, 0, first_in_chunk(lost)}));
    fs::remove(lost);
    store(200, 1, 3, last);
    end();
    EXPECT_EQ(open({.event = "1"}).holes().empty(), was_break);
    EXPECT_EQ(open().holes().empty(), was_break);
    EXPECT_EQ(lists(), was_break);
  }
}

TEST_P(Aging, LocalTimesAnswerForEveryShowWhateverItsNumbers) {
  store(0, 0, 1, 0);
  const SegmentId before = end();
  store(100, 1, 3, before);
  const Path lost = store(150, 1, 3, last);
  store(200, 1, 3, last);
  end();
  store(250, 2, 1, before);
  end();
  const Excerpt all{.from = to_local_time(kShowBegins - kAgo),
                    .to = to_local_time(kShowBegins - kAgo + 2h + 11s)};
  EXPECT_THAT(open(all).holes(), IsEmpty());
  fs::remove(lost);
  EXPECT_FALSE(open(all).holes().empty());
}

// Only those two are left, and neither may go. That must not stop the next show.
TEST_P(Aging, TheHighestNumbersGiveWayOnceHigherOnesAreWritten) {
  struct FilledDisk : Disk {
    bool write(const Fd& file, std::size_t offset, ByteView bytes) override {
      return fs::exists(filler) ? (errno = ENOSPC, false) : Disk::write(file, offset, bytes);
    }
    Path filler;
  } filled;
  filled.filler = store(100, 1, 3, 0);
  const SegmentId highest = end();
  store(250, 2, 1, 0);
  end();
  ASSERT_FALSE(give_way());
  const std::vector<Segment> next = numbered(show.cuts(0, show.starts[50]), 4, highest);
  EXPECT_TRUE(Archive::open(data, filled, {.oldest_gives_way = true})->commit(next));
}

TEST_P(Aging, TheCopyOfARottenRecordGoesWithItsChunk) {
  const Segment tenth = read_chunk(store(0, 0, 1, 0))->segments.at(10);
  store(50, 0, 1, last);
  {
    Archive copies = Archive::open_copies(data, disk).value();
    copies.end_chunk();
    ASSERT_TRUE(copies.commit({&tenth, 1}));
  }
  ASSERT_TRUE(give_way());
  EXPECT_EQ(open().clips().size(), 50);
  EXPECT_THAT(open().holes(), IsEmpty());
}

TEST_P(Aging, AStartPrunesWithoutWaitingForAWrite) {
  store(0, 0, 1, 0);
  const Path newest = store(50, 0, 1, last);
  ASSERT_TRUE(Archive::open(data, disk, {.keep_bytes = 1}));
  EXPECT_THAT(list_chunks(copies_in(data)).value(), ElementsAre(newest));
}

TEST_P(Aging, AnOpenTermIsNoDoubtInAnEventThatWasEndedHoursBefore) {
  for (const int hour : {3, 7 * 24}) {
    fs::remove_all(data);
    store(0, 0, 1, 0);
    const SegmentId before = end();
    const Path final = store(100, hour, 3, before);
    ASSERT_TRUE(write_note(data, NoteKind::kOpen, last, 3));
    const Path rest = store(150, hour, 4, last);
    EXPECT_THAT(open({.event = "1"}).holes(), IsEmpty()) << hour;
    for (const Path& chunk : {final, rest, copies_in(data) / "newest"}) fs::remove(chunk);
    EXPECT_THAT(open({.event = "1"}).holes(), IsEmpty()) << hour;
    EXPECT_FALSE(open({.event = "last"}).holes().empty()) << hour;
  }
}

INSTANTIATE_TEST_SUITE_P(Format, Aging, ::testing::Values(3, 4, 5), ::testing::PrintToStringParamName());

}  // namespace
}  // namespace mixcast::testing
