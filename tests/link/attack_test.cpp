#include <gtest/gtest.h>

#include "protocol/link/site.h"
#include "tests/link/harness.h"

namespace mixcast::link_test {
namespace {

using namespace linking;

struct Attacks : testing::Test {
  Attacks() { net.connect(ann, bob); }

  Packet first_hello() const { return *std::ranges::find_if(net.sent, &Packet::is<Hello>); }

  Net net;
  Host& ann = net.add(at("192.0.2.1:7000"));
  Host& bob = net.add(at("192.0.2.2:7000"));
  const Address victim = at("203.0.113.1:53");
};

TEST_F(Attacks, TheWireDoesNotShowTheMessage) {
  const Packet packet = net.seal(ann, "a secret message");
  EXPECT_TRUE(std::ranges::search(packet.bytes, bytes_of("secret")).empty());
}

TEST_F(Attacks, EveryFlippedBitAndEveryTruncationIsDroppedAndCounted) {
  const Packet genuine = net.seal(ann, "hello");
  for (std::size_t bit = 0; bit < 8 * genuine.bytes.size(); ++bit) {
    Packet forged = genuine;
    forged.bytes[bit / 8] ^= 1 << bit % 8;
    net.deliver(forged);
  }
  for (Packet cut = genuine; !cut.bytes.empty();) {
    cut.bytes.pop_back();
    net.deliver(cut);
  }
  EXPECT_TRUE(bob.heard.empty());
  EXPECT_EQ(bob.links.dropped(), 9 * genuine.bytes.size());

  net.deliver(genuine);
  EXPECT_EQ(bob.heard.size(), 1u);
}

TEST_F(Attacks, AReplayIsDroppedButReorderingIsNot) {
  const Packet first = net.seal(ann, "first");
  const Packet second = net.seal(ann, "second");
  for (const Packet& packet : {second, first, second, first}) net.deliver(packet);

  EXPECT_EQ(bob.heard, (std::vector<std::string>{"second", "first"}));
  EXPECT_EQ(bob.links.dropped(), 2u);
}

TEST_F(Attacks, AMessageReflectedToItsSenderIsDropped) {
  Packet packet = net.seal(ann, "echo");
  std::swap(packet.from, packet.to);
  net.deliver(packet);
  EXPECT_TRUE(ann.heard.empty());
}

TEST_F(Attacks, AClosedLinkHearsNothing) {
  bob.links.close(bob.last_link());
  net.deliver(net.seal(ann, "late"));
  EXPECT_TRUE(bob.heard.empty());
}

TEST_F(Attacks, AReplayedHandshakeLeavesTheLinkAlone) {
  for (const Packet& packet : std::vector{net.sent}) net.deliver(packet);
  EXPECT_TRUE(net.can_talk(ann, bob));
  net.run_for(5s);
  EXPECT_TRUE(net.can_talk(ann, bob));
  EXPECT_EQ(ann.opened.size() + bob.opened.size(), 2u);
}

TEST_F(Attacks, AHelloInAnotherHostsNameLeavesItsLinkAlone) {
  const Greeting stolen = std::get<Hello>(*parse_handshake(first_hello().bytes)).greeting;
  Host& eve = net.add(at("198.51.100.1:7000"));
  net.filter = [&](Packet& packet) {
    if (packet.is<Hello>()) std::copy_n(&stolen[32], 32, packet.bytes.end() - sizeof(Greeting) + 32);
    return true;
  };
  net.connect(eve, bob);

  EXPECT_TRUE(net.sent_to(eve.address).back().is<Welcome>());
  EXPECT_EQ(bob.opened.size(), 1u);
  EXPECT_TRUE(net.can_talk(ann, bob));
}

TEST_F(Attacks, AKeyOfLowOrderGetsNoAnswer) {
  Packet hello = first_hello();
  std::fill_n(hello.bytes.end() - sizeof(Greeting), sizeof(Key), 0);
  net.sent.clear();
  net.deliver(hello);
  EXPECT_TRUE(net.sent.empty());
  EXPECT_EQ(bob.links.dropped(), 1u);
}

TEST_F(Attacks, AForgedSourceGetsNoMoreThanItSentAndLeavesNoState) {
  const Packet knock = packet_of(victim, bob.address, Knock{.callee = bob.links.self()});
  Packet hello = first_hello();
  hello.from = victim;
  net.deliver(knock);
  net.deliver(hello);
  EXPECT_EQ(bob.links.next_wakeup(), kNever);
  net.run_for(5s);

  ASSERT_EQ(net.sent_to(victim).size(), 1u);
  EXPECT_LE(net.sent_to(victim)[0].bytes.size(), knock.bytes.size());
}

TEST_F(Attacks, ACookieExpires) {
  const Packet hello = first_hello();
  net.run_for(8s);
  net.sent.clear();
  net.deliver(hello);
  EXPECT_TRUE(net.sent.empty());
}

TEST_F(Attacks, AFloodOfKnocksTakesLittleUplink) {
  for (int ms = 0; ms < 1000; ++ms) {
    for (int i = 0; i < 20; ++i)
      net.deliver(packet_of(victim, bob.address, Knock{.callee = bob.links.self()}));
    net.run_for(1ms);
  }
  EXPECT_LE(net.sent_to(victim).size(), 600u);
  EXPECT_TRUE(net.can_talk(ann, bob));
}

// Ann names the victim in messages of the least size, and forges punches from its other ports.
TEST_F(Attacks, FalseLeadsAndIntroductionsDrawAtMostThreeTimesTheirSize) {
  const auto size_of = [](const Packet& packet) { return packet.to.header_bytes() + packet.bytes.size(); };
  std::size_t spent = size_of(first_hello()), drawn = 0;
  const auto attack = [&](const Packet& packet) {
    spent += size_of(packet);
    net.deliver(packet);
  };
  for (std::uint16_t port = 100; port < 160; ++port) {
    const Contact named{{victim.ip, port}, PeerId{port}};
    attack(net.seal(ann, std::string(15, 'x')));
    if (port % 4 == 0 && bob.links.pay_for_punch(bob.last_link(), named.address))
      bob.links.punch(net.now, named);
    if (!bob.links.pay_for_dial(bob.last_link(), named.address)) continue;
    bob.links.dial(net.now, named);
    for (const std::uint16_t other : {1, 2})
      attack(packet_of({victim.ip, other}, bob.address, Punch{named.id}));
    net.run_for(1500ms);
  }
  for (const Packet& packet : net.sent) drawn += packet.to.ip == victim.ip ? size_of(packet) : 0;
  EXPECT_GT(drawn, 2 * spent);
  EXPECT_LE(drawn, 3 * spent);
}

TEST_F(Attacks, ABrowsersNeighborPaysForItsChecksToo) {
  Host& fan = net.add(at("192.0.2.3:7000"), {.max_links = 8, .in_browser = true});
  net.connect(ann, fan);
  net.deliver(net.seal(ann, std::string(1000, 'x')));
  EXPECT_FALSE(fan.links.pay_for_dial(fan.last_link(), victim));
  net.deliver(net.seal(ann, std::string(500, 'x')));
  EXPECT_TRUE(fan.links.pay_for_dial(fan.last_link(), victim));
  EXPECT_FALSE(fan.links.pay_for_punch(fan.last_link(), victim));
}

TEST_F(Attacks, AFloodOfKnocksFromSixteenSitesKeepsNobodyElseOut) {
  for (std::uint32_t caller = 100; caller < 110; ++caller) {
    Host& cat = net.add(Address::v4(caller, 1));
    for (int ms = 0; ms < 199; ++ms) {
      for (std::uint32_t site = 1; site <= 16; ++site)
        net.deliver(packet_of(Address::v4(site, 1), bob.address, Knock{.callee = bob.links.self()}));
      if (ms == 50) net.dial(cat, bob);
      net.run_for(1ms);
    }
    EXPECT_EQ(cat.opened.size(), 1) << "its first knock went unanswered";
  }
}

TEST_F(Attacks, AFloodOfHellosFromOneAddressKeepsNobodyElseOut) {
  Packet hello = first_hello();
  net.sent.clear();
  for (int i = 0; i < 1000; ++i) {
    Writer{ByteSpan{hello.bytes}.last(11)}.u64(i);  // Another static key each time.
    net.deliver(hello);
  }
  EXPECT_LE(net.sent.size(), std::size_t{kMaxPerSite});

  Host& cat = net.add(at("192.0.2.3:7000"));
  net.connect(cat, bob);
  EXPECT_TRUE(net.can_talk(cat, bob));
}

TEST_F(Attacks, APeerCannotAimOurStreamAtAStranger) {
  for (int i = 0; i < 100; ++i) {
    Packet packet = net.seal(ann, "");
    packet.from = victim;
    net.deliver(packet);
    net.run_for(10ms);
  }
  EXPECT_EQ(bob.links.peer(bob.last_link()).address, ann.address);
  EXPECT_LE(net.sent_to(victim).size(), 5u);
}

TEST_F(Attacks, NorByEchoingACookieThatWentToAnotherAddress) {
  ann.address = at("192.0.2.1:7001");
  net.filter = [&](Packet& packet) {
    if (packet.from == ann.address && parse_header(packet.bytes)->content == Content::kProbe)
      packet.from = victim;
    return true;
  };
  net.send(net.seal(ann, "moved"));
  net.run_for(1s);
  EXPECT_NE(bob.links.peer(bob.last_link()).address, victim);
  EXPECT_EQ(bob.links.dropped(), 1u);
}

}  // namespace
}  // namespace mixcast::link_test
