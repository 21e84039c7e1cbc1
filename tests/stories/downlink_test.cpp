#include "tests/stories/harness.h"

namespace mixcast::lab {
namespace {

// The lanes leave three tenths of a stream free, so with them flowing, such a hiccup would take 5 s to make
// up.
TEST(NarrowDownlink, CatchesUpAfterALongHiccupByPausingLanes) {
  Mesh mesh({.viewers = 30,
             .duration = 60s,
             .toml = R"(audience.class = [
    {name = 'wide', share = 0.8, upload_kbps = [5000, 8000]},
    {name = 'narrow', share = 0.2, upload_kbps = [500, 500], download_kbps = [3500, 3500], hiccups_per_min = 2, hiccup_ms = [1400, 1500]}])",
             .own_delays = true});

  EXPECT_TRUE(mesh.kept_promises());
}

}  // namespace
}  // namespace mixcast::lab
