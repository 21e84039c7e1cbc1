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

// At any moment of its first half minute, in which it takes over from its stream and climbs.
TEST(BackupEdge, APageMissesNothingWhenBothOfItsEdgesDie) {
  for (int at_s = 3; at_s < 25; ++at_s) {
    const std::string toml = fmt::format(R"(
      stream.keyframe_interval_s = 1
      stream.rung = [{{name = "large", bitrate_kbps = 1300, height = 360}}, {{name = "small", bitrate_kbps = 250, height = 144}}]
      origin.min_upload_kbps = 100000
      edges = {{count = 3, upload_kbps_per_viewer = 100000}}
      network = {{region_shares = [1.0], region_rtt_ms = [[80]]}}
      audience.class = [{{client = "browser", nat = "symmetric"}}]
      event = [{{at_s = {}, action = "edge_crash", count = 2, for_s = [60, 60]}}])",
                                         at_s);
    Mesh mesh({.viewers = 2,
               .seed = static_cast<std::uint64_t>(at_s),
               .duration = (at_s + 13) * 1s,
               .toml = toml,
               .options = {.delay = 3s}});

    EXPECT_EQ(mesh.figure("missed"), 0) << at_s;
  }
}

}  // namespace
}  // namespace mixcast::lab
