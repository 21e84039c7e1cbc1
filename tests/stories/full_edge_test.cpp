#include "tests/stories/harness.h"
#include "tests/support/known_issue.h"

namespace mixcast::lab {
namespace {

// The edge's uplink carries about half of them, and nobody uploads.
TEST(FullEdge, RefusesJoinersAndServesThoseWhoWatch) {
  Mesh mesh({.viewers = 60,
             .duration = 50s,
             .bitrate_kbps = 1000,
             .toml = R"(
      origin.min_upload_kbps = 10000
      edges = {count = 1, upload_kbps_per_viewer = 700}
      audience.initial_share = 0.1
      audience.class = [{name = 'wifi', share = 0.6, client = 'phone', nat = 'port_restricted'},
                        {name = 'office', share = 0.4, client = 'browser', udp = false}]
      event = [{at_s = 2, over_s = 16, action = 'join', share = 0.9}])",
             .own_delays = true});

  // The edge has room for half of them. Each of the others breaks promise 3 once, and nobody else may.
  for (const auto& [promise, count] : mesh.report().at("violations").items())
    EXPECT_EQ(count, promise == "smooth" ? mesh.figure("never_played") : 0) << promise;
  EXPECT_LE(mesh.figure("never_played"), 30);
  EXPECT_EQ(mesh.figure("waited_with_room_s"), 0);
  EXPECT_GT(mesh.figure("long_stretches"), 0);
  EXPECT_NEAR(mesh.figure("retry_later_share"), 0.5, 0.2);
}

struct Crowd {
  double long_stretches = 0;
  bool skips = false;

  [[nodiscard]] bool is_served() const { return long_stretches >= 14 && !skips; }
};

// The edge carries about half of the phones, and they come within five seconds.
Crowd crowd_at(std::uint64_t seed) {
  Mesh mesh({.viewers = 36,
             .seed = seed,
             .duration = 50s,
             .toml = R"(
      stream.keyframe_interval_s = 2
      stream.keyframe_weight = 12
      origin.min_upload_kbps = 6000
      edges = {count = 1, upload_kbps_per_viewer = 1500}
      audience.initial_share = 0.1
      audience.class = [{name = 'wifi', share = 0.5, client = 'phone', nat = 'port_restricted'},
                        {name = 'cell', share = 0.5, client = 'phone', nat = 'symmetric'}]
      event = [{at_s = 4, over_s = 5, action = 'join', share = 0.9}])",
             .own_delays = true});
  EXPECT_GE(mesh.figure("on_time"), 0.9) << seed;
  return {mesh.figure("long_stretches"), mesh.figure("worst_on_time") < 0.99};
}

TEST(FullEdge, ThoseWhoWatchKeepTheirPlacesInACrowd) {
  for (std::uint64_t seed = 1; seed <= 8; ++seed) EXPECT_TRUE(crowd_at(seed).is_served()) << seed;
}

TEST(FullEdge, LetsNoViewerSkipInACrowd) {
  for (std::uint64_t seed = 19; seed < 35; ++seed) EXPECT_TRUE(crowd_at(seed).is_served()) << seed;
}

TEST(KnownIssue, AFullEdgeServesEveryCrowd) {
  std::uint64_t seed = 132;
  while (seed < 280 && crowd_at(seed).is_served()) ++seed;
  known_issue([&] { EXPECT_EQ(seed, 280); });
}

}  // namespace
}  // namespace mixcast::lab
