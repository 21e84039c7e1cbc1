// Other programs' transfers fill a line that the stream crosses.

#include "tests/stories/harness.h"

namespace mixcast::lab {
namespace {

constexpr std::string_view kLadder = R"(stream.rung = [{name = "large", bitrate_kbps = 2500, height = 720},
                                                       {name = "small", bitrate_kbps = 1200, height = 360}])";

Mesh event_of(int viewers, const std::string& toml) {
  return Mesh({.viewers = viewers, .duration = 55s, .toml = toml, .own_delays = true});
}

// The origin is the edges' only supplier.
Mesh at_a_venue(int edges, int line_kbps, std::string_view stream = {}) {
  return event_of(6, fmt::format(R"({}
      origin = {{min_upload_kbps = {}, upload_kbps_per_viewer = 1}}
      edges = {{count = {}, upload_kbps_per_viewer = 40000}}
      audience.class = [{{name = "home", share = 0.5}}, {{name = "office", share = 0.5, client = "browser", udp = false}}])",
                                 stream, line_kbps, edges));
}

testing::AssertionResult plays_through_an_upload(Mesh mesh) {
  mesh.run_for(15s);
  mesh.apply_to_origin(Step::kUpload);
  mesh.run_for(25s);
  mesh.apply_to_origin(Step::kEndTransfers);
  return mesh.kept_promises();
}

int lanes_from_the_origin(Mesh& mesh, int viewers) {
  int count = 0;
  for (int viewer = 0; viewer < viewers; ++viewer) {
    for (const LaneStats& lane : mesh.stats(viewer).lanes)
      count += lane.supplier == address_of({.host = kOriginHost}) ? 1 : 0;
  }
  return count;
}

TEST(SharedLine, AnUploadAtTheVenueCostsNoVideo) {
  for (int edges = 1; edges <= 3; ++edges)
    EXPECT_TRUE(plays_through_an_upload(at_a_venue(edges, 4000 * edges))) << edges;
}

TEST(SharedLine, NorInALadder) { EXPECT_TRUE(plays_through_an_upload(at_a_venue(2, 12'000, kLadder))); }

TEST(SharedLine, AFansOwnDownloadCostsNoVideoThoughAServerIsItsOnlyNeighbor) {
  for (const int queue_ms : {25, 200}) {
    for (const char* edges : {"", "edges = {count = 1, upload_kbps_per_viewer = 40000}"}) {
      Mesh mesh =
          event_of(1, fmt::format("{}\naudience.class = [{{download_kbps = [5000, 5000], queue_ms = {}}}]",
                                  edges, queue_ms));
      mesh.run_for(15s);
      mesh.apply(Step::kDownload, 0);
      mesh.apply(Step::kDownload, 0);
      mesh.run_for(25s);
      mesh.apply(Step::kEndTransfers, 0);

      EXPECT_TRUE(mesh.kept_promises()) << queue_ms << " ms, " << edges;
    }
  }
}

TEST(SharedLine, KeyframesThatOverflowAShortBufferCostTheOnlyPathNoVideo) {
  for (const bool downloads_first : {false, true}) {
    Mesh mesh = event_of(1, "audience.class = [{download_kbps = [3600, 3600], queue_ms = 25}]");
    mesh.run_for(5s);
    if (downloads_first) mesh.apply(Step::kDownload, 0);
    mesh.run_for(20s);
    mesh.apply(Step::kEndTransfers, 0);

    EXPECT_TRUE(mesh.kept_promises()) << downloads_first;
  }
}

// Two viewers can share one copy, which leaves the upload over half of the line.
TEST(SharedLine, LanesThatHaveAnotherWayTakeItWithoutAGap) {
  Mesh mesh = event_of(2, "origin.min_upload_kbps = 8000\naudience.class = [{upload_kbps = [15000, 20000]}]");
  mesh.run_for(15s);
  ASSERT_EQ(lanes_from_the_origin(mesh, 2), 2 * wire::kLanes);
  mesh.apply_to_origin(Step::kUpload);
  mesh.apply_to_origin(Step::kUpload);
  mesh.run_for(10s);
  int lanes = 0;
  for (int second = 0; second < 20; ++second) {
    mesh.run_for(1s);
    lanes += lanes_from_the_origin(mesh, 2);
  }

  EXPECT_LT(lanes / 20.0, 1.5 * wire::kLanes);
  EXPECT_TRUE(mesh.kept_promises());
}

}  // namespace
}  // namespace mixcast::lab
