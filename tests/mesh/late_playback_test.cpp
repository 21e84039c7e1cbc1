#include <gtest/gtest.h>

#include "tests/mesh/screen.h"

namespace mixcast {
namespace {

TEST(LatePlayback, JumpsBackUnderThreeSecondsIfItsTargetAllows) {
  Screen screen;
  screen.playback.set_range({1450ms, 2700ms});
  screen.deliver(25, 500);
  screen.deliver(500, 501, 4500ms);
  screen.deliver(501, 1000);
  screen.run_until(42s);
  EXPECT_TRUE(screen.skips.empty());
  EXPECT_LT(screen.ages.at(560), 3s);
}

TEST(LatePlayback, BeginsWithinItsRangeWhateverTheNeighborsHaveMet) {
  Screen screen;
  screen.playback.set_range({0ms, 700ms});
  screen.meet({1s, 1s, 1s});
  screen.deliver(25, 200);
  screen.run_until(5s);
  EXPECT_LT(screen.ages.at(25), 800ms);
}

}  // namespace
}  // namespace mixcast
