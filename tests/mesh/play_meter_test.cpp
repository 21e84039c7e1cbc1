#include "protocol/mesh/playback/play_meter.h"

#include <gtest/gtest.h>

namespace mixcast {
namespace {

TEST(PlayMeter, ThePictureStallsForALateSegmentAndFromASkipToTheNextKeyframe) {
  Instant now{1h};
  EventTime born;
  PlayMeter meter{now - 600ms};
  const auto play = [&](int frames, bool keyframe = false) {
    for (; frames > 0; --frames)
      meter.note(now += 100ms,
                 Played{.segment = {.born = born += 100ms, .keyframe = keyframe, .size = 1000}});
  };
  play(11, true);
  EXPECT_EQ(meter.start(), 700ms);
  now += 400ms;
  play(1);
  meter.note(now, Skipped{});
  play(9);
  EXPECT_FALSE(meter.has_picture(now));
  play(11, true);

  const Viewing seen = meter.viewing(now + 3s, {});
  EXPECT_EQ(seen.played, 2s);
  EXPECT_EQ(seen.stalled, 500ms + 1s + 3s);
  EXPECT_EQ(seen.stalls, 3);
}

TEST(PlayMeter, SteadyBurstsStallOnce) {
  Instant now{1h};
  EventTime born;
  PlayMeter meter{now};
  meter.note(now, Played{.segment = {.keyframe = true}});
  for (int burst = 0; burst < 20; ++burst) {
    now += 500ms;
    for (int frame = 0; frame < 5; ++frame) meter.note(now, Played{.segment = {.born = born += 100ms}});
  }
  EXPECT_EQ(meter.viewing(now, {}).stalls, 1);
  EXPECT_EQ(meter.viewing(now, {}).played, 9900ms);
}

}  // namespace
}  // namespace mixcast
