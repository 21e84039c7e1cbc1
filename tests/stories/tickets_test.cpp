#include "tests/stories/harness.h"

namespace mixcast::lab {
namespace {

// Passes would go stale in under four minutes if the clock judged them.
TEST(Tickets, ViewersPlayAndMoveThroughALongOutageOfAllTrackers) {
  Mesh mesh({.viewers = 16, .duration = 340s, .bitrate_kbps = 300, .toml = R"(origin.tickets = true
    event = [{at_s = 10, action = 'tracker_restart', count = 2, for_s = [260, 260]},
             {at_s = 250, action = 'crash', share = 0.1, pick = 'top_uploaders'},
             {at_s = 285, action = 'join', share = 0.2}])"});

  EXPECT_TRUE(mesh.kept_promises());
}

TEST(Tickets, OutlastTheOrigin) {
  Mesh mesh({.toml = R"(origin.tickets = true
    event = [{at_s = 8, action = 'origin_restart', disk = 'empty', for_s = [1, 1]}])"});

  EXPECT_TRUE(mesh.kept_promises());
}

}  // namespace
}  // namespace mixcast::lab
