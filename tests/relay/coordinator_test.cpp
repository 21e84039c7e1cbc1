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

// After a minute with 1 Gbit/s of streams.
Coordinator::Plan plan_for(Coordinator::Survey survey, bool shares_cores = false) {
  Instant now{1h};
  const EdgeConfig config{.uplink = Rate::kbps(100'000'000), .shares_cores = shares_cores};
  const Viewer feeder{now, real_crypto(), {.trackers = {Address::v4(1, 1)}}, {}};
  Registration registration{real_crypto(), {}, config.credential, {}, {}};
  Coordinator coordinator{now, config, feeder, registration};
  survey.http_booked = Rate::kbps(1'000'000);
  Coordinator::Plan plan;
  for (int second = 0; second < 60; ++second) {
    survey.http_bytes += survey.http_booked.bytes_in(1s);
    plan = coordinator.update(now += 1s, survey);
  }
  return plan;
}

constexpr double kGigabitCost = 400 * CpuBudget::kHttpsCost;

TEST(Coordinator, TheHandshakesOfThoseWhoAreRefusedTakeNoRoomFromStreams) {
  const Coordinator::Plan plan = plan_for({.http_busy = kGigabitCost + 0.4, .http_handshaking = 0.4});
  EXPECT_NEAR(plan.stream_bandwidth.to_kbps(), 1'000'000 * Shard::kMostBusy / kGigabitCost, 100);
  // The measurement counts. With the usual cost's weight, these streams take (0.4 + 0.08) / (400 + 200) each.
  EXPECT_NEAR(plan_for({.http_busy = 0.8, .http_handshaking = 0.4}).stream_bandwidth.to_kbps(),
              1'000'000 + 2500 * (Shard::kMostBusy - 0.4) / 0.0008, 100);
}

TEST(Coordinator, AShardAndTheWebServerOnOneCoreHaveOneBudget) {
  const Coordinator::Survey survey{.shards = {{.busy = 0.1, .cpu = 0.1}}, .http_busy = kGigabitCost};
  const Coordinator::Plan shared = plan_for(survey, true);
  EXPECT_NEAR(shared.stream_bandwidth.to_kbps(), 1'000'000 * (Shard::kMostBusy - 0.1) / kGigabitCost, 100);
  EXPECT_NEAR(shared.conditions.busy_beside, kGigabitCost, 0.001);
  EXPECT_EQ(plan_for(survey).conditions.busy_beside, 0);
}

TEST(Coordinator, AnIdleWebServerTakesNoMoreOfARushThanItCanCarry) {
  const Instant now{1h};
  const EdgeConfig config{.uplink = Rate::kbps(100'000'000)};
  const Viewer feeder{now, real_crypto(), {.trackers = {Address::v4(1, 1)}}, {}};
  Registration registration{real_crypto(), {}, config.credential, {}, {}};
  Coordinator coordinator{now, config, feeder, registration};
  EXPECT_NEAR(coordinator.update(now + 1s, {}).stream_bandwidth.to_kbps(),
              1'000'000 * Shard::kMostBusy / kGigabitCost, 100);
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
