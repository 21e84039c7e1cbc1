#include "tests/stories/harness.h"

namespace mixcast::lab {
namespace {

Mesh pages(int edges, int edge_kbps_per_viewer, std::string_view rest) {
  const std::string toml =
      fmt::format("origin.min_upload_kbps = 30000\nedges = {{count = {}, upload_kbps_per_viewer = {}}}\n{}",
                  edges, edge_kbps_per_viewer, rest);
  return Mesh({.viewers = 20, .duration = 40s, .bitrate_kbps = 1000, .toml = toml, .own_delays = true});
}

TEST(Pages, WithoutUdpPlayTheStreamThroughTheDeathOfTheirEdge) {
  Mesh mesh = pages(2, 12'000,
                    "audience.class = [{client = 'browser', udp = false}]\n"
                    "event = [{at_s = 15, action = 'edge_crash', for_s = [60, 60]}]");

  EXPECT_TRUE(mesh.kept_promises());
  EXPECT_EQ(mesh.figure("neighbors_max"), 0);
  EXPECT_NEAR(mesh.figure("stream_share"), 1.08, 0.04);
}

TEST(Pages, LeaveTheStreamForTheMesh) {
  Mesh mesh = pages(1, 6000, "audience.class = [{client = 'browser'}]");

  EXPECT_TRUE(mesh.kept_promises());
  EXPECT_GT(mesh.figure("stream_share"), 0.02);
  EXPECT_LT(mesh.figure("stream_share"), 0.4);
}

TEST(Pages, DoNotWaitForADeadEdgeInTheLink) {
  Mesh mesh = pages(2, 12'000,
                    "audience.class = [{client = 'browser', udp = false}]\n"
                    "event = [{at_s = 0, action = 'edge_crash', for_s = [60, 60]}]");

  EXPECT_TRUE(mesh.kept_promises());
  EXPECT_EQ(mesh.figure("retry_later_share"), 0);
}

TEST(Pages, BeyondAnEdgesBandwidthAreRefusedWhileTheRestPlay) {
  Mesh mesh = pages(1, 700, "audience.class = [{client = 'browser', udp = false}]");

  EXPECT_NEAR(mesh.figure("retry_later_share"), 0.5, 0.3);
  EXPECT_EQ(mesh.figure("missed"), 0);
}

}  // namespace
}  // namespace mixcast::lab
