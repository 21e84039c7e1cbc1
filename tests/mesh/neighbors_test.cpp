#include <gtest/gtest.h>

#include <cmath>

#include "base/random.h"
#include "protocol/mesh/neighbors/failure_detector.h"
#include "protocol/mesh/neighbors/loss_detector.h"
#include "protocol/mesh/neighbors/receive_clock.h"
#include "protocol/mesh/neighbors/seats.h"

namespace mixcast {
namespace {

constexpr Instant kStart{1h};

// A supplier's keepalives for ten minutes, over a path that adds an exponential delay at each end.
struct Heartbeats {
  explicit Heartbeats(double jitter_ms) {
    Random random{1};
    const auto extra = [&] { return from_ms(-jitter_ms * std::log(1 - random.unit())); };
    for (Instant sent = kStart; sent < kStart + 10min; sent += tuning::kKeepalive) {
      last = std::max(last, sent + extra() + extra());
      false_alarms += detector.suspect(last, Cadence::kKeepalive) ? 1 : 0;
      detector.note_arrival(last, last - sent);
    }
  }

  FailureDetector detector{kStart, 20ms};
  Instant last = kStart;
  int false_alarms = 0;
};

TEST(FailureDetector, IsQuickOnACleanPath) {
  const Heartbeats path{1};
  EXPECT_EQ(path.false_alarms, 0);
  EXPECT_TRUE(path.detector.suspect(path.last + 130ms, Cadence::kKeepalive));
  EXPECT_FALSE(path.detector.suspect(path.last + 600ms, Cadence::kStatus));
}

TEST(FailureDetector, WaitsOutJitterAndStillFindsTheDead) {
  const Heartbeats path{20};
  EXPECT_LE(path.false_alarms, 5);  // A fixed 110 ms raises hundreds.
  EXPECT_TRUE(path.detector.suspect(path.last + 500ms, Cadence::kKeepalive));
}

TEST(FailureDetector, LearnsAPathsJitterFromItsFirstFewDatagrams) {
  FailureDetector detector{kStart, 0ms};
  for (const Duration queued : {0ms, 30ms, 0ms, 30ms}) detector.note_arrival(kStart, queued);
  EXPECT_GT(detector.jitter(), 15ms);
}

TEST(FailureDetector, TakesAChokedSupplierForSilent) {
  FailureDetector detector{kStart, 0ms};
  Instant now = kStart;
  for (Duration queued{}; queued < 400ms; queued += 5ms) detector.note_arrival(now += 20ms, queued);
  EXPECT_TRUE(detector.suspect(now, Cadence::kKeepalive));
}

TEST(ReceiveClock, RunsLateWhileEverythingQueues) {
  ReceiveClock clock;
  clock.note(kStart, {{1}, kStart, 300ms});
  EXPECT_EQ(clock.now(), kStart - 300ms);
  EXPECT_EQ(clock.own_delay(kStart), 300ms);
  clock.note(kStart, {{2}, kStart, 0ms});
  EXPECT_EQ(clock.now(), kStart);
}

TEST(ReceiveClock, ALinkThatOpenedBehindOurQueueDoesNotHideIt) {
  ReceiveClock clock;
  clock.note(kStart, {{1}, kStart, 800ms});
  clock.note(kStart, {.from = {2}, .at = kStart, .calibrated = false});
  EXPECT_EQ(clock.own_delay(kStart), 800ms);
  // Unless there is no other, as after a cut.
  clock.note(kStart + 5s, {.from = {2}, .at = kStart + 5s, .calibrated = false});
  EXPECT_EQ(clock.own_delay(kStart + 5s), 0ms);
}

TEST(ReceiveClock, OneNeighborsHiccupIsNoStallButTwoAtOnceAre) {
  ReceiveClock clock;
  EXPECT_FALSE(clock.note(kStart, {{1}, kStart, 130ms, 110ms}));
  EXPECT_FALSE(clock.note(kStart, {{1}, kStart, 130ms, 110ms}));
  EXPECT_EQ(clock.note(kStart, {{2}, kStart, 130ms, 110ms}), 130ms);
  EXPECT_GT(clock.held_back(), 100ms);
  for (Duration t{}; t < 1300ms; t += tuning::kTick) clock.tick();
  EXPECT_EQ(clock.held_back(), 0ms);
}

TEST(LossDetector, ReportsAGapAtOnceAndOnlyOnce) {
  LossDetector losses;
  losses.note_arrival(kStart, 0);
  losses.note_arrival(kStart, 3);
  const auto missing = losses.poll_lost(kStart);
  ASSERT_TRUE(missing);
  EXPECT_EQ(std::pair(int{missing->first}, int{missing->count}), std::pair(1, 2));
  EXPECT_FALSE(losses.poll_lost(kStart + 1s));
}

TEST(LossDetector, LearnsToTellReorderingFromLoss) {
  LossDetector losses;
  Instant now = kStart;
  int reported = 0;
  for (std::uint64_t counter = 0; counter < 200; counter += 2, now += 50ms) {
    losses.note_arrival(now, counter + 1);
    reported += losses.poll_lost(now + 8ms) ? 1 : 0;
    losses.note_arrival(now + 9ms, counter);
    reported += losses.poll_lost(now + 40ms) ? 1 : 0;
  }
  EXPECT_EQ(reported, 1);
  losses.note_arrival(now, 201);
  EXPECT_TRUE(losses.poll_lost(now + 15ms));
}

TEST(LossDetector, LeavesAnOutageToRepair) {
  LossDetector losses;
  losses.note_arrival(kStart, 100);
  EXPECT_FALSE(losses.poll_lost(kStart));
}

int take_all(Seats& seats, Instant now, SeatUse use, std::uint16_t first_link = 0) {
  std::uint16_t link = first_link;
  while (seats.take(now, {link}, use, 1s)) ++link;
  return link - first_link;
}

TEST(Seats, LesserUsesLeaveSeatsForGreater) {
  Seats seats{kViewerSeats, 64};
  EXPECT_EQ(take_all(seats, kStart, SeatUse::kBacklog), 11);
  EXPECT_EQ(take_all(seats, kStart, SeatUse::kRepair), 16);
  EXPECT_EQ(take_all(seats, kStart, SeatUse::kLane), 18);
  EXPECT_EQ(take_all(seats, kStart, SeatUse::kBrokenLane), 19);
  EXPECT_TRUE(seats.available(kStart, {3}, SeatUse::kRepair));
}

TEST(Seats, PacketsThatNobodyOrderedTakeNone) {
  Seats seats{kViewerSeats, 64};
  seats.extend(kStart, {0}, kStart + 1s);
  EXPECT_FALSE(seats.held_by(kStart, {0}));
}

TEST(Seats, ASeatOutlastsItsLink) {
  Seats seats{kViewerSeats, 64};
  take_all(seats, kStart, SeatUse::kBrokenLane);
  seats.vacate(kStart, {0});
  EXPECT_FALSE(seats.available(kStart + 900ms, {0}, SeatUse::kBrokenLane));
  EXPECT_TRUE(seats.available(kStart + 1s, {0}, SeatUse::kBrokenLane));
}

// Or the packets that waited in its buffers would share a second with those of new neighbors.
TEST(Seats, DoNotCoolDuringOurOwnHiccup) {
  Seats seats{kViewerSeats, 64};
  take_all(seats, kStart, SeatUse::kBrokenLane);
  seats.note_outage(kStart, kStart + 1500ms);
  EXPECT_EQ(take_all(seats, kStart + 2400ms, SeatUse::kBrokenLane, 20), 0);
}

TEST(Seats, AnOutageHandsBackNoSeatThatHasGoneToAnother) {
  Seats seats{1, 2};
  ASSERT_TRUE(seats.take(kStart, {0}, SeatUse::kBrokenLane, 500ms));
  ASSERT_TRUE(seats.take(kStart + 600ms, {1}, SeatUse::kBrokenLane, 5s));
  seats.note_outage(kStart, kStart + 1s);
  EXPECT_FALSE(seats.take(kStart + 1s, {0}, SeatUse::kBrokenLane, 5s));
}

TEST(Seats, LatePacketsOfFormerNeighborsMakeNoMoreThanTwenty) {
  Seats seats{kViewerSeats, 64};
  take_all(seats, kStart, SeatUse::kBrokenLane);
  ASSERT_EQ(take_all(seats, kStart + 2s, SeatUse::kBrokenLane, kViewerSeats), kViewerSeats);
  for (const std::uint16_t former : {0, 1}) seats.extend(kStart + 2s, {former}, kStart + 3s);

  int held = 0;
  for (std::uint16_t link = 0; link < 64; ++link) held += seats.held_by(kStart + 2s, {link});
  EXPECT_LE(held, 20);
}

}  // namespace
}  // namespace mixcast
