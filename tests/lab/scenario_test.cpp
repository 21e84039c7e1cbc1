#include "lab/scenario/scenario.h"

#include <gmock/gmock.h>

#include "lab/scenario/facts_of.h"
#include "lab/scenario/timeline.h"

namespace mixcast::lab {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

Result<Scenario> with(std::string_view more) {
  return parse_scenario(
      fmt::format("duration_s = 100\naudience.viewers = 10\naudience.ramp_s = 1\n{}", more));
}

// Later hosts send more, and earlier ones get more from the origin.
struct TrafficByNumber final : RecentTraffic {
  [[nodiscard]] std::int64_t recently_sent(Duration, HostId host) const override { return host; }
  [[nodiscard]] std::int64_t recently_from_origin(Duration, HostId host) const override { return 100 - host; }
};

struct Story {
  explicit Story(std::string_view more) : scenario(with(more).value()), hosts(draw_hosts(scenario)) {
    Timeline timeline(scenario, hosts);
    while (const auto step = timeline.poll(scenario.duration, TrafficByNumber{})) steps.push_back(*step);
    left_out = timeline.left_out();
  }

  template <typename T>
  std::vector<T> all(Step::Kind kind, T Step::*field) const {
    std::vector<T> values;
    for (const Step& step : steps) {
      if (step.kind == kind) values.push_back(step.*field);
    }
    return values;
  }

