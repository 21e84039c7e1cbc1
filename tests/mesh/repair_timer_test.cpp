#include "protocol/mesh/demand/repair_timer.h"

#include <gtest/gtest.h>

namespace mixcast {
namespace {

constexpr Instant kDue{1h};
constexpr Rate kStream = Rate::kbps(2500);

// A keyframe of 240 kB, in four segments.
Burst keyframe() {
  Burst burst;
  for (int i = 0; i < 4; ++i) burst = burst.next(0ms, 60'000, kStream);
  return burst;
}

TEST(Burst, AKeyframeDelaysTheFramesBehindItUntilTheQueueHasDrained) {
  Burst burst = keyframe();
  EXPECT_NEAR(to_ms(burst.total()), 600, 5);
  int frames = 0;
  for (; !burst.calm(); ++frames) burst = burst.next(33ms, 6'000, kStream);
  EXPECT_NEAR(frames, 30, 2);
}

// Otherwise no usual age would ever be learnt from such a stream.
TEST(Burst, AnEvenStreamOfTenFramesASecondIsCalm) {
  Burst burst;
  for (int i = 0; i < 10; ++i) burst = burst.next(100ms, kStream.bytes_in(100ms), kStream);
  burst.interval = 100ms;
  EXPECT_TRUE(burst.calm());
}

TEST(RepairTimer, WaitsOutAKeyframeOnALaneThatKeepsBringingIt) {
  EXPECT_GT(RepairTimer{}.overdue_at({kDue, kDue + 600ms}, keyframe()), kDue + 600ms);
}

TEST(RepairTimer, GivesUpOnALaneThatTricklesWithoutCause) {
  EXPECT_LT(RepairTimer{}.overdue_at({kDue, kDue + 600ms}, Burst{}), kDue + 400ms);
}

TEST(RepairTimer, GivesUpOnALaneThatStopsInTheMiddleOfAKeyframe) {
  EXPECT_LT(RepairTimer{}.overdue_at({kDue, kDue + 200ms}, keyframe()), kDue + 300ms);
}

TEST(RepairTimer, WithUploadToSpareOrdersSoonerAndWaitsForNoLaneThatHasStopped) {
  RepairTimer timer;
  const RepairTimer::Lane stopped{kDue, kDue - 30ms};
  const Instant usual = timer.overdue_at(stopped, Burst{});
  EXPECT_FALSE(timer.stalled(usual, stopped));
  timer.advance(kDue, 0ms, true);
  EXPECT_LT(timer.overdue_at(stopped, Burst{}), usual);
  EXPECT_TRUE(timer.stalled(usual, stopped));
  EXPECT_FALSE(timer.stalled(usual + 1s, {kDue, kDue + 10ms}));
}

TEST(RepairTimer, NeedlessRepairsAddPatienceThatFades) {
  RepairTimer timer;
  timer.advance(kDue, 0ms, false);
  for (int i = 0; i < 20; ++i) timer.note_needless();
  timer.advance(kDue + 1s, 0ms, false);
  EXPECT_EQ(timer.margin(), 50ms);
  timer.advance(kDue + 10s, 5ms, false);
  EXPECT_EQ(timer.margin(), 20ms);
}

}  // namespace
}  // namespace mixcast
