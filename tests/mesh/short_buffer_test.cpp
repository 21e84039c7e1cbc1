#include <gtest/gtest.h>

#include "protocol/mesh/uplink/rate_estimator.h"

namespace mixcast {
namespace {

// A line of 4 Mbit/s that has dropped a fifth of each probe, and has been calm since.
class ShortBuffer : public ::testing::Test {
 protected:
  ShortBuffer() {
    read(1ms, 0.1);  // Readings begin before the line has been measured.
    for (int i = 0; i < 4; ++i) {
      estimator_.note_probe(
          {.bytes = 25'000, .lost_bytes = 5'000, .sending = 25ms, .growth = 15ms, .witnesses = 3}, kLine);
    }
    read(1ms, 0, 4);
  }

  void read(Duration queue, double loss, int times = 1) {
    for (int i = 0; i < times; ++i) {
      history_.note_sent(now_ + 100ms, kLine.bytes_in(200ms));
      now_ += 250ms;
      std::ignore = estimator_.note_reading(now_, {now_, queue, loss}, QueueGauge{}, history_);
    }
  }
  [[nodiscard]] double share() const { return estimator_.rate().to_kbps() / kLine.to_kbps(); }

 private:
  static constexpr Rate kLine = Rate::kbps(4'000);

  RateEstimator estimator_;
  SendHistory history_;
  Instant now_{1h};
};

TEST_F(ShortBuffer, KeepsRoomFreeAndYieldsToTheFirstReadingOfAFight) {
  EXPECT_NEAR(share(), 0.82, 0.02);
  read(14ms, 0.15);
  EXPECT_LT(share(), 0.13);
}

TEST_F(ShortBuffer, YieldsNeitherToAQueueAloneNorToLossAlone) {
  read(14ms, 0);
  read(1ms, 0.3);
  EXPECT_NEAR(share(), 0.82, 0.02);
}

TEST_F(ShortBuffer, IsDisprovedByALongQueue) {
  read(40ms, 0);
  read(14ms, 0.15);
  EXPECT_GT(share(), 0.95);
}

TEST_F(ShortBuffer, IsDisprovedByRepeatedLossWithoutAQueue) {
  read(1ms, 0.02, 5);
  read(14ms, 0.15);
  EXPECT_GT(share(), 0.95);
}

}  // namespace
}  // namespace mixcast
