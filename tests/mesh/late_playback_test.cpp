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

}  // namespace
}  // namespace mixcast
