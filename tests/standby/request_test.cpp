#include <gmock/gmock.h>

#include <thread>

#include "origin/failover/host/handover.h"
#include "origin/failover/partners.h"
#include "platform/net/udp_socket.h"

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

// What the command says to a server that always answers the same, once it has been asked.
std::string refusal_by(const State& before, const std::optional<State>& after = {}) {
  const EventKey event{};
  const Key key = partner_key(event, "heartbeats");
  UdpSocket socket = UdpSocket::bind(Address::loopback(0)).value();
  const Address address = socket.local_address();
  const std::jthread server{[&](const std::stop_token& stop) {
    for (State state = before; !stop.stop_requested(); std::this_thread::sleep_for(2ms)) {
      for (const Datagram& datagram : socket.receive()) {
        const Heartbeat question = decode(key, datagram.bytes).value();
        if (question.request != Request::kNone) state = after.value_or(before);
        const Heartbeat answer{.answer = true, .stamp = question.stamp, .state = state};
        socket.queue(datagram.from, encode(key, answer, socket.send_buffer()));
      }
      socket.flush();
    }
  }};
  const auto outcome = request_handover(event, address, Request::kHandOver);
  return outcome ? "" : outcome.error();
}

TEST(HandoverRequest, ThatAStandbyHasTakenUpIsNotReportedAsRefused) {
  const State standby{.flaw = Flaw::kNone, .highest_term = 1, .wants_office = true, .acting_term = 1};
  EXPECT_THAT(refusal_by(standby), ::testing::HasSubstr("may still"));
}

TEST(HandoverRequest, ThatNamedASuccessorIsNotReportedAsRefused) {
  const State origin{.role = Role::kActing, .highest_term = 1, .successor = MemberId{7}, .acting_term = 1};
  EXPECT_THAT(refusal_by(origin), ::testing::HasSubstr("may still"));
}

TEST(HandoverRequest, DoesNotSucceedByALaterTermOfTheSameServer) {
  const auto acting = [](Term term) {
    return State{.role = Role::kActing, .highest_term = term, .acting_term = term};
  };
  EXPECT_EQ(refusal_by(acting(1), acting(2)), "");
  EXPECT_NE(refusal_by(acting(1), acting(3)), "");
}

}  // namespace
}  // namespace mixcast::standby
