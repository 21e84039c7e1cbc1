#include <gtest/gtest.h>

#include <cmath>

#include "lab/source/transport_stream.h"
#include "media/stream_reader.h"

namespace mixcast::lab {
namespace {

TEST(Source, KeepsItsMeanRateAndWeighsKeyframes) {
  const auto frames = plan_frames({}, 10s, 1);
  ASSERT_EQ(frames.size(), 300U);
  EXPECT_NEAR(frames.back().offset + frames.back().size, 3'125'000, kTsPacketBytes);
  EXPECT_TRUE(frames[30].keyframe);
  EXPECT_EQ(frames[30].due, 1s);
  EXPECT_NEAR(frames[30].size, 5 * frames[31].size, 5 * kTsPacketBytes);
}

TEST(Source, SwingsWithinItsBounds) {
  const auto frames = plan_frames({.swing = 0.4}, 101s, 1);
  std::vector<double> rates;
  for (std::size_t i = 150; i < frames.size(); i += 150) {
    rates.push_back((frames[i].offset - frames[i - 150].offset) / 1'562'500.0);
  }
  const auto [lowest, highest] = std::ranges::minmax(rates);
  EXPECT_TRUE(lowest > 0.6 && lowest < 0.8) << lowest;
  EXPECT_TRUE(highest > 1.2 && highest < 1.4) << highest;
}

TEST(Source, SpreadsFrameSizesWithinAConstantRate) {
  const auto frames =
      plan_frames({.keyframe_interval = 2s, .keyframe_weight = 18, .frame_spread = 1}, 201s, 1);
  std::vector<double> plain;
  for (std::size_t i = 60; i < frames.size(); ++i) {
    if (!frames[i].keyframe) plain.push_back(static_cast<double>(frames[i].size));
    if (i % 60 == 0) {
      ASSERT_NEAR(frames[i].offset - frames[i - 60].offset, 625'000, 3 * kTsPacketBytes);
    }
  }
  std::ranges::sort(plain);
  EXPECT_NEAR(std::log(plain[plain.size() * 84 / 100] / plain[plain.size() / 2]), 1, 0.07);
}

TEST(Source, RendersWholePacketsWithTablesBeforeEachKeyframe) {
  const auto frames = plan_frames({.bitrate = Rate::kbps(100)}, 3s, 1);
  const Bytes stream = render_stream(frames, 1);
  ASSERT_EQ(stream.size(), frames.back().offset + frames.back().size);
  for (std::size_t at = 0; at < stream.size(); at += kTsPacketBytes) ASSERT_EQ(stream[at], 0x47);
  for (const Frame& frame : frames) {
    const std::size_t picture = frame.offset + (frame.keyframe ? 2 * kTsPacketBytes : 0);
    EXPECT_EQ(stream[frame.offset + 1], frame.keyframe ? 0x40 : 0x41);  // PID 0, or the video's.
    EXPECT_EQ(stream[picture + 5], frame.keyframe ? 0x40 : 0);          // random_access_indicator.
  }
}

TEST(Source, EachFrameOfALadderIsAPictureToAReader) {
  const auto frames = plan_frames({}, 3s, 1);
  EXPECT_EQ(read_units(render_stream(frames, 1, {{.name = "720p", .height = 720}})).size(), frames.size());
}

TEST(Source, AtAConstantRateAKeyframeTakesItsTimeAndTheTimestampsStay) {
  const auto frames = plan_frames({.keyframe_weight = 18, .constant_rate = true}, 3s, 1);
  EXPECT_GT(frames[30].writing, 350ms);
  for (const Frame& frame : frames) EXPECT_NEAR(to_ms(frame.due), frame.offset * 8 / 2500.0, 1);
  EXPECT_EQ(render_stream(frames, 1), render_stream(plan_frames({.keyframe_weight = 18}, 3s, 1), 1));
}

}  // namespace
}  // namespace mixcast::lab
