#include <gtest/gtest.h>

#include "lab/stand_in_crypto.h"
#include "mesh/playback.h"
#include "mesh/start_points.h"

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

// Whether a joiner plays a keyframe when it is due, if it holds so many segments from there on.
bool starts_holding(int segments) {
  const EventKey key = lab::stand_in_crypto().event_key({});
  const Channel channel{lab::stand_in_crypto(), key.channel, true};
  const Instant due = kBirth + kDefaultDelay;
  Store store;
  for (int i = 0; i < segments; ++i) {
    const wire::SegmentHeader header{.id = 10 + i, .size = 9000, .keyframe = i == 0};
    HeldSegment& segment = *store.add(due, channel, header, kBirth + i * 33ms);
    segment.set_body(Body::sign(channel, key, header, {.born = EventTime{i * 33ms}}, {}));
    store.note_verified(due, segment);
  }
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

}  // namespace
}  // namespace mixcast
