#include "tests/stories/harness.h"

namespace mixcast::lab {
namespace {

// The delay is shorter than it takes to join another shard.
Mesh losing_an_edge(std::string_view audience) {
  const std::string toml = fmt::format(
      "origin.min_upload_kbps = 30000\nedges = {{count = 2, upload_kbps_per_viewer = 6000}}\n"
      "event = [{{at_s = 20, action = 'edge_crash', for_s = [60, 60]}}]\n{}",
      audience);
  return Mesh(
      {.viewers = 40, .duration = 40s, .bitrate_kbps = 1000, .toml = toml, .options = {.delay = 1300ms}});
}

TEST(BackupEdge, ANativeMeshMissesNothingWhenItsEdgeDies) {
  Mesh mesh = losing_an_edge({});

  EXPECT_TRUE(mesh.kept_promises());
  EXPECT_EQ(mesh.figure("missed"), 0);
}

TEST(BackupEdge, CaptivePhonesMissNothingWhenTheirEdgeDies) {
  Mesh mesh = losing_an_edge("audience.class = [{client = 'phone', nat = 'symmetric'}]");

  EXPECT_TRUE(mesh.kept_promises());
  EXPECT_EQ(mesh.figure("missed"), 0);
}

}  // namespace
}  // namespace mixcast::lab
