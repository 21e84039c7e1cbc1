#include "tests/support/known_issue.h"
#include "tests/tracker/restart.h"

namespace mixcast::tracker_test {
namespace {

TEST_F(Restart, GoesOnFromItsOwnFolderOnceFastClocksHaveBeenSetRight) {
  run_event();
  world.restart_trackers(-1h);
  const Duration jump =
      jump_of({.wall_clock_error = -1h, .last_stored = last_birth, .last_moment = last_birth});
  EXPECT_GT(jump, 0s);
  EXPECT_LT(waited, 4s);
  // A later start that has only true clocks to go by falls back by that step.
  EXPECT_LT(jump, 1s);
}

TEST_F(Restart, NumbersRiseWhenOnlyTrueClocksAreLeftJustAfterAResumedRun) {
  run_event();
  world.restart_trackers(-1h);
  std::ignore = jump_of({.wall_clock_error = -1h, .last_stored = last_birth, .last_moment = last_birth});
  world.run_for(1s);
  const SegmentId highest = world.event_time(*origin).time_since_epoch() / 1ms;
  world.kill(*origin);
  world.run_for(300ms);
  world.restart_trackers(0h);
  std::ignore = jump_of({});
  EXPECT_GT(origin->origin->first_segment(), highest);
}

// To the origin this is WaitsWhenAllClocksAreBehindTheDisk, where it must wait.
TEST_F(Restart, GoesOnFromACopyOnceFastClocksHaveBeenSetRight) {
  run_event();
  world.restart_trackers(-2min);
  const Host& copy = world.add_origin({-2min, last_birth});
  const Duration wait = world.run_until([&] { return copy.origin->first_segment().has_value(); }, 3min);
  EXPECT_LT(wait, 2min + 2s);
  EXPECT_GT(copy.origin->first_segment(), last_birth.time_since_epoch() / 1ms);
  known_issue([&] { EXPECT_LT(wait, 20s); });
}

}  // namespace
}  // namespace mixcast::tracker_test
