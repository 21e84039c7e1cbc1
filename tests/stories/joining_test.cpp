#include <gtest/gtest.h>

#include "lab/stand_in_crypto.h"
#include "mesh/demand/start_points.h"
#include "mesh/playback/playback.h"

namespace mixcast {
namespace {

constexpr Instant kBirth{1h};

SegmentId join_point_at(Duration interval) {
  const Neighbor neighbor{.holdings = {.newest = 100, .since_keyframe = 12},
                          .offer = {.interval = interval, .decode_age = 200ms}};
  return join_point(neighbor, Store{}, {.delay = kDefaultDelay, .waited = 400ms});
}

TEST(Joining, TellsAKeyframesAgeByTheStreamsOwnPace) {
  EXPECT_EQ(join_point_at(33ms), 88);
  EXPECT_EQ(join_point_at(100ms), 101);
}

// Adds a segment of a stream whose first, number 10, was born at kBirth.
void hold(Store& store, int index, Duration interval, bool keyframe) {
  static const EventKey key = lab::stand_in_crypto().event_key({});
  static const Channel channel{lab::stand_in_crypto(), key.channel, true};
  const Instant born = kBirth + index * interval;
  const wire::SegmentHeader header{.id = 10 + index, .size = 9000, .keyframe = keyframe};
  HeldSegment& segment = *store.add(born, channel, header, born);
  segment.set_body(Body::sign(channel, key, header, {.born = EventTime{index * interval}}, {}));
  store.note_verified(born, segment);
}

// Whether a joiner plays a keyframe when it is due, if it holds so many segments from there on.
bool starts_holding(int segments) {
  const Instant due = kBirth + kDefaultDelay;
  Store store;
  for (int i = 0; i < segments; ++i) hold(store, i, 33ms, i == 0);
  std::deque<ViewerEvent> events;
  Playback playback{due - 500ms, store, events};
  playback.advance(due, EventTime{kDefaultDelay}, kDefaultDelay);
  return playback.playing();
}

TEST(Joining, PassesOverAKeyframeAfterWhichNothingHasCome) {
  EXPECT_FALSE(starts_holding(1));
  EXPECT_FALSE(starts_holding(8));
  EXPECT_TRUE(starts_holding(30));
}

TEST(Joining, BackFromAFaultAdvertisesNothingThatItHasDropped) {
  Store store;
  hold(store, 0, 33ms, true);
  ASSERT_TRUE(store.holdings().has(10));
  store.drop_born_before(kBirth + 5s);
  EXPECT_FALSE(store.holdings().has(10));
}

TEST(Joining, BackFromAFaultPassesOverAKeyframeWithAHoleBehindIt) {
  const Instant due = kBirth + kDefaultDelay;
  Store store;
  for (const int i : {0, 10}) hold(store, i, 33ms, i == 0);
  for (const bool fault : {false, true}) {
    std::deque<ViewerEvent> events;
    Playback playback{due - 10s, store, events};
    if (fault) playback.excuse_fault(due - 1s);
    playback.advance(due, EventTime{kDefaultDelay}, kDefaultDelay);
    EXPECT_EQ(playback.playing(), !fault);
  }
}

TEST(Joining, AfterALongWaitStartsAt60FramesASecondWhereverItsTicksFall) {
  for (Duration phase = 0ms; phase < tuning::kTick; phase += 1ms) {
    Store store;
    for (int i = 0; i < 60; ++i) hold(store, i, 16'667us, i == 30);
    std::deque<ViewerEvent> events;
    Playback playback{kBirth - 10s, store, events};
    for (Duration at = phase; at < kDefaultDelay + 1s; at += tuning::kTick)
      playback.advance(kBirth + at, EventTime{at}, kDefaultDelay);
    EXPECT_TRUE(playback.playing()) << phase / 1ms;
  }
}

}  // namespace
}  // namespace mixcast
