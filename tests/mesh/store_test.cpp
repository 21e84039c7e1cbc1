#include <gtest/gtest.h>

#include <numeric>

#include "lab/stand_in_crypto.h"
#include "protocol/mesh/segments/store.h"

namespace mixcast {
namespace {

// A joiner's backlog may be older than the event's delay. Dropped, it would be fetched and decoded again.
TEST(Store, KeepsASegmentForAsLongAsItsPacketsAreTaken) {
  const Instant born{1h};
  const Channel channel{lab::stand_in_crypto(), {}, true};
  Store store;
  store.add(born, channel, {.id = 10, .size = 9000}, born);
  store.drop_expired(born + kMaxDelay + 350ms);
  EXPECT_NE(store.find(10), nullptr);
  store.drop_expired(born + 6s);
  EXPECT_EQ(store.find(10), nullptr);
}

TEST(Store, AMadeUpNumberWithAFreshBirthKeepsNothingBehindIt) {
  const Instant born{1h};
  const Channel channel{lab::stand_in_crypto(), {}, true};
  Store store;
  const wire::SegmentHeader header{.id = 10, .size = 9000};
  store.add(born, channel, header, born)
      ->set_body(Body::sign(channel, channel.crypto.event_key({}), header, {.id = header.id}, {}));
  store.add(born + 5s, channel, {.id = 9, .size = 9000}, born + 5s);
  store.drop_expired(born + 6s);

  EXPECT_TRUE(store.from(0).empty());
  EXPECT_TRUE(store.has_expired(9));
  EXPECT_FALSE(store.has_expired(11));
}

TEST(HeldSegment, WhatIsDealtDecodesWhicheverPacketIsLost) {
  const Instant born{1h};
  const Channel channel{real_crypto(), real_crypto().event_key({}).channel};
  const wire::SegmentHeader header{.id = 10, .size = 9000, .first_lane = 4, .spares = 1};
  Segment segment{.id = header.id, .media = Bytes(header.size)};
  std::iota(segment.media.begin(), segment.media.end(), 0);
  HeldSegment whole{channel, header, born};
  whole.set_body(Body::sign(channel, channel.crypto.event_key({}), header, segment, {}));
  for (int lost = 0; lost < packets_dealt(header); ++lost) {
    HeldSegment copy{channel, header, born};
    int turn = 0;
    for (wire::Lane lane = 0; lane < wire::kLanes; ++lane) {
      for (int index = 0; index < whole.gate(lane, false); ++index) {
        std::array<std::uint8_t, kMaxDatagram> buffer;
        wire::Coded packet{.header = header, .lane = lane};
        whole.dealt(lane, index, buffer, packet);
        ASSERT_TRUE(turn++ == lost || copy.add(packet, PeerId{1}));
      }
    }
    EXPECT_TRUE(copy.verify(channel)) << lost;
  }
}

}  // namespace
}  // namespace mixcast
