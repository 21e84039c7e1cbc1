#include "protocol/mesh/demand/scout.h"

#include <gtest/gtest.h>

#include "tests/mesh/stranger.h"

namespace mixcast {
namespace {

TEST(Scout, IsIsolatedOnlyWhileTrackersNameHostsThatItHasNotReached) {
  const Instant now{1h};
  const Crypto& crypto = lab::stand_in_crypto();
  Random random{1};
  Neighborhood neighbors{crypto, {.max_links = 8}, kViewerSeats, {}};
  Store store;
  ViewerPolicy policy{false};
  Exchange exchange{crypto, neighbors, store, policy, {}, {}};
  const Lanes lanes{neighbors, store, exchange, policy, random};
  TrackerClient trackers{now, crypto, {}, {}, neighbors.self(), {}};
  Scout scout{neighbors, store, exchange, policy, lanes, trackers, random};
  const Contact reached = neighbors.contact(meet_stranger(now, neighbors));
  const Contact unreached{Address::v4(0x0a000201, 7000), PeerId{7}};

  for (int batch = 0; batch < 5; ++batch) scout.handle_candidates(now, {{reached, unreached}});
  EXPECT_TRUE(scout.isolated());
  scout.handle_candidates(now, {{reached}});
  EXPECT_FALSE(scout.isolated());
}

// It has nobody else, so it redials the neighbor that it lost without a break.
TEST(Scout, DialsALostNeighborAtTheNewAddressThatTheTrackersName) {
  Instant now{1h};
  const Crypto& crypto = lab::stand_in_crypto();
  Random random{1};
  Neighborhood neighbors{crypto, {.max_links = 8}, kViewerSeats, {}};
  Store store;
  ViewerPolicy policy{false};
  Exchange exchange{crypto, neighbors, store, policy, {}, {}};
  const Lanes lanes{neighbors, store, exchange, policy, random};
  TrackerClient trackers{now, crypto, {}, {}, neighbors.self(), {}};
  Scout scout{neighbors, store, exchange, policy, lanes, trackers, random};
  const Contact moved{Address::v4(0x0a000201, 7000), meet_stranger(now, neighbors).peer};
  int knocks = 0;
  const auto run_for = [&](Duration span) {
    std::array<std::uint8_t, kMaxDatagram> buffer;
    for (const Instant until = now + span; now < until; now += tuning::kTick) {
      neighbors.tick(now);
      scout.tick(now, {});
      while (const auto sent = neighbors.poll_transmit(now, buffer)) knocks += sent->to == moved.address;
    }
  };
  run_for(5s);
  ASSERT_EQ(neighbors.size(), 0);

  for (int batch = 0; batch < 4; ++batch) {
    scout.handle_candidates(now, {{moved}});
    run_for(500ms);
  }

  EXPECT_GT(knocks, 0);
}

}  // namespace
}  // namespace mixcast
