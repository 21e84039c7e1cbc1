#include <fstream>

#include "tests/stories/harness.h"

namespace mixcast::lab {
namespace {

// One viewer at an edge, whose downlink falls.
std::string narrowing(std::string_view client, Duration at, int kbps = 700) {
  return fmt::format(R"(
      stream.keyframe_interval_s = 1
      stream.rung = [{{name = "large", bitrate_kbps = 1600, height = 360}}, {{name = "medium", bitrate_kbps = 800, height = 240}},
                     {{name = "small", bitrate_kbps = 350, height = 144}}]
      origin.min_upload_kbps = 30000
      edges = {{count = 1, upload_kbps_per_viewer = 100000}}
      audience.class = [{{client = "{}", upload_kbps = [8000, 9000], queue_ms = 200, loss = 0}}]
      event = [{{at_s = {}, over_s = 0, action = "narrow", share = 1, to_kbps = {}, for_s = [30, 30]}}])",
                     client, to_seconds(at), kbps);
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

// Promise 3 excuses the seconds after a fall, so this reads the viewer's own count.
TEST(StepDown, SkipsNothingAtTheDefaultDelay) {
  for (const int kbps : {700, 1700}) {
    for (Duration at = 30s; at < 31s; at += 250ms) {
      const std::string toml = narrowing("browser", at, kbps);
      const int viewer = first_viewer(Scenario{.edges = {.count = 1}}) - first_viewer(Scenario{});
      const Traces traces{viewer + 1};
      const MeshSetup setup{
          .viewers = 1, .duration = 40s, .toml = toml, .options = traces.options(), .own_delays = true};
      EXPECT_TRUE(Mesh{setup}.kept_promises());

      Json last_switch;
      std::ifstream file{traces.options().trace_file(traces.options().traced.back())};
      for (std::string line; std::getline(file, line);) {
        if (line.find("play.switched") != std::string::npos) last_switch = Json::parse(line);
      }
      EXPECT_GT(last_switch["rung"], kTopRung) << kbps << " kbit/s at " << to_ms(at);
      EXPECT_EQ(last_switch["skipped"], 0) << kbps << " kbit/s at " << to_ms(at);
    }
  }
}

}  // namespace
}  // namespace mixcast::lab
