#include "tests/stories/harness.h"

namespace mixcast::lab {
namespace {

// The edge has room for few of the crowd, so the rest fill the origin's uplink.
TEST(Feeder, DoesNotWaitForTheViewersOfTheOriginsOwnMesh) {
  Mesh mesh({.viewers = 30,
             .duration = 30s,
             .bitrate_kbps = 1000,
             .toml = R"(
      origin.min_upload_kbps = 100000
      stream.keyframe_interval_s = 2.0
      stream.keyframe_weight = 30.0
      network = {region_shares = [1.0], region_rtt_ms = [[20]]}
      edges = {count = 1, upload_kbps_per_viewer = 400}
      audience.initial_share = 0.1
      audience.class = [{name = 'office', share = 1.0, client = 'browser', udp = false},
                        {name = 'crowd', share = 0.0, uploads = false}]
      event = [{at_s = 3, over_s = 4, action = 'join', share = 0.9, pick = 'class:crowd'}])",
             .own_delays = true});

  const Json& decode = mesh.report()["decode"];
  EXPECT_LT(decode["class:office"]["p90_ms"].get<double>(),
            0.7 * decode["class:crowd"]["p90_ms"].get<double>());
}

}  // namespace
}  // namespace mixcast::lab
