#include <gtest/gtest.h>

#include "edge/tracker/roster.h"
#include "tests/tracker/harness.h"

namespace mixcast::tracker_test {
namespace {

// Browsers, each of which keeps to one tracker, or native viewers.
class NetCap : public testing::TestWithParam<bool> {};
INSTANTIATE_TEST_SUITE_P(Browsers, NetCap, testing::Bool());

TEST_P(NetCap, ThoseWhoFitKeepTheirPlacesAndOneThatLeavesMakesRoomForOne) {
  World world;
  world.run_for(500ms);
  Host& origin = world.add_origin({.net_cap = Rate::kbps(8000)});
  world.run_for(1s);
  const auto audience =
      world.add_audience(10, {.browser = GetParam()}, {.receiving = true, .net_rate = Rate::kbps(2500)});
  const auto on_net = [&] {
    std::vector<Host*> hosts;
    std::ranges::copy_if(audience, std::back_inserter(hosts),
                         [](const Host* host) { return host->viewer && !host->viewer->net_closed(); });
    return hosts;
  };
  world.run_for(5s);
  const auto first = on_net();
  ASSERT_EQ(first.size(), 3);
  EXPECT_EQ(origin.origin->audience(world.clock_of(origin))->net_rate, Rate::kbps(7500));
  world.run_for(20s);
  EXPECT_EQ(on_net(), first);

  world.kill(*first[0]);
  world.run_for(20s);
  EXPECT_EQ(on_net().size(), 3);
}

TEST(NetCapAtARoster, OneSiteCannotCloseTheNetToOthers) {
  tracking::Roster roster{Random{1}, 2000};
  roster.set_net_cap(Rate::kbps(500'000));
  const auto claim = [&](std::uint32_t ip, int port, int kbps) {
    const tracking::Request request{.presence = {.net_rate = Rate::kbps(kbps)}};
    return roster.hear(Instant{}, Address::v4(ip, port), request, 2s).presence.net_rate > Rate{};
  };
  const auto lie = [&] {
    for (int port = 1; port <= 1000; ++port) claim(1, port, 2500);
  };
  const auto fans_admitted = [&] {
    int admitted = 0;
    for (std::uint32_t ip = 2; ip < 202; ++ip) admitted += claim(ip, 1, 2500);
    return admitted;
  };
  lie();
  EXPECT_GE(fans_admitted(), 95);
  lie();  // Now that others want the room, it gives way.
  EXPECT_GE(fans_admitted(), 190);
}

}  // namespace
}  // namespace mixcast::tracker_test
