#include "tests/stories/harness.h"

namespace mixcast::lab {
namespace {

// Above 11.2 Gbit/s, a packet takes less than a microsecond.
TEST(WideEdge, RepairsWhatItsPhonesLose) {
  Mesh mesh({.viewers = 125, .duration = 22s, .bitrate_kbps = 300, .toml = R"(
      origin.min_upload_kbps = 30000
      edges = {count = 1, upload_kbps_per_viewer = 100000}
      audience.class = [{client = 'phone', nat = 'symmetric', per_address = 1000}])"});

  EXPECT_TRUE(mesh.kept_promises());
  EXPECT_EQ(mesh.figure("missed"), 0);
}

}  // namespace
}  // namespace mixcast::lab
