#include "tests/stories/harness.h"

namespace mixcast::lab {
namespace {

// The cell phones take most of the edge's uplink. The crowd shares nothing, and only this shard's viewers can
// feed it.
TEST(Crowd, ThatTheMeshCanCarryGetsInAtAnEdgeThatIsFull) {
  Mesh mesh({.viewers = 20,
             .seed = 2,
             .duration = 45s,
             .bitrate_kbps = 600,
             .toml = R"(
      stream = {bitrate_kbps = 600, keyframe_interval_s = 2}
      origin = {min_upload_kbps = 1500, upload_kbps_per_viewer = 1}
      edges = {count = 1, upload_kbps_per_viewer = 600}
      audience.class = [
        {name = 'home', share = 0.55, client = 'browser', nat = 'port_restricted', upload_kbps = [5000, 20000]},
        {name = 'wifi', share = 0.05, client = 'phone', nat = 'port_restricted'},
        {name = 'cell', share = 0.4, client = 'phone', nat = 'symmetric'}]
      event = [{at_s = 15, over_s = 4, action = 'join', share = 1.6, pick = 'class:wifi'}])",
             .own_delays = true});

  EXPECT_TRUE(mesh.kept_promises());
  EXPECT_LT(mesh.figure("bad_minutes_share"), 0.3);
}

}  // namespace
}  // namespace mixcast::lab
