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

TEST(NarrowDownlink, PausesLanesFromTheOriginToo) {
  for (const std::uint64_t seed : {1, 2, 3, 4, 5, 6}) {
    Mesh mesh({.viewers = 3,
               .seed = seed,
               .duration = 60s,
               .toml = R"(origin.min_upload_kbps = 25000
    audience.class = [{upload_kbps = [3000, 5000], download_kbps = [3750, 3750], queue_ms = 400, hiccups_per_min = 1, hiccup_ms = [1400, 1400]}])",
               .own_delays = true});

    EXPECT_TRUE(mesh.kept_promises()) << seed;
  }
}

}  // namespace
}  // namespace mixcast::lab
