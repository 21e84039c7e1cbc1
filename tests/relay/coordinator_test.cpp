#include "edge/shard/coordinator.h"

#include <gtest/gtest.h>

#include "protocol/mesh/viewer.h"

namespace mixcast {
namespace {

TEST(Coordinator, TheShardsLeaveRoomForWhatTheFeederSends) {
  constexpr Rate kLent = Rate::kbps(6000);
  Instant now{1h};
  const EdgeConfig config{.uplink = Rate::kbps(75'000), .shards = 2};
  Viewer feeder{
      now, real_crypto(), {.trackers = {Address::v4(1, 1)}, .relay_uplink = config.feeder_uplink()}, {}};
  Registration registration{real_crypto(), {}, config.credential, {}, {}};
  Coordinator coordinator{now, config, feeder, registration};

  Coordinator::Plan plan;
  for (const Instant end = now + 10s; now < end;) {
    feeder.note_overhead(now, kLent.bytes_in(tracking::kEdgeReportPeriod));
    plan = coordinator.update(now += tracking::kEdgeReportPeriod, {});
  }
  EXPECT_NEAR(plan.conditions.streams.to_kbps(), kLent.to_kbps() / config.shards, 30);
}

TEST(Coordinator, TheHandshakesOfThoseWhoAreRefusedTakeNoRoomFromStreams) {
  Instant now{1h};
  const EdgeConfig config{.uplink = Rate::kbps(10'000'000)};
  const Viewer feeder{now, real_crypto(), {.trackers = {Address::v4(1, 1)}}, {}};
  Registration registration{real_crypto(), {}, config.credential, {}, {}};
  Coordinator coordinator{now, config, feeder, registration};
  const Coordinator::Plan plan =
      coordinator.update(now += 1s, {.http_bytes = 12'500'000, .http_busy = 0.9, .http_handshaking = 0.7});
  EXPECT_NEAR(plan.stream_bandwidth.to_kbps(), 100'000 * Shard::kMostBusy / 0.2, 100);
}

TEST(Coordinator, TheLoadIsZeroAtRestAndCoversHlsRewindAndTheCpu) {
  const EdgeConfig config{.uplink = Rate::kbps(10'000)};
  const auto load_with = [&](std::uint64_t Coordinator::Survey::*bytes, int viewers, double busy) {
    Instant now{1h};
    const Viewer feeder{now, real_crypto(), {.trackers = {Address::v4(1, 1)}}, {}};
    Registration registration{real_crypto(), {}, config.credential, {}, {}};
    Coordinator coordinator{now, config, feeder, registration};
    Coordinator::Survey survey{
        .draining = true, .http_busy = busy, .http_experience = {{.unmeasured = viewers}}};
    for (int second = 0; second < 30; ++second) {
      if (bytes != nullptr) survey.*bytes += Rate::kbps(8500).bytes_in(1s);
      coordinator.update(now += 1s, survey);
    }
    return coordinator.figures().load;
  };
  EXPECT_EQ(load_with(nullptr, 0, 0.02), 0);
  EXPECT_NEAR(load_with(nullptr, 5, 0.35), 0.5, 0.01);
  EXPECT_NEAR(load_with(&Coordinator::Survey::hls_bytes, 5, 0), 1, 0.01);
  EXPECT_NEAR(load_with(&Coordinator::Survey::past_bytes, 0, 0), 1, 0.01);
}

}  // namespace
}  // namespace mixcast
