#include "tests/stories/harness.h"

namespace mixcast::lab {
namespace {

// Viewers used to answer a shared stall by changing suppliers, which made it five times as long.
TEST(Stalls, AHiccupEverywhereCostsLittleMoreThanItLasts) {
  Mesh mesh({.viewers = 150, .toml = "network = {hiccup_ms = 130, hiccup_every_s = 20}"});

  EXPECT_TRUE(mesh.kept_promises());
  const Json& p99_by_second = mesh.report().at("series").at("decode_p99_ms");
  EXPECT_LE(p99_by_second.at(20), 600);
  EXPECT_LE(p99_by_second.at(21), 450);
}

// Links outlive such a pause at one end only, and the socket is full of stale packets.
TEST(Stalls, ViewersComeBackFromPausesAboutAsLongAsALinksTimeout) {
  Mesh mesh({.viewers = 100,
             .duration = 55s,
             .toml = "event = [{at_s = 8, over_s = 10, action = 'pause', share = 0.6, for_s = [1, 3]}]"});

  EXPECT_TRUE(mesh.kept_promises());
  EXPECT_LE(mesh.figure("neighbors_max"), 20);
}

// Some segments then exist only at the origin, and must spread by repair.
TEST(Stalls, TheTopOfEveryLaneIsCutOffAndThenChoked) {
  Mesh mesh({.viewers = 150, .toml = R"(event = [
    {at_s = 15, action = 'cut', share = 0.08, pick = 'origin_fed', for_s = [2, 8]},
    {at_s = 25, action = 'throttle', share = 0.05, pick = 'top_uploaders'}])"});

  EXPECT_TRUE(mesh.kept_promises());
}

}  // namespace
}  // namespace mixcast::lab
