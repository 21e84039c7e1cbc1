#include <gtest/gtest.h>

#include <deque>

#include "lab/stand_in_crypto.h"
#include "mesh/neighbors/neighborhood.h"

namespace mixcast {
namespace {

// A viewer's table and its callers, on a network without delay.
struct FullTable : testing::TestWithParam<std::uint32_t> {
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
  Neighbor* link_to(const Host& host) { return viewer.neighbors.find(host.neighbors.self()); }
  // The attackers dial whenever they can, and say enough to be kept.
  void run_for(Duration span) {
    for (const Instant end = now + span; now < end; now += 50ms) {
      for (Host* attacker : attackers) attacker->neighbors.dial(now, viewer.contact());
      for (Host& host : hosts) {
        for (Neighbor* neighbor : host.neighbors.all()) neighbor->heard = now;
        host.neighbors.tick(now);
      }
      for (int flight = 0; flight < 6; ++flight) {
        for (Host& host : hosts) flush(host);
      }
    }
  }
  void flush(Host& from) {
    std::array<std::uint8_t, kMaxDatagram> buffer;
    while (const auto transmit = from.neighbors.poll_transmit(now, buffer)) {
      Neighborhood& to = hosts.at(transmit->to.port - 1).neighbors;
      wire::Packet packet;
      // The only messages here are goodbyes.
      if (Neighbor* gone =
              to.receive(now, {from.address, ByteSpan{buffer}.first(transmit->size), now}, packet))
        to.close(*gone);
    }
  }

  Instant now{1h};
  std::deque<Host> hosts;
  Host& viewer = add(100);
  std::vector<Host*> attackers;
};

TEST_P(FullTable, TheSiteThatHoldsMostGivesWayButNoSupplierDoes) {
  std::vector<Host*> suppliers;
  for (int n = 0; n < 3; ++n) viewer.neighbors.dial(now, suppliers.emplace_back(&add(99))->contact());
  run_for(50ms);
  for (const Host* supplier : suppliers) viewer.neighbors.seats().keep(link_to(*supplier)->id, now + 1h);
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

INSTANTIATE_TEST_SUITE_P(Sites, FullTable, testing::Values(1, 4, 16));

}  // namespace
}  // namespace mixcast
