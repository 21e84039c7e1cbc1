#include "tests/stories/harness.h"

namespace mixcast::lab {
namespace {

MeshSetup joiners_at(Duration delay) {
  return {.viewers = 60,
          .duration = 30s,
          .toml = R"(stream.keyframe_interval_s = 4
            audience.initial_share = 0.3
            event = [{at_s = 10, over_s = 12, action = 'join', share = 0.7}])",
          .options = {.delay = delay}};
}

// Waiting for the next keyframe would take 2 s at the median.
TEST(Start, DoesNotDependOnTheNextKeyframe) {
  Mesh mesh(joiners_at(1800ms));

  EXPECT_TRUE(mesh.kept_promises());
  EXPECT_LE(mesh.figure("start_p50_ms"), 1500);
}

// A joiner holds its first picture as soon as at a short delay, and from then on is never told to retry.
TEST(Start, WaitingForTheLongestDelayBreaksNoPromiseAndCostsNoRetry) {
  MeshSetup setup = joiners_at(kMaxDelay);
  const Traces traces{setup.viewers};
  setup.options = traces.options();
  setup.options.delay = kMaxDelay;

  EXPECT_TRUE(Mesh{setup}.kept_promises());
  std::vector<Duration> waits;
  for (int viewer = 0; viewer < setup.viewers; ++viewer) {
    const Duration ready = traces.times(viewer, "play.began").at(0);
    waits.push_back(ready - traces.times(viewer, "host.began").at(0));
    for (const Duration retry : traces.times(viewer, "play.put_off")) EXPECT_TRUE(retry < ready) << viewer;
  }
  std::ranges::sort(waits);
  EXPECT_LE(to_ms(waits[waits.size() / 2]), 1500);
}

// They cannot reach each other, and each host takes only eight links from their address.
TEST(Start, TheLastOfManyBehindOneAddressStillFindsNeighbors) {
  Mesh mesh({.viewers = 24,
             .seed = 2,
             .toml = R"(audience.class = [{name = 'open', share = 0.5, upload_kbps = [12000, 16000]},
                      {name = 'dorm', share = 0.5, upload_kbps = [6000, 9000], nat = 'port_restricted', per_address = 50}]
    event = [{at_s = 8, over_s = 2, action = 'join', share = 0.1, pick = 'class:dorm'}])",
             .own_delays = true});

  EXPECT_TRUE(mesh.kept_promises());
}

// A single tracker cannot tell them that their NAT is symmetric. The others outbid them for the origin's
// places, though those had each other to turn to.
TEST(Start, ViewersThatCanReachOnlyTheOriginFindThatOut) {
  Mesh mesh({.viewers = 12,
             .toml = R"(origin = {trackers = 1, min_upload_kbps = 17000}
    network.region_shares = [1.0]
    network.region_rtt_ms = [[20]]
    audience.class = [{name = 'home', share = 0.75, upload_kbps = [6000, 9000], nat = 'port_restricted'},
                      {name = 'phone', share = 0.25, nat = 'symmetric'}])",
             .own_delays = true});

  EXPECT_TRUE(mesh.kept_promises());
}

TEST(OwnDelays, ViewersAreNearLiveAgainSoonAfterFaultsAndAnOriginsRestart) {
  Mesh mesh({.viewers = 40,
             .duration = 50s,
             .toml = R"(event = [
    {at_s = 6, over_s = 3, action = 'pause', share = 0.2, for_s = [2, 6]},
    {at_s = 6, over_s = 3, action = 'cut', share = 0.2, for_s = [2, 6]},
    {at_s = 20, action = 'origin_restart', for_s = [2, 2]}])",
             .own_delays = true});

  EXPECT_TRUE(mesh.kept_promises());
  EXPECT_LE(mesh.figure("play_p50_ms"), 900);
  EXPECT_LE(mesh.figure("play_p99_ms"), 2000);
}

}  // namespace
}  // namespace mixcast::lab
