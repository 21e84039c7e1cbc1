#include <numeric>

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

// The event of ProcessMode.PagesPlayALadderExactlyThroughAnEdgesDeath, where these shares are chance.
TEST(Pages, CarryALadderForEachOtherThroughAnEdgesDeath) {
  Mesh mesh({.viewers = 6, .duration = 20s, .toml = R"(
    stream.rung = [{name = "720p", bitrate_kbps = 800, height = 720}, {name = "360p", bitrate_kbps = 400, height = 360}]
    origin.min_upload_kbps = 30000
    edges = {count = 2, upload_kbps_per_viewer = 20000}
    audience.initial_share = 0.5
    audience.class = [{name = "home", share = 1, client = "browser", nat = "port_restricted", upload_kbps = [8000, 9000]},
                      {name = "phone", share = 0, client = "phone", nat = "symmetric", per_address = 2, max_height = 400},
                      {name = "office", share = 0, client = "browser", udp = false}]
    event = [{at_s = 1, action = "join", share = 0.33, pick = "class:phone"},
             {at_s = 2, action = "join", share = 0.17, pick = "class:office"},
             {at_s = 9, action = "edge_crash", for_s = [60, 60]}])"});
  const auto sum = [&](const char* series) {
    const std::vector<double> values = mesh.report()["series"][series];
    return std::accumulate(values.begin(), values.end(), 0.0);
  };

  EXPECT_TRUE(mesh.kept_promises());
  EXPECT_GT(mesh.figure("stream_share"), 0.1);
  EXPECT_LT(mesh.figure("stream_share"), 0.9);
  EXPECT_GT(sum("useful_kbps"), 0.2 * sum("played_kbps"));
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

// The downlinks carry the stream 1.4 to 1.8 times.
TEST(Pages, OnAModestLineKeepToOneSource) {
  Mesh mesh({.viewers = 10,
             .duration = 90s,
             .toml = R"(
      stream.keyframe_interval_s = 2
      edges = {count = 2, upload_kbps_per_viewer = 20000}
      audience.class = [{client = 'phone', nat = 'port_restricted', download_kbps = [3400, 4500], queue_ms = 1000}])",
             .own_delays = true});

  EXPECT_TRUE(mesh.kept_promises());
}

TEST(Pages, OnNarrowLinesStartInARungThatTheyCanCarryTwice) {
  Mesh mesh({.viewers = 32,
             .duration = 45s,
             .toml = R"(
      stream.keyframe_interval_s = 2
      stream.rung = [{name = '720p', bitrate_kbps = 2500, height = 720}, {name = '480p', bitrate_kbps = 1200, height = 480},
                     {name = '360p', bitrate_kbps = 600, height = 360}]
      origin.min_upload_kbps = 100000
      edges = {count = 3, upload_kbps_per_viewer = 20000}
      audience.class = [{client = 'browser', nat = 'port_restricted', upload_kbps = [5000, 8000], download_kbps = [1200, 3000], queue_ms = 500}])",
             .own_delays = true});

  EXPECT_TRUE(mesh.kept_promises());
  EXPECT_GT(mesh.figure("mean_kbps"), 900) << "They must still climb.";
}

TEST(Pages, DoNotBackOffInTheirOwnCut) {
  Mesh mesh({.viewers = 24,
             .duration = 76s,
             .bitrate_kbps = 600,
             .toml = R"(
      stream.keyframe_interval_s = 2
      edges = {count = 1, upload_kbps_per_viewer = 6000}
      audience.class = [{client = 'browser', nat = 'port_restricted'}]
      event = [{at_s = 12, over_s = 4, action = 'cut', share = 0.9, for_s = [22, 26]}])",
             .own_delays = true});

  EXPECT_TRUE(mesh.kept_promises());
}

TEST(Pages, KeepTheirPictureWhenOneOfTwoEdgesDiesInACrowd) {
  Mesh mesh({.viewers = 80,
             .duration = 54s,
             .toml = R"(
      stream.keyframe_interval_s = 2
      stream.keyframe_weight = 18
      stream.frame_spread = 0.8
      stream.rung = [{name = '720p', bitrate_kbps = 2500, height = 720}, {name = '480p', bitrate_kbps = 1200, height = 480},
                     {name = '360p', bitrate_kbps = 600, height = 360}]
      origin.min_upload_kbps = 1000000
      edges = {count = 2, upload_kbps_per_viewer = 1100}
      audience.initial_share = 0.7
      audience.class = [
        {name = 'cable', share = 0.4, client = 'browser', upload_kbps = [5000, 21000], queue_ms = 400, nat = 'port_restricted'},
        {name = 'wifi', share = 0.2, client = 'phone', nat = 'port_restricted'},
        {name = 'cell', share = 0.4, client = 'phone', download_kbps = [6000, 30000], queue_ms = 1000, nat = 'symmetric'}]
      event = [{at_s = 31, over_s = 8, action = 'join', share = 0.4}, {at_s = 33, action = 'edge_crash', for_s = [30, 40]}])",
             .own_delays = true});

  EXPECT_TRUE(mesh.kept_promises());
}

// At this rate even the page's first part takes 6 s to load.
TEST(Pages, ThatShowNothingBreakPromise4) {
  Mesh mesh({.viewers = 2,
             .duration = 12s,
             .toml = R"(
      edges = {count = 1, upload_kbps_per_viewer = 20000}
      audience.class = [{client = 'browser', download_kbps = [14, 14]}])",
             .own_delays = true});

  EXPECT_GE(mesh.report().at("violations").at("stall"), 2);
}

// At this rate the script takes 6 s, and no edge is asked before that.
TEST(Pages, ThatHaveOnlyTheirFirstPartSaySoInTime) {
  Mesh mesh({.viewers = 2,
             .duration = 12s,
             .toml = R"(
      edges = {count = 1, upload_kbps_per_viewer = 20000}
      audience.class = [{client = 'browser', download_kbps = [50, 50]}])",
             .own_delays = true});

  EXPECT_EQ(mesh.report().at("violations").at("stall"), 0);
}

}  // namespace
}  // namespace mixcast::lab
