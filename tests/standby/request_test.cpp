#include <gtest/gtest.h>

#include "standby/partners.h"

namespace mixcast::standby {
namespace {

TEST(HandoverRequest, CannotBeReplayedLaterOrToAnotherProcess) {
  const EventKey event{};
  const Key key = partner_key(event, "heartbeats");
  Instant now{1h};
  const auto ask = [&](Partners& server, const Heartbeat& question) {
    std::array<std::uint8_t, kMaxDatagram> buffer;
    server.set_state({});
    server.handle_datagram(now,
                           {Address::v4(1, 1), ByteSpan{buffer}.first(encode(key, question, buffer)), now});
    return decode(key, ByteView{buffer}.first(server.poll_transmit(now, buffer).value().size)).value();
  };
  Partners server{event, MemberId{1ULL << 40}, {}};
  Partners restarted{event, MemberId{1ULL << 50}, {}};
  const Heartbeat order{.stamp = stamp_for_request(ask(server, {})), .request = Request::kForce};

  now += 100ms;
  ask(server, order);
  EXPECT_EQ(server.take_request(), Request::kForce);
  ask(restarted, order);
  EXPECT_EQ(restarted.take_request(), Request::kNone);
  now += 1400ms;
  ask(server, order);
  EXPECT_EQ(server.take_request(), Request::kNone);
}

}  // namespace
}  // namespace mixcast::standby
