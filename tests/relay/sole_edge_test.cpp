// A sole edge gets no video, and asks the tracker of a real origin why.

#include <gtest/gtest.h>

#include "edge/http/feed_watch.h"
#include "edge/tracker/tracker.h"
#include "lab/stand_in_crypto.h"
#include "protocol/mesh/origin.h"

namespace mixcast {
namespace {

class SoleEdge : public ::testing::Test {
 protected:
  SoleEdge() {
    watch.set_witnesses({there}, {});
    carry(origin, tracker);
    carry(tracker, origin);
    now += 1s;
    after(1s, true);
    watch.reset();
  }

  void carry(Node& from, Node& to) {
    while (const auto sent = from.poll_transmit(now, buffer))
      to.handle_datagram(now, {there, ByteSpan{buffer}.first(sent->size), now});
  }
  void ask_tracker() {
    const std::size_t size = tracking::encode(key.channel, watch.question(), buffer);
    tracker.handle_datagram(now, {Address::v4(0x0a000002, 7000), ByteSpan{buffer}.first(size), now});
    const Transmit answer = tracker.poll_transmit(now, buffer).value();
    watch.hear(there, std::get<tracking::Progress>(
                          tracking::decode(key.channel, ByteView{buffer}.first(answer.size)).value()));
  }
  Outage after(Duration span, bool keyframes, Duration age = {}) {
    for (; span > 0s; span -= FeedWatch::kPeriod) {
      const Segment segment =
          origin.number({.born = now - age, .keyframe = keyframes, .size = 188, .media = Bytes(188)});
      origin.tell_trackers(segment.id);
      origin.publish(now, segment);
      origin.handle_wakeup(now += FeedWatch::kPeriod);
      carry(origin, tracker);
      carry(tracker, origin);
      EXPECT_EQ(tracker.published(now), segment.id) << "later runs number by it";
      if (!watch.tick().empty()) ask_tracker();
    }
    return watch.outage();
  }

  static constexpr EventTime kWall{1'800'000'000s};
  const Crypto& crypto = lab::stand_in_crypto();
  EventKey key = crypto.event_key({});
  Address there = Address::v4(0x0a000001, 7000);
  Instant now{1h};
  Tracker tracker{now, crypto, {.channel = key.channel, .wall_clock = kWall}, {}};
  Origin origin{
      now,
      crypto,
      {.event = {.key = key, .trackers = {there}, .wall_clock = kWall}, .uplink = Rate::kbps(10'000)},
      {}};
  FeedWatch watch{7};
  std::array<std::uint8_t, kMaxDatagram> buffer{};
};

TEST_F(SoleEdge, WaitsWhileTheOriginWithholdsVideoUntilAKeyframe) {
  origin.start_afresh(now, now);
  EXPECT_EQ(after(8s, false), Outage::kNone);
  EXPECT_EQ(after(1s, true), Outage::kNone);
  EXPECT_EQ(after(3s, false), Outage::kCutOff);
}

TEST_F(SoleEdge, WaitsWhileTheInputIsTooOldToPush) {
  now += 4s;
  EXPECT_EQ(after(8s, true, 4s), Outage::kNone);
  EXPECT_EQ(after(4s, true), Outage::kCutOff);
}

}  // namespace
}  // namespace mixcast
