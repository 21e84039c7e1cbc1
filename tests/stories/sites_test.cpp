#include "tests/stories/harness.h"

namespace mixcast::lab {
namespace {

// Eight guests who cannot feed each other, among twelve homes.
Json guests_behind(std::string_view line, int threads = 1) {
  const std::string toml = fmt::format(R"(
    audience.initial_share = 0.6
    audience.class = [{{upload_kbps = [8000, 9000]}},
      {{name = 'guest', share = 0, nat = 'port_restricted', per_address = 8, lan = 'isolated', {}}}]
    event = [{{at_s = 2, action = 'join', share = 0.4, pick = 'class:guest'}}])",
                                       line);
  Mesh mesh({.viewers = 20, .duration = 14s, .toml = toml, .threads = threads});
  Json report = mesh.report();
  report.erase("schedule_p99_us");  // The one figure from a real clock.
  return report;
}

TEST(Sites, EachIsolatedGuestTakesACopyThroughTheLine) {
  const Json report = guests_behind("line_download_kbps = 100000");

  ASSERT_EQ(report.at("sites").size(), 1U);
  EXPECT_EQ(report["sites"][0]["viewers"], 8);
  EXPECT_GT(report["sites"][0]["in"]["copies"], 8);
  EXPECT_LT(report["sites"][0]["in"]["copies"], 12);
  EXPECT_EQ(report["sites"][0]["in"]["dropped_share"], 0);
}

TEST(Sites, AThinLineDropsTheSamePacketsOnAnyNumberOfThreads) {
  const Json alone = guests_behind("line_download_kbps = 10000");
  ASSERT_GT(alone.at("sites")[0]["in"]["dropped_share"], 0.01);

  EXPECT_EQ(Json::diff(alone, guests_behind("line_download_kbps = 10000", 3)), Json::array());
}

}  // namespace
}  // namespace mixcast::lab
