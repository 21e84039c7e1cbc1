#include <gtest/gtest.h>

#include "protocol/mesh/uplink/rate_estimator.h"

namespace mixcast {
namespace {

// A line of 4 Mbit/s with a buffer of 200 ms. The readings are shaped after those beside a real BBR upload.
class LongBuffer : public ::testing::Test {
 protected:
  LongBuffer() {
    for (int i = 0; i < 3; ++i) probe();
    read(1ms);
  }

  void probe() {
    estimator_.note_probe({.bytes = 20'000, .sending = 25ms, .growth = 15ms, .witnesses = 3}, kLine);
  }
  void read(Duration queue) {
    history_.note_sent(now_ + 100ms, estimator_.rate().bytes_in(200ms));
    now_ += 200ms;
    std::ignore = estimator_.note_reading(now_, {now_, queue, 0}, gauge_, history_);
  }
  void overload() {
    read(60ms);
    read(160ms);
  }
  // Echoes whose delay swings so far.
  void swing(Duration by) {
    for (int i = 0; i < 100; ++i) {
      const Instant sent = now_ + i * 1ms;
      const wire::Echo echo{.sent = wire::stamp_of(sent), .received = wire::stamp_of(sent + i % 2 * by)};
      std::ignore = gauge_.add(sent, {.echo = echo, .sent = sent}, 1);
    }
  }
  [[nodiscard]] double share() const { return estimator_.rate().to_kbps() / kLine.to_kbps(); }

 private:
  static constexpr Rate kLine = Rate::kbps(4'000);

  RateEstimator estimator_;
  QueueGauge gauge_;
  SendHistory history_;
  Instant now_{1h};
};

TEST_F(LongBuffer, AQueueThatGrowsAgainRightAfterACutIsAnotherPrograms) {
  overload();
  probe();
  EXPECT_GT(share(), 0.9);

  overload();
  probe();
  EXPECT_LE(share(), 0.25);
}

TEST_F(LongBuffer, CutsThatAreFarApartAreTheLinesOwn) {
  overload();
  probe();
  for (int i = 0; i < 10; ++i) read(1ms);
  overload();
  probe();

  EXPECT_GT(share(), 0.9);
}

TEST_F(LongBuffer, TheSwingsOfAFightDoNotHideTheSmallQueueThatStays) {
  overload();
  for (int i = 0; i < 2; ++i) read(160ms);
  swing(20ms);
  for (int i = 0; i < 15; ++i) read(45ms);
  probe();
  EXPECT_LE(share(), 0.25);

  for (int i = 0; i < 10; ++i) read(1ms);
  probe();
  EXPECT_GT(share(), 0.9);
}

}  // namespace
}  // namespace mixcast
