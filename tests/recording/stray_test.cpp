// A server leaves in the first show, which its partner takes over. It runs the second alone, in lower
// numbers.

#include "origin/archive/lone_past.h"
#include "tests/recording/aging.h"

namespace mixcast::testing {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;
namespace fs = std::filesystem;

class Straying : public Aging {
 protected:
  void hold_first(Joint joint) {
    fs::remove_all(data);
    chunks = {store(0, 0, 1, 0)};
    left_at = last;
    known = {last, last_born};
    chunks.push_back(store(50, 0, 2, left_at, joint));
    chunks.push_back(store(100, 0, 2, last));
    first_end = last;
    end_with_time();
  }
  void hold_rest(Duration later, bool ends_second = true) {
    chunks.push_back(store(200, later, 1, left_at, Joint::kRestarts));
    if (ends_second) end_with_time();
    EXPECT_TRUE(ends_second || write_note(data, NoteKind::kBreak, last));
    store(300, later + 2h, 3, first_end, Joint::kFollowsEnd);
    end_with_time();
  }
  // As the server does when it comes back.
  void note_false_break() const { ASSERT_TRUE(write_note(data, NoteKind::kBreak, left_at)); }

  static constexpr std::array<Duration, 4> kLater{5min, 1h, 20h, 7 * 24h};
  std::vector<Path> chunks;
  SegmentId left_at = 0;
  SegmentId first_end = 0;
};

TEST_P(Straying, TheFirstShowAnswersForAllOfItself) {
  for (const Duration later : kLater) {
    for (const Joint joint : {Joint::kExact, Joint::kLoose}) {
      for (const auto& lost : std::vector<std::vector<int>>{{0}, {1}, {2}, {1, 2}}) {
        SCOPED_TRACE(fmt::format("{} {} {} {}", later / 1s, static_cast<int>(joint), lost[0], lost.size()));
        hold_first(joint);
        hold_rest(later);
        if (later > kLongestBreak) note_false_break();
        ASSERT_THAT(open({.event = "1"}).holes(), IsEmpty());
        for (const int each : lost) fs::remove(chunks.at(each));
        EXPECT_FALSE(open({.event = open().events().front().name}).holes().empty());
        EXPECT_THAT(open({.event = "last"}).holes(), IsEmpty());
      }
    }
  }
}

TEST_P(Straying, ALoneShowThatHasLostItsBeginningDoesNotJoinTheOneBefore) {
  hold_first(Joint::kExact);
  store(200, 5min, 1, left_at, Joint::kRestarts);
  const SegmentId second = last;
  end_with_time();
  const Path lost = store(300, 10min, 1, second, Joint::kBeginsEvent);
  store(350, 10min, 1, last, Joint::kUnsaid);
  end_with_time();
  fs::remove(lost);
  EXPECT_EQ(open({.event = "2"}).clips().back().segment, second);
  EXPECT_FALSE(open({.event = "last"}).holes().empty());
}

TEST_P(Straying, ALoneShowThatNobodyEndedIsWholeWhenTheOneBeforeGivesWay) {
  for (const Duration later : {kLater[1], kLater[0]}) {
    hold_first(Joint::kExact);
    store(200, later, 1, left_at, Joint::kRestarts);
    store(300, 3, 3, first_end, Joint::kFollowsEnd);
    end_with_time();
    for (int i = 0; i < 3; ++i) ASSERT_TRUE(give_way());
    ASSERT_EQ(names().size(), 2);
    EXPECT_THAT(open({.event = names().front()}).holes(), IsEmpty());
    EXPECT_EQ(names().front(), "2");
  }
  ASSERT_TRUE(give_way());
  EXPECT_THAT(names(), ElementsAre("3"));
}

TEST_P(Straying, ItKeepsItsNumberAlsoIfNobodyEndedTheFirst) {
  if (!as_format_4) GTEST_SKIP() << "a break alone parts these shows";
  for (const int hour : {1, 7 * 24}) {
    fs::remove_all(data);
    store(0, 0, 1, 0);
    left_at = last;
    store(50, 0, 2, left_at, Joint::kExact);
    const SegmentId rest = last;
    store(200, hour, 1, left_at, Joint::kRestarts);
    store(300, hour + 1, 3, std::max(rest, last), Joint::kLoose);
    for (int i = 0; i < 2; ++i) ASSERT_TRUE(give_way());
    EXPECT_EQ(names().front(), "2") << hour;
  }
}

// The chunk with the highest numbers stays, though the first lone show is later.
TEST_P(Straying, WhatIsLeftOfTheFirstShowKeepsItsNumber) {
  hold_first(Joint::kExact);
  store(200, 1, 1, left_at, Joint::kRestarts);
  store(300, 2, 1, end(), Joint::kBeginsEvent);
  for (int i = 0; i < 3; ++i) ASSERT_TRUE(give_way());
  EXPECT_THAT(names(), ElementsAre("1", "3"));
}

TEST_P(Straying, NoTimeCountsFromWhatAPruneHasLeftOfIt) {
  hold_first(Joint::kExact);
  hold_rest(1h);
  ASSERT_TRUE(give_way());
  EXPECT_FALSE(Recording::open(data, {.event = open().events().front().name, .from = "0:01"}));
}

TEST_P(Straying, EventsKeepTheirNumbersAndStayWholeWhileTheyArePruned) {
  for (const Duration later : kLater) {
    for (const bool ends_second : {true, false}) {
      hold_first(Joint::kLoose);
      hold_rest(later, ends_second);
      for (const std::string oldest : {"1", "1", "1", "2", "3"}) {
        SCOPED_TRACE(fmt::format("{} {} {}", later / 1s, ends_second, list_archive(data)->size()));

        EXPECT_EQ(names().front(), oldest);
        EXPECT_EQ(names().back(), "3");
        for (const std::string& name : names()) EXPECT_THAT(open({.event = name}).holes(), IsEmpty()) << name;
        std::ignore = give_way();
      }
    }
  }
}

TEST_P(Straying, ABreakFromWhichAnotherServerWentOnIsNone) {
  hold_first(Joint::kLoose);
  hold_rest(1h);
  note_false_break();
  EXPECT_THAT(names(), ElementsAre("1", "2", "3"));
  ASSERT_TRUE(give_way());
  EXPECT_THAT(names(), ElementsAre("1", "2", "3"));
  ASSERT_TRUE(prune(0));
  EXPECT_THAT(names(), ElementsAre("3"));
}

// After a handover the partner goes on in the same numbers, so nothing is a stray.
TEST_P(Straying, NorDoesAShowThatWasHandedOverLoseItsEndOrItsNumber) {
  store(0, 0, 1, 0);
  left_at = last - 10;
  const Path tail = store(50, 0, 1, last);
  first_end = end();
  hold_rest(1h);
  note_false_break();
  EXPECT_THAT(names(), ElementsAre("1", "2", "3"));
  fs::remove(tail);
  EXPECT_FALSE(open({.event = "1"}).holes().empty());
}

TEST_P(Straying, ABreakFromWhichNobodyWentOnOutlastsAPrune) {
  if (!as_format_4) GTEST_SKIP() << "a break alone parts these shows";
  store(0, 0, 1, 0);
  store(100, 1, 1, last, Joint::kRestarts);
  ASSERT_TRUE(give_way());
  EXPECT_THAT(names(), ElementsAre("2"));
  EXPECT_TRUE(Recording::open(data, {.event = "2", .from = "0:01"}));
}

TEST_P(Straying, ALaterShowDoesNotBridgeAPrunedBreak) {
  if (!as_format_4) GTEST_SKIP() << "a break alone parts these shows";
  for (const Joint joint : {Joint::kRestarts, Joint::kLoose}) {
    fs::remove_all(data);
    store(0, 0, 1, 0);
    const SegmentId first = last;
    store(100, 2, 1, first, joint);
    end_with_time();
    store(200, 4, 1, first, Joint::kRestarts);
    end_with_time();
    ASSERT_TRUE(give_way());
    EXPECT_THAT(names(), ElementsAre("2", "3"));
  }
}

TEST_P(Straying, ABreakBeforeALoneShowOutlastsTheLossOfTheShowBefore) {
  if (!as_format_4) GTEST_SKIP() << "a break alone parts these shows";
  const Path lost = store(0, 0, 1, 0);
  store(100, 2, 1, last, Joint::kRestarts);
  store(200, 4, 2, last, Joint::kLoose);
  fs::remove(lost);
  EXPECT_THAT(names(), ElementsAre("2", "3"));
}

// The other server has not heard of the second show, so no run names its last segment.
TEST_P(Straying, LoneShowsOnAlternatingServersKeepTheirNumbers) {
  if (!as_format_4) GTEST_SKIP() << "a break alone parts these shows";
  store(0, 0, 1, 0);
  end_with_time();
  const SegmentId first = last;
  store(100, 2, 1, first, Joint::kBeginsEvent);
  store(200, 4, 1, first, Joint::kBeginsEvent);
  store(300, 6, 2, last, Joint::kLoose);
  ASSERT_THAT(names(), ElementsAre("1", "2", "3", "4"));
  for (int i = 0; i < 2; ++i) ASSERT_TRUE(give_way());
  EXPECT_THAT(names(), ElementsAre("3", "4"));
}

TEST_P(Straying, AnEarlierTakeoverDoesNotBridgeTheBreakAfterALostLoneShow) {
  if (!as_format_4) GTEST_SKIP() << "a break alone parts these shows";
  hold_first(Joint::kExact);
  store(200, 2, 1, left_at, Joint::kRestarts);
  const Path lost = store(250, 4, 1, last, Joint::kRestarts);
  store(300, 6, 1, last, Joint::kRestarts);
  store(350, 8, 3, first_end, Joint::kLoose);
  ASSERT_THAT(names(), ElementsAre("1", "2", "3", "4", "5"));
  fs::remove(lost);
  EXPECT_EQ(names().back(), "5");
}

TEST_P(Straying, SeveralLoneShowsKeepTheirNumbersWhenTheTakeoverIsPruned) {
  if (!as_format_4) GTEST_SKIP() << "a break alone parts these shows";
  hold_first(Joint::kExact);
  store(200, 2, 1, left_at, Joint::kRestarts);
  note_false_break();
  store(250, 4, 1, last, Joint::kRestarts);
  store(300, 6, 1, last, Joint::kRestarts);
  store(350, 8, 3, first_end, Joint::kLoose);
  ASSERT_THAT(names(), ElementsAre("1", "2", "3", "4", "5"));
  for (int i = 0; i < 3; ++i) ASSERT_TRUE(give_way());
  EXPECT_THAT(names(), ElementsAre("2", "3", "4", "5"));
}

TEST_P(Straying, LoneShowsOnBothServersStayWholeWhenTheTakeoverIsPruned) {
  hold_first(Joint::kExact);
  store(200, 2, 1, left_at, Joint::kRestarts);
  note_false_break();
  const SegmentId second = last;
  store(250, 4, 2, first_end, Joint::kBeginsEvent);
  end_with_time();
  const SegmentId third = last;
  store(300, 6, 1, second, Joint::kRestarts);
  end_with_time();
  store(350, 8, 3, third, Joint::kFollowsEnd);
  for (int i = 0; i < 3; ++i) ASSERT_TRUE(give_way());

  const auto recording = Recording::open(data, {.event = "2"});
  EXPECT_TRUE(recording && recording->holes().empty());
}

TEST_P(Straying, AShowThatBeganAloneMissesThatHalf) {
  hold_first(Joint::kExact);
  const Path lost = store(200, 2, 1, left_at, Joint::kRestarts);
  store(250, 2, 3, first_end, Joint::kFollowsEnd);
  end_with_time();
  note_ordinals(data);  // Before that, nothing in format 3 names the lone run.
  fs::remove(lost);
  EXPECT_FALSE(open({.event = "last"}).holes().empty());
}

TEST_P(Straying, AnEndAfterARestartIsNotPutIntoAShowThatWasOnlyHeardOf) {
  const SegmentId heard = number_at(kShowBegins - kAgo + 1h, 2);
  const auto end_now = [&] {
    return LonePast{.notes = read_notes(data).value(), .stored = last, .had_partners = true}.end_without_run(
        data);
  };
  store(0, 0, 1, 0);
  ASSERT_TRUE(write_note(data, NoteKind::kReached, heard));
  EXPECT_EQ(end_now(), heard) << "a partner may have gone on with this one";
  end();
  EXPECT_EQ(end_now(), last);
  store(100, 2, 1, last, Joint::kBeginsEvent);
  EXPECT_EQ(end_now(), last);
}

INSTANTIATE_TEST_SUITE_P(Format, Straying, ::testing::Values(3, 4, 5), ::testing::PrintToStringParamName());

}  // namespace
}  // namespace mixcast::testing
