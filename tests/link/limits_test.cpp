#include <fmt/core.h>
#include <gtest/gtest.h>

#include "lab/stand_in_crypto.h"
#include "protocol/link/site.h"
#include "tests/link/harness.h"

namespace mixcast::link_test {
namespace {

// How many of `callers` get a link, when the n-th calls from `pattern` with n filled in.
int admitted(int callers, fmt::format_string<int&> pattern, int max_links, Duration gap = 150ms) {
  Net net{lab::stand_in_crypto()};
  Host& callee = net.add(at("192.0.2.1:7000"), {.max_links = max_links});
  for (int n = 1; n <= callers; ++n) {
    net.dial(net.add(at(fmt::format(pattern, n))), callee);
    net.run_for(gap);
  }
  net.run_for(100ms);
  return static_cast<int>(callee.opened.size());
}

TEST(Limits, AFullTableRefuses) { EXPECT_EQ(admitted(20, "198.51.100.{}:7000", 12), 12); }

TEST(Limits, OneAddressGetsAHouseholdsShare) {
  EXPECT_EQ(admitted(20, "198.51.100.1:{}", 32), linking::kMaxPerSite);
}

TEST(Limits, AServerLinksACarriersThousandPhones) {
  Net net{lab::stand_in_crypto()};
  Host& server = net.add(at("192.0.2.1:7000"), {.max_links = 2128, .serves_carriers = true});
  for (int n = 1; n <= 1000; ++n) {
    net.dial(net.add(at(fmt::format("198.51.100.1:{}", n))), server);
    if (n % 50 == 0) net.run_for(500ms);
  }
  EXPECT_EQ(server.opened.size(), 1000);
}

TEST(Limits, SoDoesOneIpv6Network) {
  EXPECT_EQ(admitted(20, "[2001:db8::{}]:7000", 32), linking::kMaxPerSite);
  EXPECT_EQ(admitted(20, "[2001:db8:{}::1]:7000", 32), 20);
}

TEST(Limits, LoopbackHasNoShare) {
  EXPECT_EQ(admitted(30, "127.0.0.1:{}", 32, 0ms), 30);
  EXPECT_EQ(admitted(30, "[::1]:{}", 32, 0ms), 30);
}

TEST(Limits, KeyExchangesAreBoundedOverAllAddresses) {
  EXPECT_EQ(admitted(150, "198.51.100.{}:7000", 200, 0ms), 50);
}

TEST(Limits, AnUnfinishedHandshakeGivesItsSlotBack) {
  Net net;
  Host& callee = net.add(at("192.0.2.1:7000"), {.max_links = 1});
  Host& deaf = net.add(at("192.0.2.2:7000"));
  Host& next = net.add(at("192.0.2.3:7000"));
  net.filter = [&](Packet& packet) { return packet.to != deaf.address || !packet.is<linking::Welcome>(); };
  net.dial(deaf, callee);
  net.run_for(3s);

  net.connect(next, callee);
  EXPECT_TRUE(net.can_talk(next, callee));
}

TEST(Limits, UnfinishedHandshakesLeaveRoomForOurOwnDials) {
  Net net;
  Host& target = net.add(at("192.0.2.1:7000"));
  Host& other = net.add(at("192.0.2.2:7000"));
  net.filter = [&](Packet& packet) {
    return packet.from != target.address || !packet.is<linking::Welcome>();
  };
  for (int n = 1; n <= 40; ++n) net.dial(net.add(at(fmt::format("198.51.100.{}:7000", n))), target);
  net.run_for(500ms);

  net.connect(target, other);
  EXPECT_TRUE(net.can_talk(target, other));
}

TEST(Limits, AndForOtherCallers) {
  for (const int sites : {4, 32}) {
    Net net{lab::stand_in_crypto()};
    Host& target = net.add(at("192.0.2.1:7000"), {.max_links = 32});
    Host& honest = net.add(at("192.0.2.2:7000"));
    net.filter = [&](Packet& packet) {
      return packet.to == honest.address || !packet.is<linking::Welcome>();
    };
    for (int n = 0; n < 32; ++n)
      net.dial(net.add(at(fmt::format("198.51.100.{}:{}", n % sites, 1 + n))), target);
    net.run_for(100ms);

    net.dial(honest, target);
    net.run_for(sites == 4 ? 100ms : 700ms);  // Among equals, an answer must first be overdue.
    EXPECT_EQ(honest.opened.size(), 1) << sites;
  }
}

TEST(Limits, AClosedSlotIsUsedAgain) {
  Net net;
  Host& callee = net.add(at("192.0.2.1:7000"), {.max_links = 1});
  net.connect(net.add(at("192.0.2.2:7000")), callee);
  callee.links.close(callee.last_link());

  Host& next = net.add(at("192.0.2.3:7000"));
  net.connect(next, callee);
  EXPECT_TRUE(net.can_talk(next, callee));
}

}  // namespace
}  // namespace mixcast::link_test
