#include "edge/shard/registration.h"

#include <gtest/gtest.h>

#include "tests/tracker/harness.h"

namespace mixcast::tracker_test {
namespace {

using tracking::EdgeStanding;

TEST(Registration, ACredentialHasExpiredOnlyIfNoTrackerAcceptsIt) {
  World world;
  world.restart_tracker(1, 2h);
  Host& edge = world.add_host();
  Registration registration{
      real_crypto(),
      world.key().channel,
      *tracking::EdgeCredential::issue(real_crypto(), world.key(), "edge", kEpoch + 1h, {}),
      {world.tracker(0).contact.address, world.tracker(1).contact.address},
      {}};
  const auto standings_in = [&](Duration span) {
    std::set<EdgeStanding> seen;
    for (Bytes bytes(kMaxDatagram); span > 0s; span -= 250ms) {
      while (const auto sent = registration.poll_transmit(world.clock_of(edge), bytes))
        world.inject({edge.contact.address, sent->to, {bytes.data(), bytes.data() + sent->size}});
      world.run_for(250ms);
      for (Packet& packet : std::exchange(edge.inbox, {})) {
        Datagram datagram{.from = packet.from, .bytes = packet.bytes};
        datagram.arrived = world.clock_of(edge);
        registration.handle_datagram(datagram);
        seen.insert(registration.standing());
      }
    }
    return seen;
  };
  EXPECT_EQ(standings_in(5s), (std::set{EdgeStanding::kUnproven, EdgeStanding::kListed}));
  world.restart_tracker(0, 2h);
  EXPECT_TRUE(standings_in(5s).contains(EdgeStanding::kExpired));
}

}  // namespace
}  // namespace mixcast::tracker_test
