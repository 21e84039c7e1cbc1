#include "base/replay_window.h"

#include <gtest/gtest.h>

#include <set>

#include "base/random.h"

namespace mixcast {
namespace {

TEST(ReplayWindow, AgreesWithASetOfAllCounters) {
  Random random{1};
  ReplayWindow window;
  std::set<std::uint64_t> seen = {100};
  window.record(100);
  for (int i = 0; i < 100'000; ++i) {
    const std::uint64_t newest = *seen.rbegin();
    const std::uint64_t counter = newest - 80 + random.below(random.chance(0.01) ? 60'000 : 90);
    const bool fresh = counter + 64 > newest && !seen.contains(counter);
    ASSERT_EQ(window.is_fresh(counter), fresh);
    if (!fresh) continue;
    ASSERT_EQ(window.expand(static_cast<std::uint16_t>(counter)), counter);
    window.record(counter);
    seen.insert(counter);
  }
}

}  // namespace
}  // namespace mixcast
