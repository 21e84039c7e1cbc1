#include "tests/stories/harness.h"

namespace mixcast::lab {
namespace {

// Tabs 110 ms apart that lose 2%, and an origin that can afford three copies.
double missed_by_far_tabs(double rtp, bool must_keep_promises) {
  const std::string toml = fmt::format(R"(
      origin.min_upload_kbps = 7500
      network = {{region_rtt_ms = [[100]], region_shares = [1.0]}}
      audience.class = [{{name = "tab", share = 1, client = "browser", nat = "port_restricted", upload_kbps = [8000, 8000], loss = 0.02, rtp = {}}}])",
                                       rtp);
  Mesh mesh({.viewers = 8, .bitrate_kbps = 6000, .toml = toml, .own_delays = true});
  if (must_keep_promises) {
    EXPECT_TRUE(mesh.kept_promises());
  }
  return mesh.figure("missed");
}

TEST(Rtp, TabsRelayOverPathsThatAreTooLongAndLossyForAWindow) {
  EXPECT_EQ(missed_by_far_tabs(1, true), 0);
  EXPECT_GT(missed_by_far_tabs(0, false), 0);
}

TEST(Rtp, TabsThatOnlyReceiveItMixWithTheOthers) { missed_by_far_tabs(0.75, true); }

}  // namespace
}  // namespace mixcast::lab
