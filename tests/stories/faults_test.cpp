#include "tests/stories/harness.h"

namespace mixcast::lab {
namespace {

TEST(Churn, EveryonePlaysOnWhenTheTopUploadersCrash) {
  Mesh mesh({.viewers = 30});
  mesh.run_for(10s);

  for (int i = 0; i < 2; ++i) {
    mesh.apply(Step::kKill, mesh.top_uploader());
    mesh.run_for(10ms);
  }

  EXPECT_TRUE(mesh.kept_promises());
}

// A relay that lacks a lane covers it with mixes of its others, so only the dead host's children are late.
TEST(Churn, TheDeathOfRelaysMakesFewFramesLate) {
  Mesh mesh(
      {.viewers = 150,
       .duration = 36s,
       .toml = "event = [{at_s = 15, over_s = 14, action = 'crash', share = 0.12, pick = 'origin_fed'}]",
       .own_delays = true});

  EXPECT_TRUE(mesh.kept_promises());
  EXPECT_LT(mesh.report().at("decode").at("settled").at("p99_ms"), 345);
}

TEST(Churn, EveryonePlaysOnWhenThoseNextToTheOriginLeave) {
  Mesh mesh({.toml = "event = [{at_s = 10, action = 'leave', share = 0.15, pick = 'origin_fed'}]"});

  EXPECT_TRUE(mesh.kept_promises());
}

TEST(Churn, TheAudienceDoublesAtOnce) {
  Mesh mesh({.viewers = 20, .toml = "event = [{at_s = 8, action = 'join', share = 1}]"});

  EXPECT_TRUE(mesh.kept_promises());
  EXPECT_LE(mesh.figure("start_p99_ms"), 4000);
}

class Absence : public testing::TestWithParam<std::pair<Step::Kind, Step::Kind>> {};

TEST_P(Absence, AViewerSkipsWhatItMissedAndPlaysOn) {
  const auto [goes, returns] = GetParam();
  Mesh mesh({.viewers = 20, .duration = 55s});
  mesh.run_for(10s);
  const int viewer = mesh.top_uploader();

  mesh.apply(goes, viewer);
  mesh.run_for(10s);
  mesh.apply(returns, viewer);
  mesh.run_for(5s);

  EXPECT_GT(mesh.stats(viewer).skipped, 0U);
  EXPECT_TRUE(mesh.kept_promises());
}

INSTANTIATE_TEST_SUITE_P(PausedOrCut, Absence,
                         testing::Values(std::pair{Step::kPause, Step::kResume},
                                         std::pair{Step::kCut, Step::kReconnect}));

TEST(Links, EveryonePlaysOnWhenTheTopUploaderIsThrottled) {
  Mesh mesh({.viewers = 30});
  mesh.run_for(10s);

  mesh.throttle(mesh.top_uploader(), 0.25);

  EXPECT_TRUE(mesh.kept_promises());
}

TEST(Links, APartitionHeals) {
  Mesh mesh(
      {.duration = 55s, .toml = "event = [{at_s = 10, action = 'partition', share = 0.3, for_s = [8, 8]}]"});

  EXPECT_TRUE(mesh.kept_promises());
}

TEST(Links, ViewersPlayBehindNatsAndWithWrongClocks) {
  Mesh mesh({.toml = R"(audience.class = [
    {name = 'open', share = 0.3},
    {name = 'home', share = 0.6, nat = 'port_restricted', clock_skew_s = [-3600, 3600]},
    {name = 'mobile', share = 0.1, nat = 'symmetric', loss = 0.02, loss_burst = 3}])"});

  EXPECT_TRUE(mesh.kept_promises());
}

TEST(Outage, PlayingViewersOutliveAllTrackers) {
  Mesh mesh({.toml = "event = [{at_s = 8, action = 'tracker_restart', count = 2, for_s = [60, 60]}]"});

  EXPECT_TRUE(mesh.kept_promises());
}

class OriginRestart : public testing::TestWithParam<std::string> {};

TEST_P(OriginRestart, TheEventGoesOnUnderNewNumbers) {
  const std::string toml =
      "event = [{at_s = 15, action = 'origin_restart', for_s = [3, 3], disk = '" + GetParam() + "'}]";
  Mesh mesh({.viewers = 20, .toml = toml});

  EXPECT_TRUE(mesh.kept_promises());
}

TEST_P(OriginRestart, TheEventGoesOnThoughNoTrackerIsUp) {
  const std::string toml = R"(event = [
    {at_s = 8, action = 'tracker_restart', count = 2, for_s = [25, 25]},
    {at_s = 12, action = 'origin_restart', for_s = [5, 5], disk = ')" +
                           GetParam() + "'}]";
  Mesh mesh({.viewers = 40, .toml = toml});

  EXPECT_TRUE(mesh.kept_promises());
}

INSTANTIATE_TEST_SUITE_P(Disks, OriginRestart, testing::Values("kept", "old", "empty"),
                         [](const auto& disk) { return disk.param; });

}  // namespace
}  // namespace mixcast::lab
