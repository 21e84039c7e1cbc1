#include <gtest/gtest.h>

#include "origin/ingest/hls/timetable.h"

namespace mixcast::ingest::hls {
namespace {

class HlsTimetable : public ::testing::Test {
 protected:
  // When a segment of 2 s is due that comes at `now`, and whose timestamps begin at `stamp`.
  Duration place(std::size_t track, Duration now, Duration stamp, Duration behind = 0s) {
    const Download download{.track = track, .duration = 2s, .target = 2s, .behind = behind};
    return timetable_.place(Instant{now}, download, stamp / 1ms * 90 % (std::int64_t{1} << 33)).at -
           Instant{};
  }

  Timetable timetable_;
};

TEST_F(HlsTimetable, TracksStayInStepThroughJitterAndAnAdBreak) {
  EXPECT_EQ(place(0, 100s, 50s), 101s);
  EXPECT_EQ(place(1, 100300ms, 50s), 101s);
  EXPECT_EQ(place(0, 102900ms, 52s), 103s);
  EXPECT_EQ(place(0, 104s, 0s), 105s);
  EXPECT_EQ(place(1, 104100ms, 52s), 103s);
  EXPECT_EQ(place(1, 104200ms, 10ms), 105010ms);
  EXPECT_EQ(place(1, 106s, 56s), 107s);
  EXPECT_EQ(place(0, 106s, 56s), 107s);
}

TEST_F(HlsTimetable, ATrackThatIsBehindIsNotTakenForAnAdWithTheSameTimestamps) {
  const std::array<Duration, 6> stamps{0s, 2s, 0s, 2s, 4s, 6s};
  for (int i = 0; i < 6; ++i) EXPECT_EQ(place(1, 100s + i * 2s, stamps[i]), 101s + i * 2s);
  for (int i = 0; i < 6; ++i) EXPECT_EQ(place(0, 110s, stamps[i]), 101s + i * 2s);
}

TEST_F(HlsTimetable, APackagerThatCatchesUpAddsNoDelay) {
  EXPECT_EQ(place(0, 100s, 50s), 101s);
  EXPECT_EQ(place(0, 106s, 52s, 4s), 103s);
  EXPECT_EQ(place(0, 106s, 54s, 2s), 105s);
  EXPECT_EQ(place(0, 106s, 56s), 107s);
  EXPECT_EQ(place(0, 160s, 110s), 161s);
}

TEST_F(HlsTimetable, APackagerThatHasLostTimeIsLiveAgain) {
  for (const std::size_t track : {0, 1}) EXPECT_EQ(place(track, 100s, 50s), 101s);
  EXPECT_EQ(place(0, 110s, 52s), 111s);
  EXPECT_EQ(place(1, 110200ms, 52s), 111s);
  EXPECT_EQ(place(1, 112s, 54s), 113s);
}

TEST_F(HlsTimetable, ASegmentThatSpansAnOutageAddsNoDelay) {
  EXPECT_EQ(place(0, 100s, 50s), 101s);
  const Download outage{.duration = 18s, .target = 18s};
  EXPECT_EQ(timetable_.place(Instant{118s}, outage, 52 * 90'000).at, Instant{103s});
  const Download next{.duration = 2s, .target = 18s};
  EXPECT_EQ(timetable_.place(Instant{120s}, next, 70 * 90'000).at, Instant{121s});
  EXPECT_EQ(timetable_.place(Instant{122s}, next, 0).at, Instant{123s});
}

TEST_F(HlsTimetable, ReturnsToLiveWhenAPackagerHasCaughtUpGradually) {
  EXPECT_EQ(place(0, 100s, 0s), 101s);
  Duration delay{};
  for (Duration stamp = 2s; stamp <= 36s; stamp += 2s) {
    const Duration now = std::max<Duration>(116s + (stamp - 2s) / 3, 100s + stamp);
    delay = place(0, now, stamp);
    delay -= timetable_.advance() + now;
    EXPECT_GE(delay, 1s);
  }
  EXPECT_LE(delay, 2s) << "It caught up 14 s ago.";
}

TEST_F(HlsTimetable, KeepsItsDelayForSegmentsThatComeEarlyByTurns) {
  for (int number = 0; number < 100; ++number) {
    const Duration late = number % 3 == 0 ? 1800ms : 0ms;
    ASSERT_EQ(place(0, 100s + number * 2s + late, number * 2s), 102800ms + number * 2s);
  }
  EXPECT_EQ(timetable_.advance(), 0s);
}

TEST_F(HlsTimetable, KeepsItsPaceForDaysThoughTimestampsWrap) {
  for (Duration time = 0s; time < 60h; time += 2s) {
    for (const std::size_t track : {0, 1}) ASSERT_EQ(place(track, 100s + time, time), 101s + time);
  }
}

}  // namespace
}  // namespace mixcast::ingest::hls
