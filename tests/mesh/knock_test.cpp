#include <gtest/gtest.h>

#include "protocol/mesh/viewer.h"

namespace mixcast {
namespace {

using namespace tracking;

// How often a viewer asks its tracker in 10 s. It has no link to the origin, which has a standby.
int requests_with(std::optional<Knock> forged) {
  const EventKey key = real_crypto().event_key(Seed{7});
  const SignedBeacon beacon =
      sign_beacon(real_crypto(), key, {.first_segment = kTermSpan, .origin = PeerId{5}, .term = 1});
  const Address tracker = Address::v4(0x0b000001, 7000);
  const Address origin = Address::v4(0x0b000002, 7000);
  Instant now{1h};
  Viewer viewer(now, real_crypto(), {.channel = key.channel, .trackers{tracker}}, {});
  std::array<std::uint8_t, kMaxDatagram> buffer;
  const auto deliver = [&](const Address& from, const Message& message) {
    viewer.handle_datagram(now, {from, ByteSpan{buffer}.first(encode(key.channel, message, buffer)), now});
  };

  int requests = 0;
  for (const Instant end = now + 10s; now < end; now += 20ms) {
    if (forged) deliver(origin, *forged);
    viewer.handle_wakeup(now);
    while (const auto sent = viewer.poll_transmit(now, buffer)) {
      const auto message = decode(key.channel, ByteView{buffer}.first(sent->size));
      const auto* request = message ? std::get_if<Request>(&*message) : nullptr;
      if (sent->to != tracker || request == nullptr) continue;
      ++requests;
      deliver(tracker, Reply{.token = request->token,
                             .sent_us = request->sent_us,
                             .edition = edition_of(beacon),
                             .proven = true,
                             .heartbeat = 2s,
                             .wait = 5s,
                             .time = EventTime{now.time_since_epoch()},
                             .beacon = beacon,
                             .origin = origin,
                             .batch = Batch{.candidates{{Address::v4(0x0b000003, 7000), PeerId{6}}}}});
    }
  }
  EXPECT_EQ(viewer.trackers().beacon(), beacon.beacon);
  return requests;
}

TEST(Knock, InTheOriginsNameDoesNotMakeOtherViewersAskTheirTrackers) {
  EXPECT_EQ(requests_with(Knock{PeerId{5}}), requests_with(std::nullopt));
}

}  // namespace
}  // namespace mixcast
