#include "protocol/mesh/supply/surplus.h"

#include <gtest/gtest.h>

#include <utility>

namespace mixcast {
namespace {

// An origin with a keyframe each second, and a thousand viewers with 1.9 streams of upload each.
struct Event {
  void run_for(Duration span) {
    const double usual_share = std::exchange(spare_share, share);
    for (const Instant end = now + span; now < end; now += 33ms) {
      const bool keyframe = frames++ % 30 == 0;
      burst = burst.next(33ms, keyframe ? keyframe_bytes : 9000, Rate::kbps(2500));
      surplus.update(now, burst, Rate::kbps(2700), audience);
      const int blocks = keyframe ? keyframe_bytes / 1300 : 7;
      packets += blocks;
      spares += surplus.take_spare(burst, blocks) ? 1 : 0;
    }
    spare_share = usual_share;
  }
  [[nodiscard]] double factor() const { return surplus.headroom().factor(); }

  AudienceSummary audience{.viewers = 1000,
                           .receiving = 1000,
                           .decode_age_p50 = 200ms,
                           .upload_capacity = Rate::kbps(5'100'000),
                           .upload_median = Rate::kbps(5100)};
  int keyframe_bytes = 45'000;
  double share = 0.05;  // Of spares.
  Surplus surplus;
  Burst burst;
  Instant now{1h};
  int frames = 0;
  int packets = 0;
  int spares = 0;
};

TEST(Surplus, GoesToSparesIfBurstsAreShortAndToHeadroomIfTheyAreLong) {
  Event even;
  Event bursty{.keyframe_bytes = 200'000};
  even.run_for(20s);
  bursty.run_for(20s);
  EXPECT_LT(even.factor(), 1.1);
  EXPECT_NEAR(1.0 * even.spares / even.packets, 0.04, 0.02);
  EXPECT_GT(bursty.factor(), 1.25);
  EXPECT_EQ(bursty.spares, 0);
}

TEST(Surplus, ByDefaultGoesToHedgingWithoutSpares) {
  Event even{.share = spare_share};
  Event bursty{.keyframe_bytes = 200'000, .share = spare_share};
  Event jittery{.share = spare_share};
  jittery.audience.decode_age_p50 = 500ms;
  for (Event* event : {&even, &bursty, &jittery}) {
    event->run_for(20s);
    EXPECT_EQ(event->surplus.headroom().hedging, event == &even);
    EXPECT_EQ(event->spares, 0);
  }
}

TEST(Surplus, IsNotRaisedByAFewFastLinesOrByLiars) {
  Event event;
  event.audience.upload_median = Rate::kbps(3500);
  event.audience.upload_capacity = Rate::kbps(13'000'000);
  event.run_for(20s);
  EXPECT_EQ(event.factor(), 1);
  EXPECT_EQ(event.spares, 0);
}

TEST(Surplus, EndsAtOnceWhenViewersAreShed) {
  Event event{.keyframe_bytes = 200'000};
  event.run_for(20s);
  event.audience.shed = 30;
  event.run_for(33ms);
  EXPECT_EQ(event.factor(), 1);
}

TEST(Surplus, BuysNoSparesForJitteryLines) {
  Event event;
  event.audience.decode_age_p50 = 500ms;
  event.run_for(20s);
  EXPECT_EQ(event.spares, 0);
}

}  // namespace
}  // namespace mixcast
