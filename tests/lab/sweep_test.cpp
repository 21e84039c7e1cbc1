#include <gtest/gtest.h>

#include <set>

#include "lab/sweep/random_scenario.h"
#include "lab/sweep/supply.h"

namespace mixcast::lab {
namespace {

// 100 viewers who upload two copies each, and an origin that uploads four.
double supply_with(std::string_view nat, std::string_view more) {
  const std::string toml = fmt::format(
      "duration_s = 60\naudience.viewers = 100\n"
      "audience.class = [{{upload_kbps = [5000, 5000], loss = 0, nat = '{}'}}]\n{}",
      nat, more);
  return least_supply(parse_scenario(toml).value());
}

TEST(Supply, CountsTheOriginAndEveryUplink) { EXPECT_NEAR(supply_with("port_restricted", ""), 2.04, 1e-6); }

TEST(Supply, IsThatOfTheWorstMoment) {
  EXPECT_NEAR(supply_with("none", "event = [{action = 'throttle', share = 0.5, factor = 0.5}]"), 1.54, 1e-6);
}

TEST(Supply, LeavesOutUploadThatNobodyCanReach) { EXPECT_NEAR(supply_with("symmetric", ""), 0.04, 1e-6); }

TEST(Supply, ExpectsTheTopUploadersToBeThoseWhomAllCanReach) {
  const auto scenario = parse_scenario(R"(duration_s = 60
    audience.viewers = 100
    audience.class = [{name = 'open', share = 0.5, upload_kbps = [10000, 10000], loss = 0},
                      {name = 'mobile', share = 0.5, upload_kbps = [20000, 20000], loss = 0, nat = 'symmetric'}]
    event = [{at_s = 30, action = 'crash', share = 0.45, pick = 'top_uploaders'}])");

  EXPECT_LT(least_supply(scenario.value()), 1);
}

TEST(RandomScenario, ReplaysSufficesAndCoversEveryActionAndNat) {
  std::set<Action> actions;
  std::set<NatKind> nats;
  for (int seed = 1; seed <= 100; ++seed) {
    const std::string toml = random_scenario(seed, 300);
    ASSERT_EQ(toml, random_scenario(seed, 300));
    const Scenario scenario = parse_scenario(toml).value();
    EXPECT_GE(least_supply(scenario), kSufficientSupply);
    for (const EventSpec& event : scenario.events) actions.insert(event.action);
    for (const ViewerClass& kind : scenario.audience.classes) nats.insert(kind.nat);
  }
  EXPECT_EQ(actions.size(), kActionNames.size());
  EXPECT_EQ(nats.size(), kNatNames.size());
}

}  // namespace
}  // namespace mixcast::lab
