#include "edge/websocket/origin_tunnels.h"

#include <gmock/gmock.h>

#include <deque>

#include "protocol/mesh/tuning.h"

namespace mixcast {
namespace {

using testing::ElementsAre;
using tracking::Refusal;

const ChannelId kChannel{1};

// A tracker that answers every request with `refusal`, and an origin that notes who has reached it.
struct Host final : Node {
  void handle_datagram(Instant, const Datagram& datagram) override {
    if (!is_tracker_datagram(datagram.bytes)) return linked.push_back(datagram.from.port);
    const bool leaving =
        std::get<tracking::Request>(tracking::decode(kChannel, datagram.bytes).value()).leaving;
    leaving ? left.push_back(datagram.from.port) : askers.push_back(datagram.from);
  }
  std::optional<Transmit> poll_transmit(Instant, ByteSpan buffer) override {
    if (askers.empty()) return std::nullopt;
    tracking::Reply reply{.edition = edition, .proven = true, .refusal = refusal};
    if (refusal == Refusal::kTicket) reply.flaw = ticket::Flaw::kForged;
    const Transmit transmit{.to = askers.front(), .size = tracking::encode(kChannel, reply, buffer)};
    askers.pop_front();
    return transmit;
  }
  void handle_wakeup(Instant) override {}
  void handle_stop(Instant) override {}
  Instant next_wakeup() const override { return kNever; }
  bool finished() const override { return false; }

  Refusal refusal = Refusal::kNone;
  Edition edition = 0;
  std::deque<Address> askers;
  std::vector<int> linked;
  std::vector<int> left;
};

class OriginTunnelsTest : public testing::Test {
 protected:
  OriginTunnelsTest() {
    mail.send = [this](const Address&, const Bytes& message) {
      if (message.empty()) return void(++sent_away);
      told = std::get<tracking::Reply>(tracking::decode(kChannel, message).value()).refusal;
    };
    tunnels.set_stream_rate(Rate::kbps(2000));
  }

  // In one turn of the loop.
  void join(std::initializer_list<int> guests) {
    Bytes request(kMaxDatagram);
    request.resize(tracking::encode(kChannel, tracking::Request{}, request));
    deliver(guests, request);
  }

  std::vector<int> who_gets_through() {
    deliver({1, 2, 3, 4, 100, 101}, Bytes(30, 0x40));
    return std::exchange(host.linked, {});
  }

  // Guests below 100 come from one site, and all others from one each.
  void deliver(std::initializer_list<int> guests, const Bytes& message) {
    for (const int guest : guests)
      mail.deliver(guest_address(guest), Address::v4(guest < 100 ? 1 : guest, 0), message);
    Bytes buffer(kMaxDatagram);
    EXPECT_FALSE(tunnels.poll_transmit(now += 10ms, buffer));
  }

  Host host;
  TunnelMail mail;
  OriginTunnels tunnels{host, kChannel, mail, Rate::kbps(13'000)};
  Instant now{1h};
  Refusal told = Refusal::kNone;
  int sent_away = 0;
};

TEST_F(OriginTunnelsTest, TheTrackerIsToldWhereAGuestComesFromBeforeItHearsIt) {
  std::vector<std::pair<Address, Address>> callers;
  tunnels.on_request = [&](const Address& guest, const Address& caller) {
    EXPECT_TRUE(host.askers.empty());
    callers.emplace_back(guest, site_of(caller));
  };
  join({100});
  EXPECT_THAT(callers, ElementsAre(std::pair{guest_address(100), site_of(Address::v4(100, 0))}));
}

TEST_F(OriginTunnelsTest, AStandbySendsItsGuestsAwayWhileAnEventRuns) {
  const auto sends_away = [&](bool stands_by, const std::optional<SignedBeacon>& beacon) {
    tunnels.stands_by = [=] { return stands_by; };
    host.edition = edition_of(beacon);
    join({1});
    return std::exchange(sent_away, 0) > 0;
  };
  EXPECT_TRUE(sends_away(true, SignedBeacon{{.first_segment = 10}}));
  EXPECT_FALSE(sends_away(false, SignedBeacon{{.first_segment = 10}}));
  EXPECT_FALSE(sends_away(true, SignedBeacon{{.first_segment = 10, .end = 20}}));
  EXPECT_FALSE(sends_away(true, std::nullopt));
}

TEST_F(OriginTunnelsTest, AThirdOfTheUplinkIsAllThatGuestsGetEvenIfTheyComeAtOnce) {
  join({1, 2, 3, 4});
  EXPECT_THAT(who_gets_through(), ElementsAre(1, 2));
  join({3});
  EXPECT_EQ(told, Refusal::kBusy);

  deliver({1}, {});
  now += tuning::kLease;
  join({3});
  EXPECT_THAT(who_gets_through(), ElementsAre(2, 3));
}

TEST_F(OriginTunnelsTest, ASiteThatHoldsEveryPlaceAndKeepsAskingGivesOneUpToAnother) {
  join({1, 2});
  for (int n = 0; n < 50; ++n) join({3, 3, 3, 3, 4, 4, 4, 4});
  join({3, 4, 100});
  EXPECT_THAT(who_gets_through(), ElementsAre(2, 100));

  now += 2 * tuning::kLease;
  join({1, 3, 101});
  EXPECT_THAT(who_gets_through(), ElementsAre(2, 100));
}

TEST_F(OriginTunnelsTest, APlaceStaysTakenForAsLongAsTheOriginServesItsLastHolder) {
  join({1, 2});
  deliver({1}, {});
  join({3});
  EXPECT_THAT(who_gets_through(), ElementsAre(2));
}

TEST_F(OriginTunnelsTest, TheTrackerKeepsNobodyWhoFoundNoPlaceOrHasHungUp) {
  join({1, 2, 3, 4});
  deliver({1}, {});
  EXPECT_THAT(host.left, ElementsAre(3, 4, 1));
}

TEST_F(OriginTunnelsTest, EvenTheLastGuestGoesBeforeTheMeshWouldLackALane) {
  join({1});
  tunnels.set_stream_rate(Rate::kbps(5000));  // The origin now has eleven places, in six lanes.
  EXPECT_THAT(who_gets_through(), ElementsAre());
}

TEST_F(OriginTunnelsTest, AGuestWhoseTicketIsRefusedNeitherTakesNorKeepsAPlace) {
  join({1});
  host.refusal = Refusal::kTicket;
  join({1, 2, 3});
  EXPECT_THAT(who_gets_through(), ElementsAre());
}

TEST_F(OriginTunnelsTest, TheNewestGoesWhenTheStreamOutgrowsHalfTheUplinkButNotAtASwing) {
  join({2, 1});
  tunnels.set_stream_rate(Rate::kbps(3000));
  EXPECT_THAT(who_gets_through(), ElementsAre(1, 2));
  tunnels.set_stream_rate(Rate::kbps(3500));
  EXPECT_THAT(who_gets_through(), ElementsAre(2));
}

}  // namespace
}  // namespace mixcast
