#include <gtest/gtest.h>

#include <set>

#include "lab/sweep/random_scenario.h"
#include "lab/sweep/supply.h"

namespace mixcast::lab {
namespace {

// With its headers, a copy of the default stream takes 2,688 kbit/s.
double copies(double kbps) { return kbps / 2688; }

// 100 viewers who upload 5,000 kbit/s each, of which control traffic takes 70, and an origin with 10,000.
double supply_with(std::string_view nat, std::string_view more) {
  const std::string toml = fmt::format(
      "duration_s = 60\naudience.viewers = 100\n"
      "audience.class = [{{upload_kbps = [5000, 5000], loss = 0, nat = '{}'}}]\n{}",
      nat, more);
  return least_supply(parse_scenario(toml).value());
}

TEST(Supply, CountsTheOriginAndEveryUplink) {
  EXPECT_NEAR(supply_with("port_restricted", ""), copies(4930 + 100), 1e-4);
}

TEST(Supply, IsThatOfTheWorstMoment) {
  EXPECT_NEAR(supply_with("none", "event = [{action = 'throttle', share = 0.5, factor = 0.5}]"),
              copies((4930 + 2430) / 2 + 100), 1e-4);
}

TEST(Supply, LeavesOutUploadThatNobodyCanReach) {
  EXPECT_NEAR(supply_with("symmetric", ""), copies(100), 1e-4);
}

TEST(Supply, KnowsThatViewersBehindOneAddressCannotFeedEachOther) {
  const auto scenario = parse_scenario(
      "duration_s = 60\naudience.viewers = 100\naudience.class = [{nat = 'port_restricted', per_address = "
      "100}]");
  EXPECT_NEAR(least_supply(scenario.value()), copies(100), 1e-4);
}

TEST(Supply, CountsTheNarrowestDownlinkLessItsHiccups) {
  const auto scenario = parse_scenario(R"(duration_s = 60
    audience.viewers = 100
    audience.class = [{share = 0.8}, {name = 'narrow', share = 0.2, download_kbps = [4000, 4000], hiccups_per_min = 6, hiccup_ms = 1000}])");
  EXPECT_NEAR(least_downlink(scenario.value()), copies(3600 - 70), 1e-4);
}

TEST(Supply, ExpectsTheTopUploadersToBeThoseWhomAllCanReach) {
  const auto scenario = parse_scenario(R"(duration_s = 60
    audience.viewers = 100
    audience.class = [{name = 'open', share = 0.5, upload_kbps = [10000, 10000], loss = 0},
                      {name = 'mobile', share = 0.5, upload_kbps = [20000, 20000], loss = 0, nat = 'symmetric'}]
    event = [{at_s = 30, action = 'crash', share = 0.45, pick = 'top_uploaders'}])");

  EXPECT_LT(least_supply(scenario.value()), 1);
}

TEST(Supply, CountsNothingForPhones) {
  const auto scenario =
      parse_scenario("duration_s = 60\naudience.viewers = 100\naudience.class = [{client = 'phone'}]");
  EXPECT_NEAR(least_supply(scenario.value()), copies(100), 1e-4);
}

TEST(RandomScenario, DrawsEveryClientAndUplinksFromATrickleToFibre) {
  std::set<Client> clients;
  std::set<Rate> uplinks;
  for (int seed = 1; seed <= 100; ++seed) {
    const Scenario scenario = parse_scenario(random_scenario(seed, 300)).value();
    for (const ViewerClass& kind : scenario.audience.classes) {
      clients.insert(kind.client);
      uplinks.insert({kind.upload.low, kind.upload.high});
    }
  }
  EXPECT_EQ(clients.size(), kClientNames.size());
  EXPECT_LE(*uplinks.begin(), Rate::kbps(300));
  EXPECT_GE(*uplinks.rbegin(), Rate::kbps(75'000));
}

TEST(RandomScenario, WithEdgesCoversLaddersEdgesFaultsAndBlockedUdp) {
  std::set<Action> actions;
  std::set<std::size_t> rungs;
  std::set<bool> udp;
  for (std::uint64_t seed = 1; seed <= 100; ++seed) {
    const auto scenario = parse_scenario(random_edge_scenario(seed, 50));
    ASSERT_TRUE(scenario) << seed << ": " << scenario.error();
    EXPECT_GE(scenario->edges.count, 2);
    rungs.insert(scenario->stream.ladder().size());
    for (const EventSpec& event : scenario->events) actions.insert(event.action);
    for (const ViewerClass& kind : scenario->audience.classes) udp.insert(kind.udp);
  }
  for (const Action action : {Action::kNarrow, Action::kEdgeCrash, Action::kEdgeDrain, Action::kEdgeAdd})
    EXPECT_TRUE(actions.contains(action));
  EXPECT_EQ(rungs.size(), 4);
  EXPECT_EQ(udp.size(), 2);
}

TEST(RandomScenario, BadDaysBringCrowdsLostRegionsLostUploadAndTakers) {
  std::set<std::string> seen;
  int unchanged = 0;
  for (std::uint64_t seed = 1; seed <= 150; ++seed) {
    const std::string toml = random_edge_scenario(seed, 30, draw_bad_day(seed));
    unchanged += toml == random_edge_scenario(seed, 30) ? 1 : 0;
    const auto scenario = parse_scenario(toml);
    ASSERT_TRUE(scenario) << seed << ": " << scenario.error();
    const auto note = [&](bool holds, const char* what) {
      if (holds) seen.insert(what);
    };
    note(scenario->origin.tickets, "tickets");
    note(scenario->stream.keyframe_interval == 4s, "rare keyframes");
    note(scenario->stream.rungs.empty() && scenario->stream.bitrate >= Rate::kbps(2500), "one high quality");
    for (const ViewerClass& kind : scenario->audience.classes) {
      note(kind.name == "hotel" && !kind.udp && kind.per_address >= 100, "hotel");
      note(kind.name == "screen" && !kind.uploads && kind.max_height == 0, "screen");
    }
    for (const EventSpec& event : scenario->events) {
      note(event.action == Action::kRegionCut, "region");
      note(event.action == Action::kJoin && event.share > 3, "crowd");
      note(event.action == Action::kThrottle && event.share == 1 && event.lasts.low == 60s, "upload");
    }
  }
  EXPECT_EQ(seen.size(), 8);
  EXPECT_NEAR(unchanged, 150 * 0.25, 15);
}

TEST(RandomScenario, ReplaysSufficesAndCoversEveryActionAndNat) {
  std::set<Action> actions;
  std::set<NatKind> nats;
  int unsteady = 0;
  for (int seed = 1; seed <= 100; ++seed) {
    const std::string toml = random_scenario(seed, 300);
    ASSERT_EQ(toml, random_scenario(seed, 300));
    const Scenario scenario = parse_scenario(toml).value();
    EXPECT_GE(least_supply(scenario), kSufficientSupply);
    EXPECT_GE(least_downlink(scenario), kSufficientDownlink);
    for (const EventSpec& event : scenario.events) actions.insert(event.action);
    for (const ViewerClass& kind : scenario.audience.classes) {
      nats.insert(kind.nat);
      unsteady += kind.jitter.high > 0ms && kind.reorder.high > 0 && kind.hiccups_per_min.high > 0 &&
                  kind.per_address > 1;
    }
  }
  EXPECT_GT(unsteady, 0);
  EXPECT_EQ(actions.size(), kActionNames.size());
  EXPECT_EQ(nats.size(), kNatNames.size());
}

}  // namespace
}  // namespace mixcast::lab
