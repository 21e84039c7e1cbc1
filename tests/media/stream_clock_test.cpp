#include "media/stream_clock.h"

#include <gtest/gtest.h>

namespace mixcast {
namespace {

// Otherwise all that follows in a backlog is dated too early, and a standby's input no longer ties.
TEST(StreamClock, FramesThatASlowEncoderDroppedInAnOutageTakeTheirTime) {
  constexpr std::int64_t kFrame = 3600;
  StreamClock clock;
  for (int frame = 0; frame < 200; ++frame) clock.compare(clock.advance(frame * kFrame, 50ms), 50ms);
  EXPECT_NEAR(to_seconds(clock.advance(449 * kFrame, 14s).length), 12.5, 0.1);
  EXPECT_EQ(clock.advance(450 * kFrame, 1s).length, 50ms);
}

}  // namespace
}  // namespace mixcast
