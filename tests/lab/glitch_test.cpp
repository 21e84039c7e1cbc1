#include <gtest/gtest.h>

#include "tests/lab/story.h"

namespace mixcast::lab {
namespace {

struct Viewing : testing::Test, Story {
  void choose_own_delay() {
    facts.delay = kMaxDelay;
    facts.in_step = false;
  }
  // The age goes from `first` by `step` a segment, and stays where it ends.
  void drift(SegmentId from, SegmentId to, Duration first, Duration step) {
    for (SegmentId id = from; id <= kLastSegment; ++id)
      play_at_age(id, id, first + step * (std::min(id, to) - from));
  }
  [[nodiscard]] bool clean() const { return report()["clean_share"] == 1; }
  [[nodiscard]] int lost_ms() const { return report()["most_lost_ms"]; }
};
using Glitch = Viewing;
using TimeLost = Viewing;
using Backlog = Viewing;
using Start = Viewing;
using Excuse = Viewing;

TEST_F(Glitch, NoneInAFlawlessRun) {
  EXPECT_TRUE(clean());
  EXPECT_EQ(report()["frozen_share"], 0);
  EXPECT_EQ(report()["play_p50_ms"], 1000);
}

TEST_F(Glitch, ARiseBeyondAHundredMillisecondsAndATenthLosesAllButTheTenth) {
  play_at_age(300, kLastSegment, 1110ms);
  EXPECT_TRUE(clean());
  play_at_age(300, kLastSegment, 1111ms);
  EXPECT_FALSE(clean());
  EXPECT_EQ(lost_ms(), 101);
  EXPECT_NEAR(report()["frozen_share"], 0.101 / 54, 1e-6);
}

TEST_F(Glitch, IsJudgedBetweenAnyTwoSegmentsAndNotOnlyNeighbors) {
  drift(100, 300, 1s, 10ms);
  EXPECT_TRUE(clean());
  drift(100, 300, 1s, 11ms);
  EXPECT_EQ(lost_ms(), 101);
}

TEST_F(Glitch, AFallLosesNothingAndIsFreeOnlyInTheFirstTwoSeconds) {
  drift(0, 10, 1s, -50ms);
  EXPECT_TRUE(clean());
  drift(0, 0, 1s, 0ms);
  drift(30, 40, 1s, -50ms);
  EXPECT_FALSE(clean());
  EXPECT_EQ(lost_ms(), 0);
}

TEST_F(TimeLost, RunsFromASkipToTheNextPlayedKeyframe) {
  skip(103, 103);
  EXPECT_EQ(lost_ms(), 700);
  skip(110, 110);
  EXPECT_EQ(lost_ms(), 1700);
  EXPECT_EQ(report()["play_p99_ms"], 1000);
  skip(200, 203);
  EXPECT_EQ(report()["play_p99_ms"], 6000);
}

TEST_F(TimeLost, GoesOnToAKeyframeThatIsNoLongerDue) {
  skip(540, 540);
  EXPECT_EQ(lost_ms(), 1000);
}

TEST_F(TimeLost, IsLimitedOnlyWhenViewersChooseTheirDelay) {
  facts.delay = kMaxDelay;
  play_at_age(300, kLastSegment, 4601ms);
  EXPECT_EQ(broken(), "");
  choose_own_delay();
  EXPECT_EQ(broken(), "smooth");
  play_at_age(300, kLastSegment, 4600ms);  // Less its tenth, 1% of 59 s plus 3 s.
  EXPECT_EQ(broken(), "");
}

TEST_F(TimeLost, IncludesWhatTheFirstAgeAfterAFaultHasOverTwoSeconds) {
  pause({10s, 20s});
  play_at_age(201, kLastSegment, 2500ms);
  EXPECT_EQ(lost_ms(), 0);
  choose_own_delay();
  EXPECT_EQ(lost_ms(), 500);
  EXPECT_FALSE(clean());
  add(20s, output(170));
  EXPECT_EQ(lost_ms(), 1000);
}

TEST_F(Excuse, PartsAStretchIntoPiecesWhosePaceIsJudgedApart) {
  play_at_age(300, kLastSegment, 1200ms);
  published[299].written_late = true;
  EXPECT_TRUE(clean());
}

TEST_F(Excuse, CoversWhatTheSourceWroteLate) {
  skip(100, 119);
  for (int id = 100; id < 119; ++id) published[id].written_late = true;
  EXPECT_EQ(report()["missed"], 1);
}

TEST_F(Excuse, CoversTwoSecondsBeforeAFailoverAndThreeAfter) {
  facts.failovers = {20s};
  skip(179, 231);
  EXPECT_EQ(report()["missed"], 2);
}

TEST_F(Start, MayBeLateForTwoSecondsWhileItCatchesUp) {
  drift(0, 20, 2s, -50ms);
  EXPECT_EQ(report()["missed"], 0);
  drift(0, 50, 2s, -20ms);
  EXPECT_EQ(report()["missed"],
            12);  // Segment 25 is played 2 s after the first, and 38 at an age of 1,240 ms.
}

TEST_F(Start, EndsAtTheFirstKeyframeThatASecondFollowsWithoutAGlitch) {
  skip(9, 9);
  EXPECT_EQ(report()["start_p50_ms"], 2000);
  play_at_age(15, kLastSegment, 1200ms);
  EXPECT_EQ(report()["start_p50_ms"], 3200);
}

TEST_F(Start, IsNeverForOneKeyframeAlone) {
  skip(1, kLastSegment);
  EXPECT_EQ(report()["start_p50_ms"], 60'000);
  EXPECT_EQ(report()["first_play_p99_ms"], 1000);
}

TEST_F(Start, HasItsFifteenSecondsStandStillInOverloadWhileItIsToldToRetry) {
  omit(0, 399);
  Story told_briefly = *this;
  for (Duration at = 2s; at < 40s; at += 4s) {
    add(at, Retry{4s});
    told_briefly.add(at, Retry{1s});
  }
  EXPECT_EQ(broken(), "smooth");
  told_briefly.facts.overload = facts.overload = Span{0s, 14s};
  EXPECT_EQ(broken(), "");
  EXPECT_EQ(told_briefly.broken(), "smooth");
  facts.overload = Span{0s, 13s};
  EXPECT_EQ(broken(), "smooth");
}

TEST_F(Backlog, IsWhatWasBornBeforeTheFirstPlayAndInTheProcessFirstSecond) {
  const auto decode_late = [this](SegmentId last) {
    play_at_age(0, kLastSegment, 2s);
    for (SegmentId id = 0; id <= kLastSegment; ++id)
      add(born(id) + (id <= last ? 1900ms : 300ms), Decoded{id});
  };
  decode_late(14);
  EXPECT_EQ(report()["decode_p99_ms"], 300);
  EXPECT_EQ(report()["safe_delay_ms"], 300);
  EXPECT_EQ(report()["decode_p999_ms"], 1900);
  EXPECT_EQ(report()["decode_all_p99_ms"], 1900);
  EXPECT_EQ(report()["backlog_p99_ms"], 800);
  decode_late(15);
  EXPECT_EQ(report()["decode_p99_ms"], 1900);
  skip(5, 5);
  EXPECT_EQ(report()["backlog_p99_ms"], 6000);
}

// Births from 10 to 54 s hold eight windows at any offset up to 4 s, and seven otherwise.
struct Overload : Viewing {
  Overload() { facts.overload = Span{0s, 60s}; }
  [[nodiscard]] int count(const char* share) const {
    const Json figures = report();
    return static_cast<int>(
        std::lround(figures[share].get<double>() * figures["overload_windows"].get<int>()));
  }
};

TEST_F(Overload, IsCutIntoWindowsAtARandomOffset) {
  int eights = 0;
  for (viewer.number = 0; viewer.number < 50; ++viewer.number) eights += count("whole_share") - 7;
  EXPECT_NEAR(eights, 40, 8);
}

TEST_F(Overload, AWindowIsWholeOrPatchyOrDark) {
  const int windows = count("whole_share");
  skip(299, 299);
  EXPECT_EQ(count("whole_share"), windows - 1);
  EXPECT_EQ(count("patchy_share"), 1);
  omit(0, kLastSegment);
  EXPECT_EQ(report()["overload_windows"], windows);
  EXPECT_EQ(count("whole_share") + count("patchy_share"), 0);
}

TEST_F(Overload, AWindowCountsOnlyIfTheViewerWasFreeAroundIt) {
  const int windows = count("whole_share");
  pause({25s, 30s});  // With 4 s, 6 s and a window's own length, that spoils 20 s.
  EXPECT_EQ(report()["overload_windows"], windows - 4);
  EXPECT_EQ(report()["whole_share"], 1);
}

}  // namespace
}  // namespace mixcast::lab
