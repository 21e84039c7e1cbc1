#include "protocol/mesh/neighbors/lag.h"

#include <gtest/gtest.h>

#include "protocol/mesh/uplink/uplink.h"
#include "tests/mesh/stranger.h"

namespace mixcast {
namespace {

// Datagrams arrive every 2 ms, and are read in turns.
void run(Lag& lag, Instant& now, Duration turn, int turns) {
  for (int i = 0; i < turns; ++i, now += turn) {
    for (Duration at{}; at < turn; at += 2ms) lag.note(now + turn, now + at);
  }
}

TEST(Lag, LongTurnsAreStrainUntilTheyEnd) {
  Lag lag;
  Instant now;
  run(lag, now, 4ms, 250);
  EXPECT_EQ(lag.strain(), 0ms);
  run(lag, now, 20ms, 10);
  EXPECT_GT(lag.strain(), 50ms);
  run(lag, now, 4ms, 250);
  EXPECT_EQ(lag.strain(), 0ms);
}

TEST(Lag, APauseIsNoStrain) {
  Lag lag;
  Instant now;
  run(lag, now, 2s, 1);
  EXPECT_EQ(lag.strain(), 0ms);
}

// A browser's worker stamps datagrams when it reads them.
TEST(Lag, DatagramsThatWaitedForUsAreNoSignOfAFullLine) {
  for (const bool we_ran : {false, true}) {
    Instant now{1h};
    Neighborhood neighbors{lab::stand_in_crypto(), {.max_links = 8}, INT_MAX, {}};
    Stranger supplier{now, neighbors};
    for (int tick = 0; tick < 65; ++tick) {
      now += tuning::kTick;
      if (tick < 50 || we_ran) neighbors.tick(now);
      if (tick < 50) supplier.send_keepalive(now);
    }
    for (Duration waited = 280ms; waited >= 0ms; waited -= tuning::kTick)
      supplier.send_keepalive(now, false, waited);

    EXPECT_EQ(neighbors.full(), we_ran);
  }
}

TEST(Lag, AnUplinkStaysFullBetweenLongTurns) {
  const Rate rate = Rate::kbps(8000);
  Uplink uplink(rate, std::nullopt);
  uplink.set_lag(16ms);
  std::int64_t sent = 0;
  for (Instant now; now < Instant{10s}; now += 16ms) {
    for (; uplink.may_send(now); sent += 1000) uplink.note_sent(now, 1000);
  }
  EXPECT_NEAR(sent, rate.bytes_in(10s), rate.bytes_in(100ms));
}

}  // namespace
}  // namespace mixcast
