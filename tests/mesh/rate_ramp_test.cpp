#include "protocol/mesh/uplink/rate_ramp.h"

#include <gtest/gtest.h>

namespace mixcast {
namespace {

// A browser hands a share of its rate to SCTP, which lets no more than `window` out, into a modem.
struct Browser {
  void run_for(Duration span) {
    for (const Instant end = now + span; now < end; now += kStep) {
      if (pads && ramp.probe_due(now, Rate::kbps(16'000))) ramp.start_probe(now);
      const std::int64_t wanted =
          (ramp.rate() * (in_keyframe() || ramp.probing() ? 1 : share)).bytes_in(kStep);
      const std::int64_t handed = closes ? std::min(wanted, kMostHeld - held) : wanted;
      const Rate open = closes && queue == buffer ? line : window;
      const std::int64_t left = std::min(held + handed, open.bytes_in(kStep));
      held += handed - left;
      ramp.note_sent(now, handed);
      ramp.note_held_back(now, held);
      queue = std::clamp<Duration>(queue + line.time_for(left) - kStep, 0ms, buffer);
      if (now.time_since_epoch() % 120ms == 0ms)
        ramp.note_reading(now, {now - 40ms, queue + foreign_queue}, 2ms);
    }
  }

  [[nodiscard]] bool in_keyframe() const { return now.time_since_epoch() % 2s < keyframe; }

  static constexpr Duration kStep = 10ms;
  static constexpr std::int64_t kMostHeld = 40'000;
  Rate line;
  double share = 0.8;
  Rate window = Rate::kbps(1e5);
  Duration foreign_queue{};
  Duration keyframe{};  // Every two seconds, it uses all of its rate for so long.
  bool pads = false;
  Duration buffer = 200ms;
  bool closes = false;  // Its windows do at a full buffer, and the host then keeps back what waits.

  Instant now{1h};
  RateRamp ramp;
  std::int64_t held = 0;
  Duration queue{};
};

TEST(RateRamp, FindsAnyLineWithinSecondsAndStaysNearIt) {
  for (const double kbps : {800, 3'000, 8'000}) {
    Browser browser{Rate::kbps(kbps)};
    browser.run_for(10s);
    for (int second = 0; second < 120; ++second) {
      browser.run_for(1s);
      ASSERT_GT(browser.ramp.rate().to_kbps(), 0.7 * kbps);
      ASSERT_LT(browser.ramp.rate().to_kbps(), 1.5 * kbps);
    }
  }
}

TEST(RateRamp, KeyframesShowTheLineThoughLittleOfItIsUsed) {
  for (const double share : {0.3, 0.7}) {
    Browser browser{.line = Rate::kbps(6'000), .share = share, .keyframe = 200ms};
    browser.run_for(10s);
    double sum = 0;
    for (int second = 0; second < 100; ++second) {
      browser.run_for(1s);
      sum += browser.ramp.rate().to_kbps();
    }
    EXPECT_NEAR(sum / 100, 6'000, 600);
  }
}

TEST(RateRamp, BacksOffOnALineFarBelowItsFirstGuess) {
  Browser browser{.line = Rate::kbps(450), .buffer = 5s};
  browser.run_for(3s);
  EXPECT_LE(browser.ramp.rate().to_kbps(), 450);
}

TEST(RateRamp, FollowsALineThatShrinks) {
  Browser browser{Rate::kbps(6'000)};
  browser.run_for(20s);
  browser.line = Rate::kbps(1'500);
  browser.run_for(10s);
  EXPECT_LT(browser.ramp.rate(), Rate::kbps(2'000));
}

// Windows keep the queue short, and what gets through is then too little to pass for a burst.
TEST(RateRamp, FollowsALineThatHalvesWithinASecondWhateverItsBuffer) {
  for (const Duration buffer : {50ms, 400ms}) {
    Browser browser{
        .line = Rate::kbps(12'000), .share = 0.75, .keyframe = 200ms, .buffer = buffer, .closes = true};
    browser.run_for(20s);
    ASSERT_GT(browser.ramp.rate(), Rate::kbps(10'000));
    browser.line = Rate::kbps(5'000);
    browser.share = 1;  // Its receivers have yet to move.
    for (const Duration span : {1000ms, 500ms, 500ms}) {
      browser.run_for(span);
      EXPECT_NEAR(browser.ramp.rate().to_kbps(), 5'000, 750);
    }
  }
}

TEST(RateRamp, AHiccupBehindAKeyframeIsNoShrunkenLine) {
  Browser browser{.line = Rate::kbps(8'000), .share = 0.7, .keyframe = 200ms};
  browser.run_for(20s);
  for (const Duration queue : {60ms, 600ms, 480ms, 360ms, 240ms, 120ms, 0ms}) {
    browser.foreign_queue = queue;
    browser.run_for(120ms);
  }
  EXPECT_GT(browser.ramp.rate(), Rate::kbps(6'400));
}

TEST(RateRamp, BytesThatWaitForAWindowEarnNoGrowth) {
  Browser browser{.line = Rate::kbps(50'000), .window = Rate::kbps(2'000)};
  browser.run_for(60s);
  EXPECT_LT(browser.ramp.rate(), Rate::kbps(4'000));
}

TEST(RateRamp, AQueueThatItDidNotMakeCostsNothing) {
  Browser browser{.line = Rate::kbps(8'000), .share = 0.1, .foreign_queue = 150ms};
  const Rate before = browser.ramp.rate();
  browser.run_for(20s);
  EXPECT_EQ(browser.ramp.rate(), before);
}

TEST(RateRamp, OneLateEchoCostsNothingWhileLittleIsAskedOfIt) {
  Browser browser{.line = Rate::kbps(8'000), .share = 0.4};
  browser.run_for(5s);
  const Rate before = browser.ramp.rate();
  browser.foreign_queue = 40ms;
  browser.run_for(120ms);
  browser.foreign_queue = 0ms;
  browser.run_for(10s);
  EXPECT_GE(browser.ramp.rate(), before);
}

TEST(RateRamp, FindsItsLineWithinSecondsThoughNothingIsAskedOfIt) {
  Browser browser{.line = Rate::kbps(8'000), .share = 0.02, .pads = true};
  browser.run_for(10s);
  EXPECT_NEAR(browser.ramp.rate().to_kbps(), 8'000, 1'600);
}

TEST(RateRamp, DoublesUntilItMeetsAQueueButOffersNoMoreThanATabCanSend) {
  Browser cable{.line = Rate::kbps(14'000), .share = 0.02, .pads = true};
  cable.run_for(2s);
  EXPECT_GT(cable.ramp.rate(), Rate::kbps(9'000));
  cable.run_for(3s);
  EXPECT_NEAR(cable.ramp.rate().to_kbps(), 14'000, 2'800);
  Browser fibre{.line = Rate::kbps(90'000), .keyframe = 200ms};
  fibre.run_for(60s);
  EXPECT_EQ(fibre.ramp.rate(), RateRamp::kMost);
}

TEST(RateRamp, RecoversFromARateThatIsTooLowToWinReceivers) {
  Browser browser{.line = Rate::kbps(400), .pads = true};
  browser.run_for(10s);
  ASSERT_LT(browser.ramp.rate(), Rate::kbps(700));
  browser.line = Rate::kbps(4'000);
  browser.share = 0.02;
  browser.run_for(35s);
  EXPECT_NEAR(browser.ramp.rate().to_kbps(), 4'000, 800);
}

}  // namespace
}  // namespace mixcast
