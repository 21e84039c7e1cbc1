#include <gtest/gtest.h>

#include "lab/scenario/hosts.h"
#include "tests/lab/story.h"

namespace mixcast::lab {
namespace {

struct Minutes : testing::Test, Story {
  [[nodiscard]] double bad_share() const { return report()["bad_minutes_share"]; }
};

TEST_F(Minutes, NoneIsBadInAFlawlessRun) { EXPECT_EQ(bad_share(), 0); }

TEST_F(Minutes, OneSkippedSegmentSpoilsItsWholePiece) {
  skip(309, 309);
  EXPECT_EQ(bad_share(), 1);
  EXPECT_EQ(report()["worst_class_bad_minutes_share"], 1);
}

TEST_F(Minutes, AStallSpoilsItsPiece) {
  play_at_age(300, kLastSegment, 1200ms);
  EXPECT_EQ(bad_share(), 1);
}

TEST_F(Minutes, PlayingOverThreeSecondsBehindIsBad) {
  play_at_age(0, kLastSegment, 3s);
  EXPECT_EQ(bad_share(), 0);
  play_at_age(0, kLastSegment, 3001ms);
  EXPECT_EQ(bad_share(), 1);
}

TEST_F(Minutes, AViewerThatNeverStartsHasOnlyBadOnes) {
  omit(0, kLastSegment);
  EXPECT_EQ(bad_share(), 1);
}

TEST_F(Minutes, AStartIsBadOnlyASecondAfterTheFourThatAreFree) {
  omit(0, 29);
  EXPECT_EQ(bad_share(), 0);
  omit(0, 49);
  EXPECT_EQ(bad_share(), 1);
}

TEST_F(Minutes, APauseIsLeftOutAndPartsTheTime) {
  pause({21s, 26s});
  EXPECT_EQ(bad_share(), 0);
  skip(109, 109);
  EXPECT_NEAR(bad_share(), 20.0 / (20 + 30), 1e-9);
}

TEST_F(Minutes, APictureThatStaysAwayAfterAPauseIsBad) {
  pause({21s, 26s});
  skip(261, 319);
  EXPECT_NEAR(bad_share(), 30.0 / (20 + 30), 1e-9);
}

// The lower rung has a picture in every other segment.
struct Rungs : Minutes {
  Rungs() {
    facts.rungs = {{{"high", 720}, Rate::kbps(4000)}, {{"low", 360}, Rate::kbps(1000)}};
    for (Publication& segment : published) {
      const auto id = static_cast<Fingerprint>(segment.segment);
      segment.versions = {{188, id + 2000},
                          id % 2 == 0 ? Publication::Content{188, id + 3000} : Publication::Content{}};
    }
    watch(1, 0);
  }
  void watch(Rung rung, SegmentId from) {
    omit(from, kLastSegment);
    for (SegmentId id = from; id <= kLastSegment; ++id) {
      const auto [size, fingerprint] = *published[id].in(rung);
      add(born(id) + facts.delay, Output{id, size, fingerprint, rung});
    }
  }
};

TEST_F(Rungs, ASwitchAtASwitchPointKeepsEveryPromise) {
  watch(2, 420);
  EXPECT_EQ(broken(), "");
  EXPECT_EQ(bad_share(), 0);
  EXPECT_NEAR(report()["mean_kbps"], 2500, 30);
  EXPECT_NEAR(report()["geomean_kbps"], 2000, 30);
  EXPECT_NEAR(report()["rung_shares"]["low"], 0.5, 0.01);
  EXPECT_EQ(report()["switches_per_min"], 2);
  EXPECT_EQ(report()["switch_glitch_share"], 0);
}

TEST_F(Rungs, ASwitchAnywhereElseIsNotExact) {
  watch(2, 422);
  EXPECT_EQ(broken(), "exact");
}

TEST_F(Rungs, AnotherRungsBytesAreNotExact) {
  omit(100, 100);
  add(born(100) + facts.delay, Output{100, 188, published[100].in(2)->fingerprint, 1});
  EXPECT_EQ(broken(), "exact");
}

TEST_F(Rungs, EmptyVersionsAreNotCounted) {
  const int due = report()["due"];
  watch(2, 0);
  skip(101, 101);
  EXPECT_EQ(report()["due"], (due + 1) / 2);
  EXPECT_EQ(report()["missed"], 0);
}

TEST_F(Rungs, AStepUpThatIsSoonUndoneIsAReversal) {
  watch(2, 0);
  watch(1, 100);
  watch(2, 300);
  skip(310, 310);
  EXPECT_EQ(report()["reversal_share"], 1);
  EXPECT_EQ(report()["switch_glitch_share"], 0.5);
}

TEST_F(Rungs, ANarrowingExcusesAKeyframeIntervalAndTwoSeconds) {
  facts.narrowings = {{{20s, 20s}, Rate::kbps(1500)}};
  add(20s, Change::kNarrowed);
  add(30s, Change::kRecovered);
  watch(2, 230);
  watch(1, 400);
  skip(195, 229);
  EXPECT_EQ(broken(), "");
  EXPECT_EQ(bad_share(), 0);
  EXPECT_NEAR(report()["step_down_p99_ms"], 4000, 10);
  EXPECT_NEAR(report()["step_up_p50_ms"], 11'000, 100);
  skip(230, 249);
  EXPECT_EQ(broken(), "smooth");
}

constexpr std::string_view kLadder = R"(
  duration_s = 10
  audience.viewers = 5
  stream.rung = [{name = "a", bitrate_kbps = 3000, height = 720, fps = 60}, {name = "b", height = 360, )";

TEST(LadderScenario, GivesEachRungItsRateAndTheOriginFourCopies) {
  const Scenario scenario = parse_scenario(std::string{kLadder} + "bitrate_kbps = 500}]").value();
  EXPECT_EQ(origin_uplink(scenario), Rate::kbps(14'000));
  std::array<std::int64_t, 3> bytes{};
  for (const Frame& frame : plan_frames(scenario.stream, 10s, 1)) bytes.at(frame.rung) += frame.size;
  EXPECT_NEAR(Rate::of(bytes[1], 10s).to_kbps(), 3000, 5);
  EXPECT_NEAR(Rate::of(bytes[2], 10s).to_kbps(), 500, 5);
}

TEST(LadderScenario, RefusesRungsOutOfOrderOrOutOfStep) {
  EXPECT_FALSE(parse_scenario(std::string{kLadder} + "bitrate_kbps = 5000}]"));
  EXPECT_FALSE(parse_scenario(std::string{kLadder} + "bitrate_kbps = 500, fps = 12.5}]"));
}

}  // namespace
}  // namespace mixcast::lab
