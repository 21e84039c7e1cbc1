#include "origin/export/timeline.h"

#include <gtest/gtest.h>

namespace mixcast {
namespace {

constexpr std::int64_t kFrame = 3000;
constexpr std::int64_t kWrap = std::int64_t{1} << 33;

struct Placing : testing::Test {
  // Thirty frames and thirty pieces of sound. Returns where the last of each was put.
  std::pair<std::int64_t, std::int64_t> run_from(std::int64_t start, std::int64_t sound_lag) {
    for (std::int64_t time = start; time < start + 30 * kFrame; time += kFrame) {
      for (const int track : {0, 1}) {
        const std::int64_t dts = (time - track * sound_lag) % kWrap;
        const std::int64_t placed = dts + timeline.place(track, dts, dts);
        EXPECT_GT(placed, std::exchange(last[track], placed));
      }
    }
    return {last[0], last[1]};
  }

  Timeline timeline;
  std::array<std::int64_t, 2> last{};
};

TEST_F(Placing, BreaksAreClosedUpInBothDirections) {
  const std::int64_t first = run_from(900'000, 0).first;
  EXPECT_EQ(run_from(0, 0).first, first + 30 * kFrame);
  EXPECT_EQ(run_from(50'000'000, 0).first, first + 60 * kFrame);
}

TEST_F(Placing, APackagersTrackThatBeginsLateIsInStep) {
  const std::int64_t shift = timeline.place(0, 900'000, 900'000);
  for (const std::int64_t start : {900'000 + kFrame, 50'000'000L}) {
    for (std::int64_t time = start; time < start + 400 * kFrame; time += kFrame)
      std::ignore = timeline.place(0, time, time);
  }
  for (std::int64_t time = 900'000; time < 900'000 + 400 * kFrame; time += kFrame)
    ASSERT_EQ(timeline.place_late(1, time, time), shift);
}

TEST_F(Placing, EachEncoderKeepsItsOwnLagOfSound) {
  for (const std::int64_t lag : {0, 40'000, -9'000, 300'000}) {
    const auto [picture, sound] = run_from(900'000, lag);
    EXPECT_EQ(picture - sound, lag);
  }
}

TEST_F(Placing, AClockThatWrapsIsNoBreak) {
  const std::int64_t first = run_from(kWrap - 45 * kFrame, 500).first;
  EXPECT_EQ(run_from(kWrap - 15 * kFrame, 500).first, first + 30 * kFrame);
}

TEST_F(Placing, SoundWhoseClockIsAnHourOffStaysWithItsPictures) {
  constexpr std::int64_t kHour = 3600 * 90'000;
  const std::int64_t first = run_from(900'000, -kHour).first;
  const auto [picture, sound] = run_from(900'000 + 30 * kFrame, -kHour);
  EXPECT_EQ(picture, first + 30 * kFrame);
  EXPECT_NEAR(sound, picture, kFrame);
  const auto [next_picture, next_sound] = run_from(5 * kHour, 0);
  EXPECT_EQ(next_sound, next_picture);
}

TEST_F(Placing, ASmallStepBackIsNoBreak) {
  const std::int64_t first = run_from(900'000, 0).first;
  std::ignore = timeline.place(1, 900'000 + 29 * kFrame - 360, 900'000 + 29 * kFrame - 360);
  EXPECT_EQ(run_from(900'000 + 30 * kFrame, 0).first, first + 30 * kFrame);
}

}  // namespace
}  // namespace mixcast
