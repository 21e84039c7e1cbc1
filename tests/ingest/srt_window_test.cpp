#include "origin/ingest/srt_window.h"

#include <gtest/gtest.h>

namespace mixcast::ingest {
namespace {

// 500 packets a second, whose numbers wrap, on a line with an RTT of 50 ms.
class SrtWindowing : public ::testing::Test {
 protected:
  SrtWindowing() { receive(1000); }

  void receive(int count, bool acknowledged = true) {
    for (int i = 0; i < count; ++i) {
      now += 2ms;
      window.handle_data(now, next++ & 0x7fff'ffff, (now - Instant{1h}).count());
      if (acknowledged) window.handle_ack(next & 0x7fff'ffff, 50ms);
    }
  }
  void lose_one_for(Duration span) {
    ++next;
    receive(static_cast<int>(span / 2ms), false);
  }

  Instant now{1h};
  std::uint32_t next = 0x7fff'ffff - 1100;
  SrtWindow window{next};
};

TEST_F(SrtWindowing, LossesThatAreSoonRepairedLimitNothing) {
  for (int i = 0; i < 20; ++i) {
    lose_one_for(300ms);
    receive(1);
  }
  EXPECT_EQ(window.size(), std::nullopt);
  EXPECT_FALSE(window.poll_probe(now + 10s));
}

TEST_F(SrtWindowing, ALossThatLastsLimitsTheSenderToEightRoundTrips) {
  lose_one_for(500ms);
  EXPECT_NEAR(window.size().value_or(0), 250, 2);
}

TEST_F(SrtWindowing, TheWindowGrowsWhileNothingIsOverdueAndShrinksWhenSomethingIs) {
  lose_one_for(500ms);
  receive(2000);
  EXPECT_NEAR(window.size().value_or(0), 450, 3);
  lose_one_for(500ms);
  receive(1);
  EXPECT_NEAR(window.size().value_or(0), 350, 3);
}

TEST_F(SrtWindowing, SilenceWidensTheWindowBeyondAllThatMayHaveBeenLost) {
  lose_one_for(2s);
  EXPECT_TRUE(window.poll_probe(now));  // The sender has yet to hear of the window.
  EXPECT_FALSE(window.poll_probe(now + 100ms));
  ASSERT_TRUE(window.poll_probe(now += 150ms));
  EXPECT_GT(window.size(), 1001);
  for (int i = 0; i < 13; ++i) ASSERT_TRUE(window.poll_probe(now += 150ms));
  EXPECT_GE(window.size(), 8192);
  receive(1);
  EXPECT_NEAR(window.size().value_or(0), 250, 2);
}

}  // namespace
}  // namespace mixcast::ingest
