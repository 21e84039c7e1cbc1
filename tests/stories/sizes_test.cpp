#include "protocol/mesh/segments/layout.h"
#include "tests/stories/harness.h"
#include "tests/support/known_issue.h"

namespace mixcast::lab {
namespace {

// Viewers, and the stream's kbit/s.
class AnySize : public testing::TestWithParam<std::tuple<int, int>> {};

TEST_P(AnySize, PlaysWithoutTuning) {
  const auto [viewers, kbps] = GetParam();
  Mesh mesh({.viewers = viewers, .bitrate_kbps = static_cast<double>(kbps)});

  EXPECT_TRUE(mesh.kept_promises());
  EXPECT_LE(mesh.figure("decode_all_p99_ms"), 1000);
  EXPECT_LE(mesh.figure("start_p99_ms"), 4000);
  EXPECT_LE(mesh.figure("neighbors_max"), std::min(viewers, 20));
  EXPECT_EQ(mesh.figure("long_stretches"), viewers);
}

INSTANTIATE_TEST_SUITE_P(Mesh, AnySize,
                         testing::Combine(testing::Values(1, 3, 20), testing::Values(500, 2500, 8000)));
// With up to 20 viewers, nobody could have too many neighbors.
INSTANTIATE_TEST_SUITE_P(Crowd, AnySize, testing::Combine(testing::Values(60), testing::Values(500, 2500)));

// The story above keeps this limit on most shuffles, but not on all.
TEST(KnownIssue, ACrowdOnSlowLinesStartsWithinFourSecondsWhateverItsLuck) {
  double slowest_ms = 0;
  for (std::uint32_t shuffle = 0; shuffle < 150 && slowest_ms <= 4000; ++shuffle) {
    Mesh mesh({.viewers = 60, .duration = 7s, .bitrate_kbps = 500, .options = {.shuffle = shuffle}});
    slowest_ms = mesh.figure("start_p99_ms");
  }
  EXPECT_LE(slowest_ms, 6000);
  known_issue([&] { EXPECT_LE(slowest_ms, 4000); });
}

// Processes play on after the source has ended, so what a simulated viewer still holds then is no overhead.
TEST(Overhead, DoesNotGrowWithTheDelay) {
  const auto overhead_at = [](Duration delay) {
    return Mesh({.viewers = 3, .options = {.delay = delay}}).figure("overhead");
  };

  EXPECT_NEAR(overhead_at(5000ms), overhead_at(1000ms), 0.02);
}

TEST(Browsers, CarryTheStreamForEachOtherThroughSctpsWindows) {
  Mesh mesh({.viewers = 30,
             .toml = R"(
    [network]
    region_shares = [1.0]
    region_rtt_ms = [[80]]
    [[audience.class]]
    client = "browser"
    nat = "port_restricted")",
             .own_delays = true});

  EXPECT_TRUE(mesh.kept_promises());
  EXPECT_LE(mesh.figure("origin_share"), 0.2);
}

// All calls go through the origin's own line.
TEST(Browsers, ACrowdGetsInByWayOfTheOriginsOwnTracker) {
  Mesh mesh({.viewers = 40,
             .toml = R"(
    origin = {own_tracker = true, trackers = 0}
    network = {region_shares = [1.0], region_rtt_ms = [[80]]}
    audience.class = [{client = "browser", nat = "port_restricted"}])",
             .own_delays = true});

  EXPECT_TRUE(mesh.kept_promises());
  EXPECT_LE(mesh.figure("origin_share"), 0.2);
}

// Each opens more channels in a second than it may have neighbors.
TEST(Browsers, TheirHandshakesAreNotCountedAsCodedPackets) {
  Mesh mesh({.viewers = 60,
             .duration = 12s,
             .toml = "audience.class = [{client = 'browser', nat = 'port_restricted'}]",
             .own_delays = true});

  EXPECT_LE(mesh.figure("neighbors_max"), 20);
  EXPECT_GE(mesh.figure("neighbors_max"), 10);
}

// Those who join meanwhile must call browsers that sit on other trackers, or that have just moved.
TEST(Browsers, SpreadOverFourTrackersAndOutlastTheLossOfTwo) {
  Mesh mesh({.viewers = 40,
             .duration = 50s,
             .toml = R"(
    origin = {trackers = 4}
    network = {region_shares = [1.0], region_rtt_ms = [[80]]}
    audience.class = [{client = "browser", nat = "port_restricted"}]
    event = [{at_s = 12, action = "tracker_restart", count = 2, for_s = [100, 100]},
             {at_s = 12, over_s = 4, action = "join", share = 0.25},
             {at_s = 14, over_s = 10, action = "crash", share = 0.15}])",
             .own_delays = true});

  EXPECT_TRUE(mesh.kept_promises());
  EXPECT_LE(mesh.figure("origin_share"), 0.2);
}

TEST(Browsers, GetMoreAndSmallerPacketsThanAnAudienceWithout) {
  const auto packets = [](const char* client) {
    Mesh mesh({.viewers = 1, .toml = fmt::format("audience.class = [{{client = '{}'}}]", client)});
    mesh.run_for(20s);
    return static_cast<double>(mesh.stats(0).coded_received);
  };

  EXPECT_NEAR(packets("browser") / packets("native"), 1.0 * kMaxRowBytes / kSmallRowBytes, 0.1);
}

}  // namespace
}  // namespace mixcast::lab
