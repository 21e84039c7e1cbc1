#include "tests/stories/harness.h"

namespace mixcast::lab {
namespace {

// Acknowledgments and control traffic leave these lines no room for a lane.
TEST(BrowserLines, ASlowUplinkKeepsNoStandingQueue) {
  Mesh mesh({.viewers = 16,
             .duration = 30s,
             .toml = R"(
      audience.class = [{name = "app", share = 0.25, upload_kbps = [14000, 14000]},
          {name = "dsl", share = 0.75, client = "browser", nat = "port_restricted", upload_kbps = [700, 700], queue_ms = 500}])",
             .own_delays = true});

  EXPECT_LT(mesh.figure("uplink_queue_p95_ms"), 330);
}

}  // namespace
}  // namespace mixcast::lab
