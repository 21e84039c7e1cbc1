#include <gtest/gtest.h>

#include "lab/stand_in_crypto.h"
#include "tests/link/harness.h"

namespace mixcast::link_test {
namespace {

using namespace linking;

struct Handshakes : testing::Test {
  Net net;
  Host& ann = net.add(at("192.0.2.1:7000"));
  Host& bob = net.add(at("192.0.2.2:7000"));
};

TEST_F(Handshakes, OpenInTwoRoundTripsAndThenGoQuiet) {
  net.dial(ann, bob);
  net.run_for(4 * Net::kOneWay);
  ASSERT_EQ(ann.opened.size(), 1u);
  net.run_for(2 * Net::kOneWay);
  ASSERT_EQ(bob.opened.size(), 1u);

  EXPECT_EQ(ann.opened[0].peer, bob.contact());
  EXPECT_EQ(bob.opened[0].peer, ann.contact());
  EXPECT_EQ(ann.opened[0].round_trip, 2 * Net::kOneWay);
  EXPECT_EQ(bob.opened[0].round_trip, 2 * Net::kOneWay);
  EXPECT_EQ(ann.links.next_counter(ann.last_link()), 0u);
  EXPECT_EQ(ann.links.next_wakeup(), kNever);
  EXPECT_EQ(bob.links.next_wakeup(), kNever);
  EXPECT_TRUE(net.can_talk(ann, bob));
  EXPECT_EQ(ann.links.dropped() + bob.links.dropped(), 0u);
}

TEST_F(Handshakes, WorkOverIpv6) {
  ann.address = at("[2001:db8:1::1]:7000");
  bob.address = at("[2001:db8:2::1]:7000");
  net.connect(ann, bob);
  EXPECT_TRUE(net.can_talk(ann, bob));
}

TEST_F(Handshakes, TheFirstMessageOpensTheLinkIfTheProbeIsLost) {
  net.filter = [](Packet& packet) { return !parse_header(packet.bytes); };
  net.connect(ann, bob);
  ASSERT_TRUE(bob.opened.empty());

  net.deliver(net.seal(ann, "first"));
  EXPECT_EQ(bob.opened.size(), 1u);
  EXPECT_EQ(bob.heard, std::vector<std::string>{"first"});
}

TEST_F(Handshakes, AMessageCanFollowTheWelcomeBeforeTheAnswererHasALink) {
  net.dial(ann, bob);
  net.run_for(3 * Net::kOneWay + 1ms);
  const auto welcomed = bob.links.poll_welcomed();
  ASSERT_TRUE(welcomed && !bob.links.poll_welcomed());
  Bytes bytes(kLinkHeaderBytes + 1 + kLinkTagBytes, '!');
  const auto sealed = bob.links.seal(*welcomed, bytes, 1);
  ASSERT_TRUE(sealed);
  net.send({bob.address, sealed->to, bytes});

  net.run_for(Net::kOneWay + 1ms);
  EXPECT_EQ(ann.heard, std::vector<std::string>{"!"});
  EXPECT_TRUE(bob.opened.empty());

  net.run_for(1s);
  EXPECT_TRUE(net.can_talk(ann, bob));
  EXPECT_FALSE(bob.links.seal(*welcomed, bytes, 1));
}

TEST_F(Handshakes, ADialToNobodyEndsAndFreesItsSlot) {
  Host& small = net.add(at("192.0.2.3:7000"), {.max_links = 1});
  small.links.dial(net.now, {at("192.0.2.99:7000"), PeerId{1}});
  net.run_for(1500ms);
  EXPECT_EQ(small.links.next_wakeup(), kNever);

  net.connect(small, bob);
  EXPECT_TRUE(net.can_talk(small, bob));
}

TEST_F(Handshakes, DialingAgainOrOneselfSendsNothing) {
  net.connect(ann, bob);
  net.sent.clear();
  net.connect(ann, bob);
  net.connect(bob, ann);
  net.connect(ann, ann);
  EXPECT_TRUE(net.sent.empty());
}

TEST_F(Handshakes, AnotherHostAtTheAddressCannotPassForTheCallee) {
  net.filter = [&](Packet& packet) {
    if (packet.is<Knock>())
      Writer{ByteSpan{packet.bytes}.last(8)}.u64(static_cast<std::uint64_t>(bob.links.self()));
    return true;
  };
  ann.links.dial(net.now, {bob.address, PeerId{42}});
  net.run_for(3s);

  EXPECT_TRUE(net.sent_to(ann.address).back().is<Welcome>());
  EXPECT_TRUE(ann.opened.empty());
  EXPECT_TRUE(bob.opened.empty());
}

TEST_F(Handshakes, AnotherChannelIsRefused) {
  Host& other = net.add(at("192.0.2.3:7000"), {.channel = {1}, .max_links = 32});
  net.dial(ann, other);
  net.run_for(3s);
  EXPECT_TRUE(ann.opened.empty());
  EXPECT_TRUE(other.opened.empty());
}

TEST_F(Handshakes, AnotherVersionIsDropped) {
  Packet knock = packet_of(ann.address, bob.address, Knock{.callee = bob.links.self()});
  ++knock.bytes[1];
  net.deliver(knock);
  EXPECT_TRUE(net.sent.empty());
  EXPECT_EQ(bob.links.dropped(), 1u);
}

TEST_F(Handshakes, APeerThatClosedAndDialsAgainReplacesItsLink) {
  Host& full = net.add(at("192.0.2.3:7000"), {.max_links = 1});
  net.connect(ann, full);
  const Packet old = net.seal(ann, "old");
  ann.links.close(ann.last_link());
  net.connect(ann, full);

  ASSERT_EQ(full.opened.size(), 2u);
  EXPECT_EQ(full.opened[0].link, full.opened[1].link);
  net.deliver(old);
  EXPECT_TRUE(full.heard.empty());
  EXPECT_TRUE(net.can_talk(ann, full));
}

TEST_F(Handshakes, TheCalleeMayCloseAndDialBackAtOnce) {
  for (int round = 0; round < 40; ++round) {
    Host& caller = round % 2 ? ann : bob;
    if (round > 0) caller.links.close(caller.last_link());
    net.connect(caller, round % 2 ? bob : ann);
    ASSERT_TRUE(net.can_talk(ann, bob)) << round;
  }
}

TEST_F(Handshakes, ACrossingDialSucceedsWhenOnlyOneSideHasTheRightAddress) {
  Host& lower = ann.links.self() < bob.links.self() ? ann : bob;
  Host& higher = &lower == &ann ? bob : ann;
  lower.links.dial(net.now, {at("192.0.2.99:7000"), higher.links.self()});
  net.connect(higher, lower);
  EXPECT_TRUE(net.can_talk(ann, bob));
}

TEST(Handshake, AKnockOutwaitsTheOpeningOfABrowsersChannel) {
  Net net;
  Host& caller = net.add(Address::v4(1, 1));
  Host& callee = net.add({Address::v4(2, 2).ip, 2, true});
  net.filter = [&, opens = net.now + 2s](Packet&) { return net.now >= opens; };
  net.dial(caller, callee);
  net.run_for(3s);
  EXPECT_EQ(callee.opened.size(), 1);
}

TEST(Handshake, ABrowsersKnockOutwaitsTheOpeningOfItsChannelToANativeHost) {
  Net net;
  Host& caller = net.add({Address::v4(1, 1).ip, 1, true}, {.max_links = 32, .in_browser = true});
  Host& callee = net.add(Address::v4(2, 2));
  net.filter = [&, opens = net.now + 2s](Packet&) { return net.now >= opens; };
  net.dial(caller, callee);
  net.run_for(3s);
  EXPECT_EQ(callee.opened.size(), 1);
}

TEST(Handshake, TwoBrowsersAgreeOnTheirCipherAndEachWithANativeHost) {
  Net net;
  Host& caller = net.add({Address::v4(1, 1).ip, 1, true}, {.max_links = 32, .in_browser = true});
  Host& callee = net.add({Address::v4(2, 2).ip, 2, true}, {.max_links = 32, .in_browser = true});
  Host& native = net.add(Address::v4(3, 3));
  net.connect(caller, callee);
  EXPECT_TRUE(net.can_talk(caller, callee));
  net.connect(callee, native);
  EXPECT_TRUE(net.can_talk(callee, native));
}

TEST(Handshake, OnlyAHelloFromADataChannelNeedsNoCookie) {
  for (const bool browser : {false, true}) {
    Net net;
    Host& caller = net.add({Address::v4(1, 1).ip, 1, browser});
    Host& callee = net.add(Address::v4(2, 2));
    net.dial(caller, callee);

    caller.links.skip_knock(net.now, callee.address);
    net.run_for(browser ? 3 * Net::kOneWay : 3s);

    EXPECT_EQ(caller.opened.size(), browser ? 1 : 0);
  }
}

TEST(Handshake, LeavesTheFirstBytesOfStunAndDtlsFree) {
  Net net;
  Host& caller = net.add(Address::v4(1, 1));
  Host& callee = net.add(Address::v4(2, 2));
  callee.links.punch(net.now, caller.contact());
  net.connect(caller, callee);
  ASSERT_TRUE(net.can_talk(caller, callee));
  for (const Packet& packet : net.sent) {
    const int first = packet.bytes[0];
    EXPECT_TRUE((first >= 0x08 && first < 0x10) || (first >= 0x40 && first < 0x80)) << first;
  }
}

TEST(Loss, AnyOneLostDatagramCostsOneResendAndOpensOneLink) {
  for (int lost = 0; lost < 6; ++lost) {
    Net net;
    Host& ann = net.add(at("192.0.2.1:7000"));
    Host& bob = net.add(at("192.0.2.2:7000"));
    net.filter = [&, count = 0](Packet&) mutable { return count++ != lost; };
    net.dial(ann, bob);
    net.run_for(200ms + 6 * Net::kOneWay);
    EXPECT_TRUE(net.can_talk(ann, bob)) << lost;

    net.run_for(5s);
    EXPECT_EQ(ann.opened.size() + bob.opened.size(), 2u) << lost;
  }
}

TEST(Crossing, DialsAtTheSameMomentOpenOneLink) {
  Net net;
  Host& ann = net.add(at("192.0.2.1:7000"));
  Host& bob = net.add(at("192.0.2.2:7000"));
  net.dial(ann, bob);
  net.dial(bob, ann);
  net.run_for(5s);

  ASSERT_EQ(ann.opened.size(), 1u);
  ASSERT_EQ(bob.opened.size(), 1u);
  EXPECT_TRUE(net.can_talk(ann, bob));
}

TEST(Crossing, DialsEndWithTheSameKeysDespiteLossAndReordering) {
  for (std::uint64_t seed = 0; seed < 5000; ++seed) {
    Random random{seed};
    Net net{lab::stand_in_crypto(), seed};
    Host& ann = net.add(at("192.0.2.1:7000"));
    Host& bob = net.add(at("192.0.2.2:7000"));
    net.filter = [&, losses = 0](Packet&) mutable { return !random.chance(0.2) || ++losses > 3; };
    net.delay = [&] { return random.between(Duration{1ms}, 250ms); };
    net.dial(ann, bob);
    net.run_for(random.between(Duration{}, 600ms));
    net.dial(bob, ann);
    net.run_for(8s);

    net.filter = [](Packet&) { return true; };
    net.delay = [] { return Net::kOneWay; };
    ASSERT_TRUE(net.can_talk(ann, bob)) << seed;
  }
}

}  // namespace
}  // namespace mixcast::link_test
