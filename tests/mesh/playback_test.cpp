#include "mesh/playback/playback.h"

#include <gtest/gtest.h>

#include "lab/stand_in_crypto.h"

namespace mixcast {
namespace {

constexpr Instant kStart{1h};
constexpr Duration kFrame = 40ms;
constexpr Duration kDelay = 1800ms;

class Playing : public testing::Test {
 protected:
  void hold(SegmentId id, Duration born, bool keyframe) {
    static const EventKey key = lab::stand_in_crypto().event_key({});
    static const Channel channel{lab::stand_in_crypto(), key.channel, true};
    const wire::SegmentHeader header{.id = id, .size = 9000, .keyframe = keyframe};
    HeldSegment& segment = *store.add(kStart + born, channel, header, kStart + born);
    segment.set_body(Body::sign(channel, key, header, {.born = EventTime{born}}, {}));
    store.note_verified(kStart + born, segment);
  }
  void run_until(Duration end) {
    for (; time < end; time += tuning::kTick) {
      playback.advance(kStart + time, EventTime{time}, kDelay);
      playback.break_silence(kStart + time, "no keyframe");
    }
  }
  // Segments 1 to 50.
  void play_two_seconds() {
    for (int i = 0; i < 50; ++i) hold(1 + i, i * kFrame, i == 0);
    run_until(4s);
    ASSERT_EQ(playback.played(), 50);
  }

  Store store;
  std::deque<ViewerEvent> events;
  Playback playback{kStart, store, events};
  Duration time{};
};

TEST_F(Playing, AJoinerThatCannotStartSaysWhyAndSkipsNothing) {
  for (int i = 0; i < 100; ++i) hold(1 + i, i * kFrame, false);
  run_until(4s);
  ASSERT_EQ(events.size(), 1);
  ASSERT_TRUE(std::holds_alternative<RetryLater>(events[0]));
  EXPECT_EQ(std::get<RetryLater>(events[0]).reason, "no keyframe");
}

TEST_F(Playing, ALongGapCountsAsSkipped) {
  play_two_seconds();
  hold(1301, 1300 * kFrame, true);
  run_until(55s);
  EXPECT_EQ(playback.skipped(), 1250);
  EXPECT_LT(playback.on_time_share(), 0.1);
}

TEST_F(Playing, NumbersThatARestartedOriginJumpedOverDoNotCountAsSkipped) {
  play_two_seconds();
  playback.set_run(500);
  hold(503, 5s, true);
  run_until(8s);
  EXPECT_EQ(playback.skipped(), 3);
}

TEST_F(Playing, BeforeItHearsOfARestartItCountsNoMoreThanCanHaveBeenBorn) {
  play_two_seconds();
  hold(90'000, 5s, true);
  run_until(8s);
  EXPECT_LT(playback.skipped(), 200);
}

}  // namespace
}  // namespace mixcast
