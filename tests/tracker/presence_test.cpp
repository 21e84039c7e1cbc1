#include <gtest/gtest.h>

#include "tests/tracker/harness.h"

namespace mixcast::tracker_test {
namespace {

TEST(Presence, ABrowserThatBeginsToPlayIsCountedBeforeItsNextHeartbeat) {
  World world(1);
  world.start_event();
  Host& browser = world.add_browser(0);
  browser.viewer->set_reaches_browsers(true);
  for (const Presence& presence :
       {Presence{.waiting = true}, {.receiving = true, .waiting = true}, {.receiving = true}}) {
    world.run_for(1s);
    world.call(browser, [&](Instant) { browser.viewer->set_presence(presence); });
  }
  world.run_for(1500ms);
  EXPECT_EQ(world.tracker(0).tracker->audience().viewers, 1);
  EXPECT_EQ(world.tracker(0).tracker->audience().served_share(), 1);
}

}  // namespace
}  // namespace mixcast::tracker_test
