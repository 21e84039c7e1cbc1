// How far an origin believes the clock that viewers retell.

#include <gtest/gtest.h>

#include "protocol/tracking/announcer/run_start.h"
#include "tests/tracker/harness.h"

namespace mixcast::tracker_test {
namespace {

// Whether a run of that length, at 60 segments a second, is followed by higher numbers or by none. All that
// is left of it is what its viewers retell, and the servers' clocks show `wall` since its start.
bool numbers_rise_after(Duration run, Duration wall, bool with_receipt = false) {
  const SegmentId first = number_limit(kEpoch, 0);
  const SegmentId last = first + 60 * (run / 1s);
  tracking::Testimony told{
      .wall_clock = kEpoch + wall, .beacon = Beacon{.first_segment = first}, .retold_clock = kEpoch + run};
  if (with_receipt) told.receipt = Receipt{last, kEpoch + run};
  const auto start = tracking::choose_run_start({}, {&told, 1}, {.wall_clock = told.wall_clock});
  return !start || number_limit(*start, 0) > last;
}

TEST(Hearsay, NumbersDoNotFallWhenOnlyViewersKnowTheTime) {
  for (const Duration run : {1h, 2h, 20h}) {
    for (const Duration wall : {-24h, -1h, 2h}) EXPECT_TRUE(numbers_rise_after(run, wall));
  }
}

TEST(Hearsay, NumbersDoNotFallWhenAllClocksAreSetBackToTheStartOfALongRun) {
  for (const Duration run : {1min, 360min}) EXPECT_TRUE(numbers_rise_after(run, 0h, true));
}

TEST(Hearsay, AStrangersStepsDoNotAddUpAndDoNotHoldUpALaterStart) {
  EventTime wall = kEpoch;
  EventTime stored = kEpoch;
  tracking::Testimony told{.beacon = Beacon{.first_segment = number_limit(kEpoch, 0)}};
  for (int restart = 0; restart < 20; ++restart) {
    told.wall_clock = wall += 100ms;
    told.retold_clock = wall + 23h;
    stored = tracking::choose_run_start({}, {&told, 1}, {wall, stored}).value();
    EXPECT_LT(stored, wall + 2100ms);
  }
  told = {.wall_clock = wall += 2s};
  EXPECT_TRUE(tracking::choose_run_start({}, {&told, 1}, {wall, stored}));
}

TEST(Hearsay, WhereAllClocksAreBehindAStrangerMovesTheClockByMinutesAndDoesNotStopTheStart) {
  const tracking::Testimony told{.wall_clock = kEpoch - 1h,
                                 .beacon = Beacon{.first_segment = number_limit(kEpoch, 0)},
                                 .retold_clock = kEpoch + 23h,
                                 .receipt = Receipt{number_limit(kEpoch, 0) + 1800, kEpoch + 1min}};
  EXPECT_EQ(tracking::choose_run_start({}, {&told, 1}, {told.wall_clock}), kEpoch + 11min + 1ms);
}

}  // namespace
}  // namespace mixcast::tracker_test
