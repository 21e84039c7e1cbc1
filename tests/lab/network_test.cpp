#include "lab/network/network.h"

#include <gtest/gtest.h>

namespace mixcast::lab {
namespace {

// Hosts 1 to 3 of a network without jitter or loss. Host 0 is the origin.
class Wire {
 public:
  explicit Wire(NatKind first = NatKind::kNone, NatKind second = NatKind::kNone)
      : network({.network{.jitter = 0ms}},
                {home(NatKind::kNone), home(first), home(second), home(NatKind::kNone)}) {}

  // How the receiver sees the sender, if the packet gets through.
  std::optional<Endpoint> send(Duration now, HostId from, Endpoint to) {
    const auto flight = network.send(now, from, to, 1000).flight;
    return flight && network.receive(*flight) ? std::optional{flight->from} : std::nullopt;
  }

  Network network;

 private:
  static Host home(NatKind nat) { return {.upload = Rate::kbps(8000), .queue = 10ms, .nat = nat}; }
};

int fill(DropTailQueue& queue, Duration now) {
  int taken = 0;
  while (queue.push(now, 1000)) ++taken;
  return taken;
}

TEST(DropTailQueue, SerializesAndDropsTheTail) {
  DropTailQueue queue(Rate::kbps(8000), 10ms);
  EXPECT_EQ(queue.push(0ms, 1000)->leaves, 1ms);
  EXPECT_EQ(queue.push(0ms, 500)->waited, 1ms);
  EXPECT_EQ(fill(queue, 0ms), 8);
  EXPECT_EQ(fill(queue, 3ms), 3);
  EXPECT_EQ(queue.push(1s, 1000)->waited, 0ms);
}

TEST(DropTailQueue, KeepsItsSizeInBytesWhenTheRateChanges) {
  DropTailQueue queue(Rate::kbps(8000), 10ms);
  queue.set_rate(Rate::kbps(2000));
  EXPECT_EQ(fill(queue, 0ms), 10);
  queue.set_rate(Rate::kbps(8000));
  EXPECT_EQ(queue.push(8ms, 1000)->leaves, 41ms);
  EXPECT_EQ(fill(queue, 8ms), 1);
}

TEST(DropTailQueue, CountsPacketsShorterThanAMicrosecond) {
  DropTailQueue queue(Rate::kbps(1'000'000), 1ms);
  int taken = 0;
  while (taken < 10'000 && queue.push(0ms, 50)) ++taken;
  EXPECT_NEAR(taken, 2500, 1);
}

TEST(Loss, HasTheGivenShareAndBurstLength) {
  for (const double burst : {1.0, 3.0}) {
    Loss loss(0.02, burst);
    Random random(1);
    double lost = 0;
    double runs = 0;
    bool losing = false;
    for (int i = 0; i < 1'000'000; ++i) {
      const bool was_losing = std::exchange(losing, loss.drops(random));
      lost += losing;
      runs += losing && !was_losing;
    }
    EXPECT_NEAR(lost / 1e6, 0.02, 0.001);
    EXPECT_NEAR(lost / runs, burst, 0.1);
  }
}

TEST(Jitter, StaysWithinItsLimitAndKeepsOrder) {
  Jitter jitter(2ms);
  Random random(1);
  Duration last{};
  Duration most{};
  for (Duration leaves{}; leaves < 1s; leaves += 300us) {
    const Duration out = jitter.delay(leaves, 5, random);
    ASSERT_GE(out, std::max(leaves, std::exchange(last, out)));
    most = std::max(most, out - leaves);
  }
  EXPECT_GT(most, 1900us);
  EXPECT_LE(most, 2ms);
}

TEST(Nat, TwoPortRestrictedHostsMeetByPunching) {
  Wire wire(NatKind::kPortRestricted, NatKind::kPortRestricted);
  EXPECT_FALSE(wire.send(0s, 1, {2}));
  EXPECT_TRUE(wire.send(1s, 2, {1}));
  EXPECT_TRUE(wire.send(2s, 1, {2}));
  EXPECT_FALSE(wire.send(3s, 3, {1}));
}

TEST(Nat, ASymmetricOneReachesOnlyHostsWithoutNat) {
  Wire wire(NatKind::kSymmetric, NatKind::kPortRestricted);
  const Endpoint seen = wire.send(0s, 1, {3}).value();
  EXPECT_TRUE(wire.send(1s, 3, seen));
  EXPECT_NE(wire.send(1s, 1, {0}).value().port, seen.port);
  EXPECT_FALSE(wire.send(2s, 2, seen));
  EXPECT_FALSE(wire.send(3s, 1, {2}));
  EXPECT_FALSE(wire.send(4s, 2, seen));
}

TEST(Nat, AMappingLivesOnTrafficEitherWayAndExpiresWithout) {
  Wire wire(NatKind::kSymmetric);
  const Endpoint seen = wire.send(0s, 1, {3}).value();
  EXPECT_TRUE(wire.send(29s, 3, seen));
  EXPECT_TRUE(wire.send(58s, 3, seen));
  EXPECT_FALSE(wire.send(89s, 3, seen));
  EXPECT_NE(wire.send(90s, 1, {3}), seen);
}

// Host 1 is unsteady, and hosts 0 and 2 are not.
Network with_unsteady(Host host) {
  const Host steady{.upload = Rate::kbps(80'000), .download = Rate::kbps(80'000), .queue = 100ms};
  host.upload = steady.upload;
  host.download = steady.download;
  host.queue = steady.queue;
  return {{.duration = 1000s, .network{.jitter = 0ms}}, {steady, host, steady}};
}

// Of a packet of 1,000 bytes, beyond the 10.2 ms that it takes between steady hosts.
std::optional<Duration> extra_delay(Network& network, Duration now, HostId from, HostId to) {
  const auto flight = network.send(now, from, {to}, 1000).flight;
  const auto delivered = flight ? network.receive(*flight) : std::nullopt;
  return delivered ? std::optional{*delivered - now - 10'200us} : std::nullopt;
}

TEST(Network, ALinksJitterIsExponentialBothWays) {
  for (const auto& [from, to] : {std::pair{1, 2}, std::pair{2, 1}}) {
    Network network = with_unsteady({.jitter = 20ms});
    Duration sum{};
    int over_thrice = 0;
    for (int second = 0; second < 10'000; ++second) {
      const Duration extra = extra_delay(network, second * 1s, from, to).value();
      sum += extra;
      over_thrice += extra > 60ms;
    }
    EXPECT_NEAR(to_ms(sum) / 10'000, 20, 1);
    EXPECT_NEAR(over_thrice, 498, 70);
  }
}

TEST(Network, ALinksJitterKeepsEachPathsOrderButNotThatBetweenPaths) {
  Network network = with_unsteady({.jitter = 20ms});
  std::array<Duration, 3> latest{};
  int passed = 0;
  for (int i = 0; i < 1000; ++i) {
    const HostId to = i % 2 * 2;
    const Duration arrives = network.send(i * 1ms, 1, {to}, 1000).flight->arrives;
    ASSERT_GE(arrives, std::exchange(latest[to], arrives));
    passed += arrives < latest[2 - to];
  }
  EXPECT_GT(passed, 100);
}

TEST(Network, HoldsAShareOfThePacketsToAHostForTenMilliseconds) {
  Network network = with_unsteady({.reorder = 0.1});
  int held = 0;
  for (int second = 0; second < 5000; ++second) {
    held += extra_delay(network, second * 1s, 2, 1) == 10ms;
    ASSERT_EQ(extra_delay(network, second * 1s, 1, 0), 0ms);
  }
  EXPECT_NEAR(held, 500, 70);
}

TEST(Network, AHiccupHoldsBothWaysAndLosesOnlyWhatOverflows) {
  Network network = with_unsteady({.hiccups_per_min = 6, .hiccup{500ms, 500ms}});
  int held = 0;
  int held_both_ways = 0;
  for (Duration now{}; now < 1000s; now += 50ms) {
    const bool up = extra_delay(network, now, 1, 0).value() > 20ms;
    const bool down = extra_delay(network, now, 2, 1).value() > 1ms;
    held += up;
    held_both_ways += up && down;
  }
  EXPECT_NEAR(held, 950, 250);
  EXPECT_GT(held_both_ways, held * 0.95);
}

TEST(Hiccups, ABufferFillsMeanwhileAndDrainsAfterwards) {
  const Hiccups hiccups({.hiccups_per_min = 1, .hiccup{1s, 1s}}, 1000s, Random{1});
  DropTailQueue queue(Rate::kbps(8000), 10ms);
  Duration now{};
  while (hiccups.push(queue, now, 1000)->waited == 0ms) now += 10ms;
  std::vector<Duration> leaves;
  while (const auto passage = hiccups.push(queue, now += 10ms, 1000)) leaves.push_back(passage->leaves);
  ASSERT_GE(leaves.size(), 8);
  EXPECT_LE(leaves.size(), 9);
  EXPECT_GT(leaves[0], now + 800ms);
  EXPECT_EQ(leaves[7] - leaves[0], 7ms);
}

TEST(AddressPlan, HostsBehindOneAddressAreToldApartByPortAndCannotReachEachOther) {
  for (const NatKind nat : {NatKind::kNone, NatKind::kPortRestricted, NatKind::kSymmetric}) {
    std::vector<Host> hosts(4, {.upload = Rate::kbps(8000), .queue = 10ms, .nat = nat});
    hosts[0].nat = NatKind::kNone;
    hosts[2].shares_address_of = hosts[3].shares_address_of = 1;
    Network network({}, hosts);
    const AddressPlan& plan = network.addresses();
    for (const HostId host : {1, 2, 3}) {
      const Endpoint seen = plan.outside(network.send(host * 1s, host, {0}, 100).flight->from);
      EXPECT_EQ(seen.host, 1);
      EXPECT_EQ(plan.inside(seen).host, host);
      EXPECT_TRUE(network.receive(network.send(host * 1s, 0, plan.inside(seen), 100).flight.value()));
      EXPECT_FALSE(network.send(host * 1s, host % 3 + 1, plan.inside(seen), 100).flight);
    }
    EXPECT_EQ(plan.inside({2}).host, -1);
  }
}

TEST(Network, ACutDropsBothWaysUntilItEnds) {
  Wire wire;
  wire.network.apply({.kind = Step::kCut, .host = 1});
  EXPECT_FALSE(wire.send(0s, 1, {2}));
  EXPECT_FALSE(wire.send(0s, 2, {1}));
  wire.network.apply({.kind = Step::kReconnect, .host = 1});
  EXPECT_TRUE(wire.send(1s, 1, {2}));
}

TEST(Network, APartitionReachesOnlyItself) {
  Wire wire;
  for (const HostId host : {1, 2}) wire.network.apply({.kind = Step::kPartition, .host = host, .side = 1});
  EXPECT_TRUE(wire.send(0s, 1, {2}));
  EXPECT_FALSE(wire.send(0s, 1, {3}));
  EXPECT_FALSE(wire.send(0s, 0, {2}));
}

TEST(Network, AThrottleSlowsTheUplinkUntilItEnds) {
  Wire wire;
  wire.network.apply({.kind = Step::kThrottle, .host = 1, .factor = 0.25});
  EXPECT_EQ(wire.network.send(0s, 1, {2}, 1000).flight->arrives, 14ms);
  wire.network.apply({.kind = Step::kUnthrottle, .host = 1});
  EXPECT_EQ(wire.network.send(1s, 1, {2}, 1000).flight->arrives, 1011ms);
}

TEST(Network, RemembersFiveSecondsOfTraffic) {
  Wire wire;
  for (const Duration at : {0s, 4s, 7s}) wire.send(at, kOriginHost, {1});
  wire.send(7s, 2, {1});
  EXPECT_EQ(wire.network.recently_sent(8s, kOriginHost), 2000);
  EXPECT_EQ(wire.network.recently_from_origin(8s, 1), 2000);
  EXPECT_EQ(wire.network.recently_from_origin(20s, 1), 0);
}

}  // namespace
}  // namespace mixcast::lab
