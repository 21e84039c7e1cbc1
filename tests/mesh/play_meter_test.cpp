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

}  // namespace
}  // namespace mixcast
