#include <gtest/gtest.h>

#include "tests/link/harness.h"

namespace mixcast::link_test {
namespace {

using namespace linking;

struct Paths : testing::Test {
  // From now on, only those that bob has sent to can reach him.
  void put_bob_behind_a_nat() {
    net.filter = [&](Packet& packet) {
      return packet.to != bob.address || !net.sent_to(packet.from).empty();
    };
  }

  Net net;
  Host& ann = net.add(at("192.0.2.1:7000"));
  Host& bob = net.add(at("192.0.2.2:7000"));
};

TEST_F(Paths, APunchLetsADialThroughWithoutWaitingForAResend) {
  put_bob_behind_a_nat();
  net.dial(ann, bob);
  net.run_for(250ms);
  ASSERT_TRUE(ann.opened.empty());

  bob.links.punch(net.now, ann.contact());
  net.run_for(6 * Net::kOneWay);
  EXPECT_TRUE(net.can_talk(ann, bob));
}

TEST_F(Paths, APunchShowsThePortOfASymmetricNat) {
  put_bob_behind_a_nat();
  ann.links.dial(net.now, {at("192.0.2.2:40000"), bob.links.self()});
  bob.links.punch(net.now, ann.contact());
  net.run_for(5s);

  ASSERT_EQ(ann.opened.size(), 1u);
  EXPECT_EQ(ann.opened[0].peer, bob.contact());
  EXPECT_TRUE(net.can_talk(ann, bob));
}

TEST_F(Paths, PunchesAreFewAndTiny) {
  bob.links.punch(net.now, ann.contact());
  net.run_for(5s);
  ASSERT_EQ(net.sent.size(), 3u);
  EXPECT_EQ(net.sent[0].bytes.size(), 10u);
}

TEST_F(Paths, AForgedPunchNeitherDivertsNorSpoilsADial) {
  const Address stranger = at("203.0.113.1:53");
  net.dial(ann, bob);
  net.deliver(packet_of(stranger, ann.address, Punch{bob.links.self()}));
  for (std::uint16_t port = 1; port < 100; ++port) {
    net.deliver(packet_of({bob.address.ip, port}, ann.address, Punch{bob.links.self()}));
  }
  net.run_for(5s);

  EXPECT_TRUE(net.sent_to(stranger).empty());
  EXPECT_LT(net.sent.size(), 10u);
  EXPECT_TRUE(net.can_talk(ann, bob));
}

TEST_F(Paths, ForgedPunchesCannotKeepADialGoing) {
  net.filter = [](Packet&) { return false; };
  net.dial(ann, bob);
  for (std::uint16_t port = 1; port < 10; ++port) {
    net.run_for(500ms);
    net.deliver(packet_of({bob.address.ip, port}, ann.address, Punch{bob.links.self()}));
  }
  EXPECT_EQ(ann.links.next_wakeup(), kNever);
}

TEST_F(Paths, ALinkFollowsAPeerThatMovesAfterOneRoundTrip) {
  net.connect(ann, bob);
  ann.address = at("198.51.100.7:1234");
  net.deliver(net.seal(ann, "moved"));
  EXPECT_EQ(bob.heard.size(), 1u);
  net.run_for(2 * Net::kOneWay);

  EXPECT_EQ(bob.links.peer(bob.last_link()), ann.contact());
  EXPECT_TRUE(net.can_talk(ann, bob));
}

TEST_F(Paths, AStragglerFromTheOldAddressDoesNotMoveItBack) {
  net.connect(ann, bob);
  const Packet straggler = net.seal(ann, "old");
  ann.address = at("198.51.100.7:1234");
  net.send(net.seal(ann, "new"));
  net.run_for(1s);

  net.sent.clear();
  net.deliver(straggler);
  EXPECT_EQ(bob.heard.size(), 2u);
  EXPECT_TRUE(net.sent.empty());
}

TEST_F(Paths, ALinkOutlivesLongRunsOfLossAndTheWrapOfItsCounter) {
  net.connect(ann, bob);
  for (int round = 0; round < 3; ++round) {
    for (int lost = 0; lost < 50'000; ++lost) net.seal(ann, "");
    ASSERT_TRUE(net.can_talk(ann, bob)) << round;
  }
}

}  // namespace
}  // namespace mixcast::link_test
