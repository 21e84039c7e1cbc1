#include "protocol/mesh/supply/push_queue.h"

#include <gtest/gtest.h>

#include <set>

#include "base/random.h"
#include "protocol/mesh/supply/allowance.h"

namespace mixcast {
namespace {

constexpr Instant kNow{1h};

void add(PushQueue& queue, SendClass send_class, SegmentId segment, int count = 1) {
  for (int i = 0; i < count; ++i)
    queue.add(
        {.turn = kNow - 1s + segment * 33ms, .queued = kNow, .segment = segment, .send_class = send_class});
}

TEST(PushQueue, TheEarliestTurnGoesFirstWithinAClass) {
  PushQueue queue{1000};
  add(queue, SendClass::kLive, 5, 100);
  add(queue, SendClass::kLive, 4);
  EXPECT_EQ(queue.take(kNow)->segment, 4);
}

TEST(PushQueue, PushesLeaveByTurnWhetherOrNotTheyCameInThatOrder) {
  PushQueue queue{10'000};
  std::multiset<SegmentId> waiting;
  Random random{1};
  for (int i = 0; i < 5000; ++i) {
    const auto segment = static_cast<SegmentId>(random.below(4) == 0 ? random.below(i + 1) : i);
    add(queue, SendClass::kLive, *waiting.insert(segment));
    while (!waiting.empty() && random.below(i % 1000 < 500 ? 4 : 20) >= 3)
      ASSERT_EQ(queue.take(kNow)->segment, waiting.extract(waiting.begin()).value());
  }
}

TEST(PushQueue, AnEdgeReplacesALossHoweverMuchItHasSentToOthersInARoundTrip) {
  PushQueue queue{8000, 300ms};
  for (int i = 0; i < 6000; ++i) {
    const NeighborId to{static_cast<std::uint16_t>(i % 600)};
    queue.note_sent({.queued = kNow + i * 30us, .segment = i, .neighbor = to}, i / 600);
  }
  const std::vector<Push> lost = queue.take_lost({7}, {.first = 0, .count = 2});
  ASSERT_EQ(lost.size(), 2);
  EXPECT_EQ(lost[0].segment, 7);
  EXPECT_EQ(lost[1].segment, 607);
  EXPECT_TRUE(queue.take_lost({7}, {.first = 0, .count = 2}).empty());
}

// The origin once dropped the tail of such a keyframe, and then nobody could decode it.
TEST(PushQueue, APushIsNotStaleWhileAHugeKeyframeExplainsItsWait) {
  PushQueue queue{1000};
  queue.add({.turn = kNow, .queued = kNow, .segment = 1});
  queue.add({.turn = kNow, .queued = kNow, .burst = 900ms, .segment = 2});
  EXPECT_EQ(queue.take(kNow + 900ms)->segment, 2);
}

TEST(PushQueue, LivePacketsGoFirstAndBacklogLast) {
  PushQueue queue{1000};
  add(queue, SendClass::kBacklog, 1);
  add(queue, SendClass::kRepair, 2);
  add(queue, SendClass::kLive, 3);
  for (const SegmentId segment : {3, 2, 1}) EXPECT_EQ(queue.take(kNow)->segment, segment);
}

TEST(Allowance, AReceiverThatReportsEverythingLostGetsAQuarterAgain) {
  Allowance allowance;
  int replaced = 0;
  for (int fresh = 0; fresh < 1000; ++fresh) {
    allowance.note_fresh_packet();
    while (allowance.take_replacement({})) ++replaced;
  }
  EXPECT_NEAR(replaced, 250, 5);
}

TEST(Allowance, ExtrasTakeAThirdOfTheUplinkInTheLongRun) {
  Allowance allowance;
  Duration taken{};
  for (Instant now = kNow; now < kNow + 30s; now += 10ms)
    taken += allowance.take_extra(now, 10ms) ? 10ms : 0ms;
  EXPECT_NEAR(to_seconds(taken), 11, 0.1);
}

TEST(PushQueue, ARepairWhoseTurnHasComeMayGoFirst) {
  PushQueue queue{1000};
  queue.add({.turn = kNow + 10ms, .queued = kNow, .segment = 1, .send_class = SendClass::kRepair});
  add(queue, SendClass::kLive, 2);
  add(queue, SendClass::kLive, 2);
  EXPECT_EQ(queue.take(kNow, true)->segment, 2);
  EXPECT_EQ(queue.take(kNow + 10ms, true)->segment, 1);
}

}  // namespace
}  // namespace mixcast
