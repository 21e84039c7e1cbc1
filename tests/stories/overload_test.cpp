#include "tests/stories/harness.h"

namespace mixcast::lab {
namespace {

// Promise 3 gives a joiner 15 s. The unluckiest of thousands takes several seconds longer than any of these.
TEST(Overload, JoinersGetTheirTurnWithSecondsToSpare) {
  Mesh mesh({.viewers = 150, .duration = 32s, .toml = R"(overload_s = [8, 32]
    event = [{at_s = 8, action = 'throttle', share = 0.8, factor = 0.35, for_s = [24, 24]},
             {at_s = 12, over_s = 6, action = 'join', share = 0.1}])"});

  EXPECT_TRUE(mesh.kept_promises());
  EXPECT_LE(mesh.figure("first_play_p99_ms"), 9500);
}

}  // namespace
}  // namespace mixcast::lab
