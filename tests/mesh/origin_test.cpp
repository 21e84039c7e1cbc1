#include "protocol/mesh/origin.h"

#include <gtest/gtest.h>

#include "edge/tracker/tracker.h"
#include "lab/stand_in_crypto.h"

namespace mixcast {
namespace {

// An origin of an event in step at 1,800 ms, whose tracker has just answered.
class OriginOnAir : public testing::Test {
 protected:
  void SetUp() override {
    carry(origin_, tracker_);
    carry(tracker_, origin_);
    ASSERT_TRUE(origin_.ready());
    now_ += 5s;
  }
  void carry(Node& from, Node& to) {
    std::array<std::uint8_t, kMaxDatagram> buffer;
    while (const auto sent = from.poll_transmit(now_, buffer))
      to.handle_datagram(now_, {there_, ByteSpan{buffer}.first(sent->size), now_});
  }
  bool pushes(Duration age) {
    return origin_.publish(now_, origin_.number({.born = now_ - age, .size = 188, .media = Bytes(188)}))
        .has_value();
  }

  static constexpr EventTime kWall{1'800'000'000s};
  const Crypto& crypto_ = lab::stand_in_crypto();
  const EventKey key_ = crypto_.event_key({});
  const Address there_ = Address::v4(0x0a000001, 7000);
  Instant now_{1h};
  Tracker tracker_{now_, crypto_, {.channel = key_.channel, .wall_clock = kWall}, {}};
  Origin origin_{now_,
                 crypto_,
                 {.event = {.key = key_, .trackers = {there_}, .delay = 1800ms, .wall_clock = kWall},
                  .uplink = Rate::kbps(10'000)},
                 {}};
};

// Viewers ban whoever passes on a segment that breaks this.
TEST_F(OriginOnAir, BirthsRiseWithNumbersHoweverTheInputIsDated) {
  const Segment first = origin_.number({.born = now_});
  EXPECT_GT(origin_.number({.born = now_ - 370ms}).born, first.born);
}

TEST_F(OriginOnAir, WithUploadToSparePushesAllThatCanStillBeOnTime) {
  EXPECT_FALSE(pushes(1700ms));
  EXPECT_TRUE(pushes(1550ms));
}

// What comes before it passes whole, also in a ladder.
TEST_F(OriginOnAir, ShowsOneQualityOnlyFromItsFirstKeyframe) {
  const auto recalls_viewers_from_rungs = [&](bool keyframe) {
    const Segment segment =
        origin_.number({.born = now_, .keyframe = keyframe, .size = 188, .media = Bytes(188)});
    origin_.tell_trackers(segment.id);
    origin_.publish(now_, segment);
    origin_.handle_wakeup(now_ += 500ms);
    carry(origin_, tracker_);
    carry(tracker_, origin_);

    std::array<std::uint8_t, kMaxDatagram> buffer{};
    const std::size_t size = tracking::encode(
        key_.channel, tracking::Request{.id = PeerId{1}, .padded = true, .sought = kTopRung}, buffer);
    tracker_.handle_datagram(now_, {Address::v4(0x0a000002, 7000), ByteSpan{buffer}.first(size), now_});
    const Transmit answer = tracker_.poll_transmit(now_, buffer).value();
    return std::get<tracking::Reply>(
               tracking::decode(key_.channel, ByteView{buffer}.first(answer.size)).value())
        .level.has_value();
  };

  EXPECT_FALSE(recalls_viewers_from_rungs(false));
  EXPECT_TRUE(recalls_viewers_from_rungs(true));
}

}  // namespace
}  // namespace mixcast
