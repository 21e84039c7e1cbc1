#include <gtest/gtest.h>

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

}  // namespace
}  // namespace mixcast::tracker_test
