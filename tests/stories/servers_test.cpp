#include "tests/stories/harness.h"

namespace mixcast::lab {
namespace {

// A packet takes less than the clock's microsecond on such a line.
TEST(Servers, ARelayOfFortyGigabitsServesItsViewers) {
  Mesh mesh({.viewers = 10, .duration = 12s, .toml = R"(
    audience.class = [{name = 'weak', share = 1, upload_kbps = [400, 400]},
                      {name = 'relay', share = 0, behavior = 'relay', upload_kbps = [4e7, 4e7]}]
    event = [{at_s = 0, action = 'join', share = 0.1, pick = 'class:relay'}])"});

  EXPECT_TRUE(mesh.kept_promises());
}

}  // namespace
}  // namespace mixcast::lab
