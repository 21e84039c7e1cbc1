#include <gtest/gtest.h>

#include "lab/stand_in_crypto.h"
#include "protocol/mesh/viewer.h"

namespace mixcast {
namespace {

TEST(Startup, CountsTowardTheFourSecondsOfSilence) {
  const Instant process_started{1h};
  Instant now = process_started + 1s;
  Viewer viewer(now, lab::stand_in_crypto(), {.trackers{Address::v4(0x0b000001, 7000)}, .startup = 1s}, {});

  for (; !viewer.poll_event() && now < process_started + 10s; now += 20ms) viewer.handle_wakeup(now);

  EXPECT_LT(now - process_started, 4s);
}

}  // namespace
}  // namespace mixcast
