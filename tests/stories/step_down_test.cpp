#include "tests/stories/harness.h"

namespace mixcast::lab {
namespace {

// One viewer at an edge, whose downlink falls to 700 kbit/s.
std::string narrowing(std::string_view client, Duration at) {
  return fmt::format(R"(
      stream.keyframe_interval_s = 1
      stream.rung = [{{name = "large", bitrate_kbps = 1600, height = 360}}, {{name = "medium", bitrate_kbps = 800, height = 240}},
                     {{name = "small", bitrate_kbps = 350, height = 144}}]
      origin.min_upload_kbps = 30000
      edges = {{count = 1, upload_kbps_per_viewer = 100000}}
      audience.class = [{{client = "{}", upload_kbps = [8000, 9000], queue_ms = 200, loss = 0}}]
      event = [{{at_s = {}, over_s = 0, action = "narrow", share = 1, to_kbps = 700, for_s = [30, 30]}}])",
                     client, to_seconds(at));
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

}  // namespace
}  // namespace mixcast::lab
