#include <gmock/gmock.h>

#include "base/term.h"
#include "tests/lab/story.h"

namespace mixcast::lab {
namespace {

struct Checker : testing::Test, Story {};
using Exact = Checker;
using Order = Checker;
using Smooth = Checker;
using Stall = Checker;
using Durable = Checker;
using Figures = Checker;

TEST_F(Figures, OfAFlawlessRun) {
  const Json figures = report();
  EXPECT_EQ(broken(), "");
  EXPECT_EQ(figures["due"], 541);  // Born from 0 to 54 s.
  EXPECT_EQ(figures["decode_p99_ms"], 300);
  EXPECT_EQ(figures["safe_delay_ms"], 300);
  EXPECT_EQ(figures["on_time"], 1);
  EXPECT_EQ(figures["play_age_max_ms"], 1000);
  EXPECT_EQ(figures["start_p99_ms"], 1000);
  EXPECT_EQ(figures["slowest_parts_ms"]["disk"], 5);
  EXPECT_THAT(make_verdict(figures), testing::EndsWith("Every promise held.\n"));
  EXPECT_THAT(make_page(figures), testing::HasSubstr(R"("decode_p99_ms":300)"));
}

TEST_F(Figures, CountWhatWasNeverDecodedAsSixSeconds) {
  skip(100, 104);
  EXPECT_EQ(report()["decode_p99_ms"], 300);
  skip(105, 105);
  EXPECT_EQ(report()["decode_p99_ms"], 6000);
  EXPECT_EQ(report()["safe_delay_ms"], 6000);
}

TEST_F(Figures, LeaveOutTheStartOfAViewerHitEarly) {
  pause({3s, 5s});
  EXPECT_EQ(report()["start_p99_ms"], 0);
}

TEST_F(Figures, DoNotCountIfJoinersHadToRetry) {
  add(100ms, Retry{500ms});
  EXPECT_EQ(report()["retry_later_share"], 1);
  EXPECT_EQ(report()["figures_count"], false);
}

TEST(Neighbors, AreCountedOverAnyOneSecond) {
  Traffic traffic;
  NeighborCounter viewer;
  for (int host = 0; host < 30; ++host) traffic.coded(viewer, host * 100ms, host);
  EXPECT_EQ(traffic.neighbors_max, 10);
}

TEST_F(Exact, CatchesWrongBytes) {
  omit(50, 50);
  add(6s, Output{50, 188, 1});
  EXPECT_EQ(broken(), "exact");
}

TEST_F(Exact, CatchesASegmentThatWasNeverPublished) {
  add(61s, output(9999));
  EXPECT_EQ(broken(), "exact");
}

TEST_F(Exact, JudgesASupersededSegmentLikeAnyOther) {
  superseded[600] = {.segment = 600, .born = born(600), .size = 188, .fingerprint = output(600).fingerprint};
  add(61s, output(600));
  EXPECT_EQ(broken(), "");
  superseded[600].born = 50s;
  EXPECT_EQ(broken(), "order");
  ++superseded[600].fingerprint;
  EXPECT_EQ(broken(), "exact order");
}

TEST_F(Exact, CatchesAnUnreportedSkipAfterAFirstSegmentThatIsSuperseded) {
  superseded[0] = published.front();
  published.erase(published.begin());
  EXPECT_EQ(broken(), "");
  omit(1, 1);
  EXPECT_EQ(broken(), "exact");
}

TEST_F(Exact, CatchesASkipThatIsNotReportedBeforeTheNextPlay) {
  omit(50, 50);
  add(6150ms, Skipped{50, 50});
  EXPECT_EQ(broken(), "exact");
}

TEST_F(Exact, CatchesAStartWithoutAKeyframe) {
  omit(0, 2);
  EXPECT_EQ(broken(), "exact");
}

TEST_F(Exact, CatchesAnOriginThatChangesItsInput) {
  published[70].is_input = false;
  EXPECT_EQ(broken(), "exact");
}

// The last ten segments are a successor's, which begins `shift` bytes from where its predecessor ended.
struct NewTerm : Checker {
  void take_over(int shift) {
    omit(590, kLastSegment);
    for (Publication& segment : std::span{published}.subspan(590)) {
      segment.segment += kTermSpan;
      segment.offset += shift;
    }
  }
  void play_successor() {
    for (SegmentId id = 590; id <= kLastSegment; ++id)
      add(born(id) + facts.delay, Output{id + kTermSpan, 188, output(id).fingerprint});
  }
  Json breaches() const { return report()["violations"]["exact"]; }
};

TEST_F(NewTerm, MayPublishAMomentAgain) {
  take_over(-188);
  EXPECT_EQ(breaches(), 0);
}

TEST_F(NewTerm, IsCaughtLeavingInputOut) {
  take_over(188);
  EXPECT_EQ(breaches(), 1);
}

TEST_F(NewTerm, IsPlayedFromWhereTheLastEnded) {
  take_over(0);
  play_successor();
  EXPECT_EQ(breaches(), 0);
}

TEST_F(NewTerm, CatchesAViewerPlayingAMomentAgain) {
  take_over(-188);
  play_successor();
  EXPECT_EQ(breaches(), 1);
}

// The origin's first segment is born at 10 s. Until then the viewer says that it is waiting.
struct LateOrigin : Checker {
  LateOrigin() {
    published.erase(published.begin(), published.begin() + 100);
    omit(0, 99);
    for (const Duration at : {3s, 6s, 9s}) add(at, Retry{1s});
  }
};

TEST_F(LateOrigin, IsCaughtLeavingOutWhatCameWhileNoTrackerWasUp) {
  facts.tracker_outages = {{{0s, 7s}}};
  EXPECT_THAT(broken(), testing::HasSubstr("exact"));
}

TEST_F(LateOrigin, IsCaughtWaitingWhileAnotherTrackerIsUp) {
  facts.tracker_outages = {{{0s, 7s}}, {}};
  EXPECT_THAT(broken(), testing::HasSubstr("exact"));
}

TEST_F(Exact, LetsAnOriginHoldItsInputOnlyUntilATrackerIsBack) {
  for (Publication& segment : published) segment.published = std::max<Duration>(segment.published, 10s);
  facts.tracker_outages = {{{0s, 7s}}};
  EXPECT_EQ(report()["violations"]["exact"], 0);
  facts.tracker_outages = {{{0s, 6900ms}}};
  EXPECT_EQ(report()["violations"]["exact"], 1);
}

TEST_F(Exact, CatchesAnOriginThatLeavesInputOut) {
  published.erase(published.begin() + 70);
  omit(70, 70);
  EXPECT_EQ(broken(), "exact");
}

TEST_F(Exact, CatchesAnOriginThatFallsSilent) {
  published.resize(570);
  omit(570, kLastSegment);
  EXPECT_EQ(broken(), "exact");
}

TEST_F(Exact, OwesNothingToAHostileViewer) {
  viewer.honest = false;
  omit(50, 400);
  EXPECT_EQ(broken(), "");
}

TEST_F(Order, CatchesARepeat) {
  add(6050ms, output(50));
  EXPECT_EQ(broken(), "order");
}

TEST_F(Order, CatchesOldVideo) {
  play_at_age(kLastSegment, kLastSegment, 6s);
  EXPECT_EQ(broken(), "");
  play_at_age(kLastSegment, kLastSegment, 6001ms);
  EXPECT_EQ(broken(), "order");
}

TEST_F(Order, ExcusesOnlyTheOneWriteThatAPauseInterrupts) {
  pause({10s, 20s});
  add(20s, output(90));
  EXPECT_EQ(broken(), "");
  add(20s, output(91));
  EXPECT_EQ(broken(), "order");
}

TEST_F(Order, DoesNotExcuseAWriteBegunAfterThePause) {
  pause({10s, 20s});
  add(20001ms, output(110));
  add(20002ms, Skipped{111, 200});
  EXPECT_EQ(broken(), "order");
}

TEST_F(Smooth, AllowsOnePercent) {
  skip(100, 104);
  EXPECT_EQ(broken(), "");
  skip(105, 105);
  EXPECT_EQ(broken(), "smooth");
}

TEST_F(Smooth, CatchesLatePlay) {
  play_at_age(300, kLastSegment, 1250ms);
  EXPECT_EQ(broken(), "");
  play_at_age(300, kLastSegment, 1251ms);
  EXPECT_EQ(broken(), "smooth");
}

TEST_F(Smooth, JudgesAStretchOfThirtySecondsButNoShorter) {
  skip(100, 120);
  Story shorter = *this;
  shorter.add(30999ms, Change::kStopped);
  EXPECT_EQ(shorter.broken(), "");
  add(31s, Change::kStopped);
  EXPECT_EQ(broken(), "smooth");
}

TEST_F(Smooth, OwesAllThatIsBornAfterAFault) {
  pause({10s, 20s});
  EXPECT_EQ(broken(), "");
  skip(201, 204);
  EXPECT_EQ(broken(), "smooth");
}

TEST_F(Smooth, DoesNotEndAStretchAtAThrottle) {
  add(20s, Change::kThrottled);
  add(40s, Change::kRecovered);
  skip(300, 310);
  EXPECT_EQ(broken(), "smooth");
}

TEST_F(Smooth, CatchesAViewerThatDoesNotStartWhileATrackerIsUp) {
  omit(0, 149);
  for (const Duration at : {3s, 6s, 9s, 12s}) add(at, Retry{1s});
  facts.tracker_outages = {{{5s, 8s}}, {{9s, 12s}}};
  EXPECT_EQ(broken(), "smooth");
  facts.tracker_outages = {{{5s, 10s}}, {{9s, 12s}}};
  EXPECT_EQ(broken(), "");
}

TEST_F(Smooth, CatchesAViewerThatDoesNotStartWhereTheOriginIsTheOnlyTracker) {
  omit(0, 149);
  for (const Duration at : {3s, 6s, 9s, 12s}) add(at, Retry{1s});
  facts.tracker_outages.clear();
  EXPECT_EQ(broken(), "smooth");
}

TEST_F(Smooth, CatchesAViewerThatExits) {
  add(5s, Change::kExited);
  EXPECT_EQ(broken(), "smooth");
}

TEST_F(Smooth, ExcusesTwoSecondsAroundAnOutage) {
  facts.origin_outages = {{20s, 21s}};
  skip(180, 234);
  EXPECT_EQ(report()["missed"], 4);
}

TEST_F(Smooth, ExcusesWhatIsBornOrDueInOverloadAndItsAftermath) {
  facts.overload = Span{20s, 25s};
  skip(189, 401);
  EXPECT_EQ(report()["missed"], 2);
}

TEST_F(Stall, CatchesSilenceFromTheStart) {
  omit(0, 29);
  EXPECT_EQ(broken(), "");
  omit(0, 39);
  EXPECT_EQ(broken(), "stall");
}

TEST_F(Stall, TakesASkipAsASignOnlyAfterTheFirstPlay) {
  add(25s, Change::kStopped);
  skip(100, 149);
  EXPECT_EQ(broken(), "");
  skip(0, 39);
  EXPECT_EQ(broken(), "stall");
}

TEST_F(Stall, CatchesSilenceUpToTheEnd) {
  omit(545, kLastSegment);
  EXPECT_EQ(broken(), "stall");
}

TEST_F(Stall, AddsTheTimeOfARetry) {
  omit(0, 79);
  Story hasty = *this;
  hasty.add(1s, Retry{3999ms});
  EXPECT_EQ(hasty.broken(), "stall");
  add(1s, Retry{4s});
  EXPECT_EQ(broken(), "");
}

TEST_F(Stall, CatchesARetryPutOffTooLong) {
  add(100ms, Retry{5001ms});
  EXPECT_EQ(broken(), "stall");
}

TEST_F(Stall, KeepsCountingThroughACut) {
  omit(90, 200);
  add(10s, Change::kCutOff);
  add(20s, Change::kRecovered);
  add(20s, Skipped{90, 200});
  EXPECT_EQ(broken(), "stall");
}

TEST_F(Durable, CatchesANumberUsedTwice) {
  omit(kLastSegment - 1, kLastSegment);
  published.back().segment = kLastSegment - 1;
  EXPECT_EQ(broken(), "durable");
}

TEST_F(Durable, CatchesAChangedSegment) {
  archives = {archive({0s, 60s}, 0, kLastSegment)};
  EXPECT_EQ(broken(), "");
  archives[0].entries[7].fingerprint = 0;
  EXPECT_EQ(broken(), "durable");
}

TEST_F(Durable, ExcusesWhatAnEmptyDiskLostButNotAKeptOne) {
  archives = {archive({0s, 30s}, 0, 299), archive({30s, 60s}, 300, kLastSegment)};
  EXPECT_EQ(broken(), "durable");
  archives[1].disk_as_of = Duration::min();
  EXPECT_EQ(broken(), "");
}

}  // namespace
}  // namespace mixcast::lab
