#include <gtest/gtest.h>

#include "protocol/mesh/uplink/uplink.h"

namespace mixcast {
namespace {

// It has a backlog throughout, and loses a tenth of its time. A lower rate would lose the same share.
TEST(StalledServer, KeepsItsRateIfItWaitsForThePacerBetweenStalls) {
  constexpr Rate kLine = Rate::kbps(100'000);
  Uplink uplink{kLine, std::nullopt};
  for (Duration time{}; time < 20s; time += 1ms) {
    if (time % 400ms < 40ms) continue;
    const Instant now{1h + time};
    uplink.note_behind(300ms);
    if (time % 20ms == 0ms) uplink.tick(now);
    while (uplink.may_send(now)) uplink.note_sent(now, 1200);
  }
  EXPECT_EQ(uplink.capacity().to_kbps(), kLine.to_kbps());
}

}  // namespace
}  // namespace mixcast