  Scenario scenario;
  std::vector<Host> hosts;
  std::vector<Step> steps;
  int left_out = 0;
};

TEST(Timeline, ARegionIsCutOffWithItsServersAndItsJoinersAndReturnsWithinASecond) {
  const Story story{R"(edges = {count = 4, upload_kbps_per_viewer = 600}
      event = [{at_s = 5, action = "join", share = 1, pick = "region:2"},
               {at_s = 25, action = "join", share = 1, pick = "region:2"},
               {at_s = 20, action = "region_cut", pick = "region:2", for_s = [10, 10], over_s = 1}])"};
  std::vector<HostId> inside;
  for (HostId host = 0; host < std::ssize(story.hosts); ++host) {
    if (story.hosts[host].region == 2) inside.push_back(host);
  }

  EXPECT_EQ(story.hosts[inside.front()].role, Role::kEdge);
  EXPECT_THAT(story.all(Step::kPartition, &Step::host), testing::UnorderedElementsAreArray(inside));
  EXPECT_THAT(story.all(Step::kPartition, &Step::at), testing::Each(testing::AnyOf(20s, 25s)));
  EXPECT_THAT(story.all(Step::kReconnect, &Step::host), testing::UnorderedElementsAreArray(inside));
  EXPECT_THAT(story.all(Step::kReconnect, &Step::at),
              testing::Each(testing::AllOf(testing::Ge(30s), testing::Le(31s))));
  EXPECT_THAT(with("event = [{action = 'region_cut'}]").error(), HasSubstr("region:N"));
}

TEST(Scenario, EveryShippedFileLoads) {
  for (const auto& file : std::filesystem::recursive_directory_iterator(MIXCAST_SOURCE_DIR "/scenarios")) {
    if (file.is_directory()) continue;
    const auto scenario = load_scenario(file);
    EXPECT_TRUE(scenario) << scenario.error();
  }
}

TEST(Scenario, ReadsUnitsFromTheKeys) {
  const Scenario scenario =
      with("network.jitter_ms = 0.5\nevent = [{for_s = [1, 2.5]}]\nstream.bitrate_kbps = 500").value();
  EXPECT_EQ(scenario.network.jitter, 500us);
  EXPECT_EQ(scenario.events[0].lasts.high, 2500ms);
  EXPECT_EQ(scenario.stream.bitrate.bits_per_second, 500'000);
}

TEST(Scenario, AnErrorNamesItsKey) {
  const std::pair<const char*, const char*> cases[] = {
      {"colour = 1", "colour is not a known key"},
      {"stream.fsp = 30", "stream.fsp is not a known key"},
      {"stream.fps = 'fast'", "stream.fps must be a number"},
      {"stream.swing = nan", "stream.swing must be a number"},
      {"stream = 3", "stream must be a table"},
      {"origin.trackers = 0", "origin.trackers must be a number from 1"},
      {"origin.trackers = 1.5", "origin.trackers must be a whole number"},
      {"overload_s = [9, 3]", "overload_s must be [low, high]"},
      {"network.region_shares = [0.5, 0.5]", "network.region_rtt_ms must have a row"},
      {"network.region_shares = [0.5, 0.5, 0.5]", "network.region_shares must add up to 1"},
      {"audience.class = [{share = 0.5}]", "audience.class.share must add up to 1"},
      {"audience.class = [{share = 0.5}, {share = 0.5}]", "audience.class[1].name is used twice"},
      {"audience.class = [{nat = 'cone'}]", "audience.class[0].nat must be one of none, "},
      {"audience.class = [{upload_kbps = [0, 5]}]", "audience.class[0].upload_kbps must be a number"},
      {"event = [{}, {action = 'explode'}]", "event[1].action must be one of"},
      {"event = [{pick = 'region:3'}]", "event[0].pick must be"},
      {"event = [{pick = 'class:fibre'}]", "event[0].pick must be"},
      {"event = [{action = 'join', pick = 'origin_fed'}]", "event[0].pick cannot rank"},
      {"event = [{action = 'tracker_restart', count = 3}]", "event[0].count must be a number from 1 to 2"},
      {"[event]", "event must be written [[event]]"},
      {"= 1", "line 4"},
  };
  for (const auto& [toml, error] : cases) {
    const auto scenario = with(toml);
    EXPECT_THAT(scenario ? "accepted" : scenario.error(), HasSubstr(error));
  }
  EXPECT_EQ(parse_scenario("duration_s = 5").error(), "audience.viewers is missing");
  EXPECT_EQ(parse_scenario("audience.viewers = 5").error(), "duration_s is missing");
}

TEST(Hosts, FollowTheSharesAndScaleTheOrigin) {
  Scenario scenario = load_scenario(MIXCAST_SOURCE_DIR "/scenarios/uneven.toml").value();
  scenario.audience.viewers = 20'000;
  const auto hosts = draw_hosts(scenario);
  ASSERT_EQ(hosts.size(), 3 + 30'000U);
  EXPECT_EQ(hosts[kOriginHost].upload, Rate::kbps(100'000));
  EXPECT_EQ(hosts[1].upload, Rate::kbps(25'000));
  EXPECT_NEAR(std::ranges::count(hosts, NatKind::kPortRestricted, &Host::nat), 18'000, 400);
  EXPECT_NEAR(std::ranges::count(hosts, 2, &Host::region), 6'000, 300);
  EXPECT_TRUE(std::ranges::is_sorted(hosts, {}, &Host::arrives));
}

TEST(Timeline, SpreadsVictimsEvenlyAndEndsTheirFaults) {
  const Story story("event = [{at_s = 10, over_s = 6, action = 'pause', share = 0.3, for_s = [5, 5]}]");
  EXPECT_THAT(story.all(Step::kPause, &Step::at), ElementsAre(10s, 12s, 14s));
  EXPECT_THAT(story.all(Step::kResume, &Step::at), ElementsAre(15s, 17s, 19s));
  EXPECT_EQ(story.all(Step::kResume, &Step::host), story.all(Step::kPause, &Step::host));
}

TEST(Timeline, SparesViewersUnderAFaultAndCountsVictimsLeftOut) {
  const Story story(R"(event = [{at_s = 10, action = 'throttle', share = 0.8, for_s = [5, 5]},
                                {at_s = 11, action = 'crash', share = 0.5},
                                {at_s = 20, action = 'leave', share = 1}])");
  EXPECT_EQ(story.all(Step::kKill, &Step::host).size(), 2U);
  EXPECT_THAT(story.all(Step::kStop, &Step::host),
              testing::UnorderedElementsAreArray(story.all(Step::kThrottle, &Step::host)));
  EXPECT_EQ(story.left_out, 3 + 2);
}

TEST(Timeline, RanksAnewForEachVictim) {
  const Story story(R"(event = [{action = 'crash', share = 0.2, pick = 'top_uploaders'},
                                {action = 'leave', share = 0.2, pick = 'origin_fed'}])");
  EXPECT_THAT(story.all(Step::kKill, &Step::host), ElementsAre(12, 11));
  EXPECT_THAT(story.all(Step::kStop, &Step::host), ElementsAre(3, 4));
}

TEST(Timeline, PicksAndJoinsByRegion) {
  const Story story(R"(network.region_shares = [1, 0, 0]
                       event = [{at_s = 5, action = 'join', share = 0.2, pick = 'region:2'},
                                {action = 'partition', share = 0.5, pick = 'region:2'}])");
  EXPECT_THAT(story.all(Step::kPartition, &Step::host), testing::UnorderedElementsAre(13, 14));
  const auto healed = story.all(Step::kReconnect, &Step::at);
  EXPECT_EQ(healed.front(), healed.back());
}

TEST(Timeline, BringsAboutTheOutagesThatTheRecordWasTold) {
  const Story story(R"(origin.trackers = 8
                       event = [{at_s = 5, action = 'pause', share = 0.5},
                                {at_s = 10, action = 'tracker_restart'},
                                {at_s = 50, action = 'origin_restart', disk = 'old'}])");
  const RunFacts facts = facts_of(story.scenario, {}, Mode::kSimulation);
  const auto starts = story.all(Step::kStart, &Step::at);
  const HostId tracker = story.all(Step::kKill, &Step::host).front();
  EXPECT_EQ(facts.tracker_outages[tracker - 1].at(0).to, starts.end()[-2]);
  EXPECT_EQ(facts.origin_outages.at(0).from, 50s);
  EXPECT_EQ(facts.origin_outages.at(0).to, starts.back());
  EXPECT_EQ(story.all(Step::kStart, &Step::disk).back(), Disk::kOld);
}

}  // namespace
}  // namespace mixcast::lab
