#include "tests/stories/harness.h"

namespace mixcast::lab {
namespace {

TEST(NeighborCount, LeavesOutTheShardsThatAJoinerOnlyAsks) {
  Mesh mesh({.viewers = 80,
             .duration = 26s,
             .bitrate_kbps = 2500,
             .toml = R"(
      origin.min_upload_kbps = 60000
      edges = {count = 1, upload_kbps_per_viewer = 1500}
      audience.initial_share = 0.5
      event = [{at_s = 9, action = 'edge_add', count = 7}, {at_s = 14, over_s = 8, action = 'join', share = 0.5}])",
             .own_delays = true});

  EXPECT_LE(mesh.figure("neighbors_max"), 20);
  EXPECT_GE(mesh.figure("neighbors_max"), 10);
}

}  // namespace
}  // namespace mixcast::lab
