#include "tests/stories/harness.h"

namespace mixcast::lab {
namespace {

// Each keyframe for the captive viewers keeps the edge's uplink busy for half a second.
TEST(BusyEdge, TheMeshDoesNotWaitForThoseWhomTheEdgeServes) {
  Mesh mesh({.viewers = 80,
             .duration = 30s,
             .bitrate_kbps = 1000,
             .toml = R"(
      origin.min_upload_kbps = 20000
      stream.keyframe_interval_s = 2.0
      stream.keyframe_weight = 30.0
      edges = {count = 1, upload_kbps_per_viewer = 1100}
      audience.class = [{name = 'home', share = 0.35, upload_kbps = [125000, 150000], nat = 'port_restricted'},
                        {name = 'cell', share = 0.65, uploads = false, nat = 'symmetric'}])",
             .own_delays = true});

  const Json& decode = mesh.report()["decode"];
  EXPECT_LT(decode["class:home"]["p90_ms"].get<double>(), 0.8 * decode["class:cell"]["p90_ms"].get<double>());
}

// The same for the keyframes of HTTP streams, for which the shard leaves the line.
TEST(BusyEdge, TheMeshDoesNotWaitForTheStreams) {
  Mesh mesh({.viewers = 60,
             .duration = 30s,
             .bitrate_kbps = 1000,
             .toml = R"(
      origin.min_upload_kbps = 20000
      stream.keyframe_interval_s = 2.0
      stream.keyframe_weight = 30.0
      edges = {count = 1, upload_kbps_per_viewer = 1000}
      audience.class = [{name = 'home', share = 0.4, upload_kbps = [125000, 150000], nat = 'port_restricted'},
                        {name = 'office', share = 0.6, client = 'browser', udp = false}])",
             .own_delays = true});

  EXPECT_LT(mesh.report()["decode"]["class:home"]["p90_ms"].get<double>(), 330);
}

}  // namespace
}  // namespace mixcast::lab
