#include <fstream>

#include "tests/stories/harness.h"

namespace mixcast::lab {
namespace {

// One viewer at an edge, whose downlink falls.
std::string narrowing(std::string_view client, Duration at, int kbps = 700, int keyframe_interval_s = 1) {
  return fmt::format(R"(
      stream.keyframe_interval_s = {}
      stream.rung = [{{name = "large", bitrate_kbps = 1600, height = 360}}, {{name = "medium", bitrate_kbps = 800, height = 240}},
                     {{name = "small", bitrate_kbps = 350, height = 144}}]
      origin.min_upload_kbps = 30000
      edges = {{count = 1, upload_kbps_per_viewer = 100000}}
      audience.class = [{{client = "{}", upload_kbps = [8000, 9000], queue_ms = 200, loss = 0}}]
      event = [{{at_s = {}, over_s = 0, action = "narrow", share = 1, to_kbps = {}, for_s = [30, 30]}}])",
                     keyframe_interval_s, client, to_seconds(at), kbps);
}

// Promise 3 excuses the seconds after a fall, so this reads the viewer's own count.
void expect_step_down_without_skip(const std::string& toml, Duration duration) {
  const int viewer = first_viewer(Scenario{.edges = {.count = 1}}) - first_viewer(Scenario{});
  const Traces traces{viewer + 1};
  const MeshSetup setup{
      .viewers = 1, .duration = duration, .toml = toml, .options = traces.options(), .own_delays = true};
  EXPECT_TRUE(Mesh{setup}.kept_promises());

  Json last_switch;
  std::ifstream file{traces.options().trace_file(traces.options().traced.back())};
  for (std::string line; std::getline(file, line);) {
    if (line.find("play.switched") != std::string::npos) last_switch = Json::parse(line);
  }
  EXPECT_GT(last_switch["rung"], kTopRung) << toml;
  EXPECT_EQ(last_switch["skipped"], 0) << toml;
}

// A page that starts in the top rung would otherwise step down when its viewer takes over.
TEST(StepDown, NoneIsNeededToJoinTheMeshOfAnEdgeThatStreamsTheTopRung) {
  const int viewer = first_viewer(Scenario{.edges = {.count = 1}}) - first_viewer(Scenario{});
  const Traces traces{viewer + 1};
  const std::string toml = narrowing("browser", 30s);
  std::ignore = Mesh({.viewers = 1, .duration = 20s, .toml = toml, .options = traces.options()}).report();

  EXPECT_FALSE(traces.times(viewer, "play.began").empty());
  EXPECT_TRUE(traces.times(viewer, "play.switched").empty());
}

TEST(StepDown, KeepsTheLinkToTheEdge) {
  for (const char* client : {"native", "browser"}) {
    const std::string toml = narrowing(client, 30s);
    const int viewer = first_viewer(Scenario{.edges = {.count = 1}}) - first_viewer(Scenario{});
    const Traces traces{viewer + 1};
    EXPECT_TRUE(
        Mesh({.viewers = 1, .duration = 40s, .toml = toml, .options = traces.options()}).kept_promises());

    const auto jumps = traces.times(viewer, "rung.jumped");
    ASSERT_TRUE(!jumps.empty() && jumps.back() > 30s) << client;
    EXPECT_GE(std::ranges::count(traces.times(viewer, "neighbor.met"), jumps.back()), 1) << client;
  }
}

TEST(StepDown, SkipsNothingAtTheDefaultDelay) {
  for (const int kbps : {700, 1700}) {
    for (Duration at = 30s; at < 31s; at += 250ms)
      expect_step_down_without_skip(narrowing("browser", at, kbps), 40s);
  }
}

// The viewer seldom holds two keyframes that are 4 s apart.
TEST(StepDown, FinishesTheOldRungWhenARareKeyframeIsNear) {
  for (const Duration at : {35200ms, 39200ms})
    expect_step_down_without_skip(narrowing("native", at, 1000, 4), 50s);
}

// The line's buffer then holds seconds of the old rung, and the switch point behind them grows old.
// At 15 s the viewer is climbing.
TEST(StepDown, BehindALongQueueItRejoinsAtAFreshSwitchPoint) {
  for (const double at_s : {15.0, 15.25, 30.0, 30.5, 30.75, 31.0, 31.75}) {
    const std::string toml = fmt::format(R"(
        stream.keyframe_interval_s = 2
        stream.keyframe_weight = 18
        stream.rung = [{{name = "1080p", bitrate_kbps = 6000, height = 1080}}, {{name = "480p", bitrate_kbps = 1200, height = 480}},
                       {{name = "360p", bitrate_kbps = 600, height = 360}}]
        origin.min_upload_kbps = 100000
        edges = {{count = 1, upload_kbps_per_viewer = 100000}}
        audience.class = [{{client = "browser", upload_kbps = [30000, 31000], download_kbps = [40000, 40000], queue_ms = 1000, loss = 0, access_ms = [60, 60]}}]
        event = [{{at_s = {}, over_s = 0, action = "narrow", share = 1, to_kbps = 1500, for_s = [30, 30]}}])",
                                         at_s);
    EXPECT_TRUE(Mesh({.viewers = 1, .duration = 48s, .toml = toml, .own_delays = true}).kept_promises())
        << at_s;
  }
}

// Each downlink falls to 1.12 times the upper rung.
TEST(StepDown, WaitsForWhatCanStillBePlayed) {
  for (std::uint64_t seed = 1; seed <= 2; ++seed) {
    Mesh mesh({.viewers = 40,
               .seed = seed,
               .duration = 44s,
               .toml = R"(
        stream.keyframe_interval_s = 2
        stream.keyframe_weight = 3
        stream.rung = [{name = "480p", bitrate_kbps = 1000, height = 480}, {name = "360p", bitrate_kbps = 500, height = 360}]
        origin.min_upload_kbps = 20000
        edges = {count = 1, upload_kbps_per_viewer = 6000}
        audience.class = [{upload_kbps = [3000, 5000], download_kbps = [10000, 20000]}]
        event = [{at_s = 18, over_s = 10, action = "narrow", share = 1, to_kbps = 1120, for_s = [40, 40]}])",
               .own_delays = true});
    EXPECT_TRUE(mesh.kept_promises());
  }
}

// Some are about to climb at the keyframe before their pause.
TEST(Climb, APauseAtItsSwitchPointCostsNoKeyframeInterval) {
  Mesh mesh({.duration = 54s,
             .toml = R"(
      stream.keyframe_interval_s = 4
      stream.rung = [{name = "480p", bitrate_kbps = 2500, height = 480}, {name = "360p", bitrate_kbps = 500, height = 360}]
      audience.class = [{upload_kbps = [1000, 4000]}]
      event = [{at_s = 16.5, action = "pause", share = 0.6, for_s = [4.5, 5]}])",
             .own_delays = true});
  EXPECT_TRUE(mesh.kept_promises());
}

}  // namespace
}  // namespace mixcast::lab
