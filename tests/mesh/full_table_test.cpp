#include <gtest/gtest.h>

#include <deque>

#include "lab/stand_in_crypto.h"
#include "protocol/link/site.h"
#include "protocol/mesh/neighbors/neighborhood.h"

namespace mixcast {
namespace {

// A viewer's table and its callers, on a network without delay.
struct FullTable : testing::Test {
  struct Host {
    Host(const Address& where, std::uint8_t seed)
        : address(where), neighbors(lab::stand_in_crypto(), {.max_links = 31}, kViewerSeats, Seed{seed}) {}
    [[nodiscard]] Contact contact() const { return {address, neighbors.self()}; }

    Address address;
    Neighborhood neighbors;
  };

  Host& add(std::uint32_t site) {
    const auto number = static_cast<std::uint8_t>(hosts.size() + 1);
    return hosts.emplace_back(Address::v4(site, number), number);
  }
  const Neighbor* link_to(const Host& host) { return viewer.neighbors.find(host.neighbors.self()); }
  // The attackers dial whenever they can. Everybody says enough to be kept, and suppliers hold their seats.
  void run_for(Duration span) {
    for (const Instant end = now + span; now < end; now += 50ms) {
      for (Host* attacker : attackers) attacker->neighbors.dial(now, viewer.contact());
      for (const Host* supplier : suppliers) {
        if (const Neighbor* link = link_to(*supplier))
          std::ignore = viewer.neighbors.take_seat(now, *link, SeatUse::kLane);
      }
      for (Host& host : hosts) host.neighbors.tick(now);
      for (int flight = 0; flight < 6; ++flight) {
        for (Host& host : hosts) flush(host);
      }
    }
  }
  void flush(Host& from) {
    std::array<std::uint8_t, kMaxDatagram> buffer;
    const auto deliver = [&](const Transmit& sent) {
      Neighborhood& to = hosts.at(sent.to.port - 1).neighbors;
      wire::Packet packet;
      const Neighbor* sender =
          to.receive(now, {from.address, ByteSpan{buffer}.first(sent.size), now}, packet);
      if (sender != nullptr && !packet.messages.empty()) to.close(*sender);  // Only a goodbye is not empty.
    };
    while (const auto sent = from.neighbors.poll_transmit(now, buffer)) deliver(*sent);
    for (const Neighbor* to : from.neighbors.all())
      deliver(from.neighbors.finish(now, *to, buffer, Neighborhood::begin(now, buffer)));
  }

  Instant now{1h};
  std::deque<Host> hosts;
  Host& viewer = add(100);
  std::vector<Host*> attackers;
  std::vector<Host*> suppliers;
};

struct Besieged : FullTable, testing::WithParamInterface<std::uint32_t> {};

TEST_P(Besieged, TheSiteThatHoldsMostGivesWayButNoSupplierDoes) {
  for (int n = 0; n < 3; ++n) viewer.neighbors.dial(now, suppliers.emplace_back(&add(99))->contact());
  run_for(50ms);
  for (std::uint32_t n = 0; n < 64; ++n) attackers.push_back(&add(1 + n % GetParam()));
  run_for(3s);

  for (std::uint32_t site = 200; site < 208; ++site) {
    Host& honest = add(site);
    site % 2 == 0 ? honest.neighbors.dial(now, viewer.contact())
                  : viewer.neighbors.dial(now, honest.contact());
    run_for(500ms);
    EXPECT_NE(link_to(honest), nullptr) << site;
  }
  for (const Host* supplier : suppliers) EXPECT_NE(link_to(*supplier), nullptr);
}

TEST_F(FullTable, ASitesIdleLinkGivesWayToItsNextCallerOnceItHasHadItsTurn) {
  const auto calls = [&](Host& caller) {
    caller.neighbors.dial(now, viewer.contact());
    run_for(50ms);
    return link_to(caller) != nullptr;
  };
  ASSERT_TRUE(calls(*suppliers.emplace_back(&add(1))));
  for (int n = 1; n < linking::kMaxPerSite; ++n) ASSERT_TRUE(calls(add(1)));
  EXPECT_FALSE(calls(add(1)));
  run_for(3s);

  EXPECT_TRUE(calls(add(1)));
  EXPECT_NE(link_to(*suppliers[0]), nullptr);
  EXPECT_EQ(viewer.neighbors.size(), linking::kMaxPerSite);
}

INSTANTIATE_TEST_SUITE_P(Sites, Besieged, testing::Values(1, 4, 16));

}  // namespace
}  // namespace mixcast
