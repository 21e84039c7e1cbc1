#include "protocol/mesh/ladder/rung_chooser.h"

#include <gtest/gtest.h>

#include "protocol/mesh/ladder/downlink_gauge.h"
#include "protocol/mesh/tuning.h"

namespace mixcast {
namespace {

struct Choosing : testing::Test {
  // The choice after so much time with the present facts.
  RungChooser::Choice after(Duration span) {
    for (const Instant end = now + span; now < end; now += tuning::kTick)
      std::ignore = chooser.choose(now, facts);
    return chooser.choose(now, facts);
  }

  Level level{.ladder{{"1080p", 1080}, {"720p", 720}, {"480p", 480}, {"360p", 360}, {"audio", 0}},
              .rungs{{.rate = Rate::kbps(6000), .price = Rate::kbps(8000)},
                     {.rate = Rate::kbps(2500)},
                     {.rate = Rate::kbps(1200)},
                     {.rate = Rate::kbps(600)},
                     {.rate = Rate::kbps(140), .price = Level::kUnaffordable, .live = false}}};
  RungChooser::Facts facts{.level = level, .watched = 2, .uplink = Rate::kbps(4000), .playing = true};
  RungChooser chooser{{}, 0.5};
  Instant now{1h};
};

TEST_F(Choosing, AShortageStepsOverADeadRungAndNeverDownToAudio) {
  level.rungs[2].live = false;
  facts.lacking = true;
  EXPECT_EQ(after(1s).rung, 2);
  EXPECT_EQ(after(5s).rung, 4);
  facts.watched = 4;
  EXPECT_EQ(after(20s).rung, 4);
}

TEST_F(Choosing, AHiddenViewerTakesOnlyAudioUnlessItUploads) {
  chooser.set_wish({.hidden = true});
  EXPECT_EQ(after(1s).rung, 2);
  facts.uplink = Rate{};
  EXPECT_EQ(after(0s).rung, 5);
  facts.watched = 5;
  chooser.set_wish({});
  EXPECT_EQ(after(0s).rung, 2);
  EXPECT_FALSE(after(0s).at_once) << "the audio must go on until the picture is there";
}

TEST_F(Choosing, ADipOfTheUplinksEstimateCostsNoRung) {
  facts.watched = 1;
  facts.uplink = Rate::kbps(8000);
  EXPECT_EQ(after(5s).rung, 1);
  facts.uplink = Rate::kbps(4000);
  EXPECT_EQ(after(3s).rung, 1);
  EXPECT_EQ(after(10s).rung, 2);
}

TEST_F(Choosing, AViewerClimbsOnlyWhenTheRungAdmitsIt) {
  facts.uplink = Rate::kbps(9000);
  level.rungs[0].admitted = 0;
  EXPECT_EQ(after(30s).rung, 2);
  EXPECT_TRUE(chooser.climbing());
  level.rungs[0].admitted = 1;
  EXPECT_EQ(after(Level::kAdmissionPeriod).rung, 1);
}

TEST_F(Choosing, InARoughMeshAClimberMustBringAllThatItTakes) {
  facts.rough = true;
  facts.uplink = Rate::kbps(8500);
  EXPECT_EQ(after(30s).rung, 2);
  facts.uplink = Rate::kbps(10'000);
  EXPECT_EQ(after(1s).rung, 1);
}

TEST_F(Choosing, OnlyADownlinkBelowTheRungsRateGivesUpThePicture) {
  std::ignore = after(1s);
  chooser.note_downlink(now, Rate::kbps(2600), false);
  EXPECT_EQ(after(0s).rung, 3);
  EXPECT_FALSE(after(0s).at_once);
  chooser.note_downlink(now, Rate::kbps(1500), false);
  EXPECT_EQ(after(0s).rung, 4);
  EXPECT_TRUE(after(0s).at_once);
}

TEST_F(Choosing, ADownlinkWithAShortBufferNeedsAWiderMargin) {
  chooser.note_downlink(now, Rate::kbps(3400), false);
  EXPECT_EQ(after(1s).rung, 2);
  chooser.note_downlink(now, Rate::kbps(3400), true);
  EXPECT_EQ(after(0s).rung, 3);
}

// The most windows in a row that agree, if datagrams come 200 ms late at each of these rates for 200 ms.
int agreeing_windows(std::initializer_list<double> rates_kbps, double loss = 0) {
  DownlinkGauge gauge;
  Instant now{1h};
  // Losses count only some seconds after a silence.
  for (const Instant end = now + 4s; loss > 0 && now < end; now += 10ms) gauge.note({now, 1200});
  int most = 0;
  for (const double kbps : rates_kbps) {
    for (const Instant end = now + 200ms; now < end; now += Rate::kbps(kbps).time_for(1200)) {
      gauge.note({now, 1200, 200ms, loss});
      most = std::max(most, gauge.take().value_or(DownlinkGauge::Reading{}).windows);
    }
  }
  return most;
}

TEST(DownlinkGauge, TellsANarrowLineFromAnUnevenSender) {
  EXPECT_GE(agreeing_windows({1500, 1450, 1520, 1480, 1500}), 3);
  EXPECT_EQ(agreeing_windows({2600, 950, 2000, 700, 3000}), 1);
}

TEST(DownlinkGauge, TakesWindowsThatReopenAfterASilenceForNoNarrowLine) {
  DownlinkGauge gauge;
  Instant now{1h};
  gauge.note({.at = now, .bytes = 1200});
  const auto trickle_for = [&](Duration span) {
    for (const Instant end = now + span; now < end; now += 15ms) gauge.note({now, 1200, 700ms});
  };
  now += 700ms;
  trickle_for(600ms);
  EXPECT_FALSE(gauge.take());
  trickle_for(600ms);

  EXPECT_TRUE(gauge.take());
}

TEST(DownlinkGauge, BelievesAQueueThatOverflowsThoughABusyHostReadsItUnevenly) {
  EXPECT_GE(agreeing_windows({400, 900, 2000, 700, 300}, 0.4), 3);
  EXPECT_LT(agreeing_windows({400, 900, 2000, 700, 300}, 0.01), 3);
}

}  // namespace
}  // namespace mixcast
