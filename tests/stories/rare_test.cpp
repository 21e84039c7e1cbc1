#include "protocol/mesh/uplink/control_load.h"
#include "tests/stories/harness.h"

// What random scenarios found: see journal/sweep.md.
namespace mixcast::lab {
namespace {

TEST(SlowLines, AnUplinkIsMeasuredBehindABufferShorterThanATrain) {
  Mesh mesh(
      {.viewers = 20,
       .bitrate_kbps = 500,
       .toml = "audience.class = [{name = 'slow', share = 1, upload_kbps = [3500, 4500], queue_ms = 50}]"});
  mesh.run_for(8s);

  for (int viewer = 0; viewer < 20; ++viewer) EXPECT_GT(mesh.stats(viewer).uplink, Rate::kbps(500));
  EXPECT_TRUE(mesh.kept_promises());
}

TEST(SlowLines, ControlTrafficIsBookedAsItIsSentButNeverTakesAllTheRoom) {
  ControlLoad load;
  Instant now;
  const auto send_for = [&](Duration span, Rate rate) {
    Rate booked;
    for (const Instant until = now + span; now < until; now += 20ms) {
      load.note_sent(rate.bytes_in(20ms));
      booked = load.rate(now, Rate::kbps(1000));
    }
    return booked.to_kbps();
  };

  EXPECT_NEAR(send_for(5s, Rate::kbps(250)), 250, 15);
  EXPECT_EQ(send_for(5s, Rate::kbps(900)), 500);
  EXPECT_EQ(send_for(10s, Rate::kbps(20)), 70);
}

TEST(Restart, TheOriginFillsItsPlacesBeforeItsFirstSegment) {
  Mesh mesh({.viewers = 10, .bitrate_kbps = 500, .toml = R"(stream.keyframe_interval_s = 2
    event = [{at_s = 9, action = 'origin_restart', for_s = [1.1, 1.1]}])"});
  const auto lanes_from_origin = [&] {
    std::ptrdiff_t lanes = 0;
    for (int viewer = 0; viewer < 10; ++viewer) {
      lanes += std::ranges::count(mesh.stats(viewer).lanes, 1, &LaneStats::hops);
    }
    return lanes;
  };
  mesh.run_for(8500ms);
  const auto before = lanes_from_origin();

  mesh.run_for(3300ms);

  EXPECT_GE(lanes_from_origin(), before * 3 / 4);
}

TEST(Partition, FarViewersWhoKeptEachOtherCompanyPlayAllThatIsBornAfterIt) {
  Mesh mesh({.viewers = 20, .duration = 50s, .toml = R"(stream.fps = 60
    network.region_rtt_ms = [[160, 160, 160], [160, 160, 160], [160, 160, 160]]
    event = [{at_s = 8, action = 'partition', share = 0.4, for_s = [6, 6]}])"});

  EXPECT_TRUE(mesh.kept_promises());
}

TEST(Joiners, WhoWaitedForATrackerDoNotStartOnAKeyframeWithHolesBehindIt) {
  constexpr std::string_view kToml = R"(event = [
    {at_s = 4, action = 'tracker_restart', count = 2, for_s = [9, 9]},
    {at_s = 5, action = 'join', share = 2}])";
  // The shorter story forgives fewer misses, and in the longer one every joiner is sure to be judged.
  Mesh shorter({.viewers = 12, .seed = 2, .toml = kToml});
  Mesh longer({.viewers = 12, .seed = 2, .duration = 50s, .toml = kToml});

  EXPECT_TRUE(shorter.kept_promises());
  EXPECT_TRUE(longer.kept_promises());
  EXPECT_EQ(longer.figure("long_stretches"), 36);
}

TEST(Joiners, WhoTakeAllSpareUploadLeaveThoseWhoPlayTheirLateRepairs) {
  Mesh mesh({.viewers = 60,
             .duration = 38s,
             .toml = "audience.class = [{upload_kbps = [3700, 4500], access_ms = [20, 50]}]"});

  EXPECT_TRUE(mesh.kept_promises());
}

}  // namespace
}  // namespace mixcast::lab
