#include "protocol/mesh/uplink/queue_gauge.h"

#include <gtest/gtest.h>

namespace mixcast {
namespace {

constexpr int kReceivers = 5;
constexpr int kDatagramsAnEcho = 20;

// Two of five receivers get nothing for a second. Returns the highest loss that any reading showed.
double worst_loss(bool they_echo_meanwhile, bool they_are_full = false) {
  QueueGauge gauge;
  std::array<std::uint8_t, kReceivers> lost{};
  double worst = 0;
  for (int round = 1; round < 20; ++round) {
    for (std::uint16_t link = 0; link < kReceivers; ++link) {
      const Instant sent = Instant{1h} + round * tuning::kStatusPeriod + link * 1ms;
      const bool away = link < 2 && round >= 10 && round < 14;
      if (away) lost[link] += kDatagramsAnEcho;
      if (away && !they_echo_meanwhile) continue;
      wire::Echo echo{wire::stamp_of(sent), wire::stamp_of(sent + 10ms)};
      echo.lost = lost[link];
      const auto counter = static_cast<std::uint16_t>(round * kDatagramsAnEcho);
      if (const auto reading =
              gauge.add(sent + 20ms, {{link}, echo, sent, counter, away && they_are_full}, kReceivers))
        worst = std::max(worst, reading->loss);
    }
  }
  return worst;
}

TEST(QueueGauge, WhatIsLostToNeighborsThatAreAwayIsNoOverflowOfOurs) { EXPECT_EQ(worst_loss(false), 0); }

TEST(QueueGauge, NorIsWhatTheirFullDownlinksDrop) { EXPECT_EQ(worst_loss(true, true), 0); }

TEST(QueueGauge, WhatSeveralNeighborsLoseWhileTheyEchoIsOurs) { EXPECT_GT(worst_loss(true), 0.2); }

}  // namespace
}  // namespace mixcast
