#include "origin/control/advice.h"

#include <gmock/gmock.h>

#include "origin/status/input_meter.h"

namespace mixcast {
namespace {

using testing::AllOf;
using testing::ElementsAre;
using testing::Field;
using testing::HasSubstr;
using testing::IsEmpty;

auto one_that_says(auto... words) { return ElementsAre(Field(&Advice::text, AllOf(HasSubstr(words)...))); }

struct AdviceTest : testing::Test {
  Conditions now{.stream = Rate::kbps(2500),
                 .keyframe_interval = 2s,
                 .uplink = Rate::kbps(10'000),
                 .viewers = 1000,
                 .viewers_upload = Rate::kbps(4'500'000)};
};

TEST_F(AdviceTest, NoneForAnOrdinaryEvent) { EXPECT_THAT(advise(now), IsEmpty()); }

TEST_F(AdviceTest, NamesDamageThatIsNotMended) {
  now.standby = standby::Status{.acting = true, .damaged = 3};
  EXPECT_THAT(advise(now), one_that_says("3 stored segments"));
}

TEST_F(AdviceTest, NamesABitrateThatTheAudienceCanCarry) {
  now.stream = Rate::kbps(6000);
  EXPECT_THAT(advise(now), one_that_says("bitrate to 3100 kbit/s", "mixcast relay"));
}

TEST_F(AdviceTest, ALadderIsJudgedByItsRungsAndNotByTheirSum) {
  now.stream = Rate::kbps(10'300);
  now.uplink = Rate::kbps(50'000);
  now.rungs = {Rate::kbps(6000), Rate::kbps(2500), Rate::kbps(1200), Rate::kbps(600)};
  EXPECT_THAT(advise(now), IsEmpty());
  now.rungs.resize(1);
  EXPECT_THAT(advise(now), one_that_says("lowest rung is 6000 kbit/s"));
}

TEST_F(AdviceTest, NamesARungWhoseVideoHasStopped) {
  now.closed_rungs = {"480p"};
  EXPECT_THAT(advise(now), one_that_says("No video comes for 480p"));
}

TEST_F(AdviceTest, NoticesAThinOriginBeforeAnyoneWatches) {
  now.viewers = 0;
  now.uplink = Rate::kbps(2000);
  EXPECT_THAT(advise(now), one_that_says("bitrate to 1400 kbit/s", "--upload-kbps"));
}

TEST_F(AdviceTest, NamesTheKeyframeSetting) {
  now.keyframe_interval = 8333ms;
  EXPECT_THAT(advise(now), one_that_says("8.3 s", "keyframe interval to 1 s"));
}

TEST_F(AdviceTest, SaysWhatASmallerEncoderBufferWouldGain) {
  now.burst = 250ms;
  EXPECT_THAT(advise(now), IsEmpty());
  now.burst = 560ms;
  EXPECT_THAT(advise(now), one_that_says("up to 350 ms closer", "Try 600 kbit"));
}

void add(InputMeter& meter, Instant now, std::size_t size, bool keyframe, Duration age = {}) {
  meter.add(now, {.born = EventTime{now.time_since_epoch() - age}, .keyframe = keyframe, .size = size});
}

TEST(InputMeter, AnEncoderThatCatchesUpIsNoFaster) {
  InputMeter meter;
  const Instant caught_up{1h};
  for (Duration age = 8s; age > 0s; age -= 100ms) add(meter, caught_up, 12'500, false, age);
  for (Duration time = 0s; time <= 2s; time += 100ms) add(meter, caught_up + time, 12'500, false);
  EXPECT_EQ(meter.rate(caught_up + 2s), Rate::kbps(1000));
}

TEST(InputMeter, ANarrowLineDoesNotLengthenTheKeyframeInterval) {
  InputMeter meter;
  for (int frame = 0; frame <= 100; ++frame)
    add(meter, Instant{1h + frame * 160ms}, 10'000, frame % 25 == 0, frame * 120ms);
  EXPECT_EQ(meter.keyframe_interval(Instant{1h + 16s}), 1s);
}

TEST(InputMeter, ABurstSpansTheSegmentsOfAFrameAndLapsesWhenKeyframesShrink) {
  InputMeter meter;
  // At 2,000 kbit/s: a keyframe in two segments, which hold half of each second.
  for (int frame = 0; frame < 250; ++frame) {
    const bool keyframe = frame % 25 == 0;
    add(meter, Instant{frame * 40ms}, keyframe ? 62'000 : 5250, keyframe);
    if (keyframe) add(meter, Instant{frame * 40ms}, 62'000, false);
  }
  EXPECT_NEAR(meter.burst(Instant{10s}) / 1ms, 500 * tuning::kBookable, 50);

  for (int frame = 250; frame < 800; ++frame) add(meter, Instant{frame * 40ms}, 10'000, frame % 25 == 0);
  EXPECT_LT(meter.burst(Instant{32s}), 50ms);
}

TEST(InputMeter, MeasuresTheEncoderAndForgetsItWhenItDrops) {
  InputMeter meter;
  for (int frame = 0; frame <= 200; ++frame) add(meter, Instant{frame * 40ms}, 10'000, frame % 100 == 0);
  EXPECT_EQ(meter.rate(Instant{8s}), Rate::kbps(2000));
  EXPECT_EQ(meter.keyframe_interval(Instant{8s}), 4s);
  EXPECT_FALSE(meter.live(Instant{10s}));

  add(meter, Instant{60s}, 10'000, true);
  EXPECT_EQ(meter.keyframe_interval(Instant{60s}), 0s);
}

}  // namespace
}  // namespace mixcast
