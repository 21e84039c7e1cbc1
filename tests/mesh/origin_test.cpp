#include "mesh/origin.h"

#include <gtest/gtest.h>

#include "lab/stand_in_crypto.h"
#include "tracker/tracker.h"

namespace mixcast {
namespace {

// Viewers ban whoever passes on a segment that breaks this.
TEST(Origin, BirthsRiseWithNumbersHoweverTheInputIsDated) {
  const Crypto& crypto = lab::stand_in_crypto();
  const EventKey key = crypto.event_key({});
  const Address there = Address::v4(0x0a000001, 7000);
  const EventTime wall{1'800'000'000s};
  Instant now{1h};
  Tracker tracker(now, crypto, {.channel = key.channel, .wall_clock = wall}, {});
  Origin origin(
      now, crypto,
      {.event = {.key = key, .trackers = {there}, .wall_clock = wall}, .uplink = Rate::kbps(10'000)}, {});
  std::array<std::uint8_t, kMaxDatagram> buffer;
  const auto carry = [&](Node& from, Node& to) {
    while (const auto sent = from.poll_transmit(now, buffer))
      to.handle_datagram(now, {there, ByteSpan{buffer}.first(sent->size), now});
  };
  carry(origin, tracker);
  carry(tracker, origin);
  ASSERT_TRUE(origin.ready());
  now += 1s;

  const Segment first = origin.number({.born = now});
  EXPECT_GT(origin.number({.born = now - 370ms}).born, first.born);
}

}  // namespace
}  // namespace mixcast
