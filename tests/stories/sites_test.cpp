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

TEST(Sites, AnOfficeTakesFewCopiesWhileItsDesksFail) {
  Mesh mesh({.viewers = 50,
             .duration = 55s,
             .bitrate_kbps = 1000,
             .toml = R"(
    audience.initial_share = 0.4
    audience.class = [{upload_kbps = [5000, 12000]},
      {name = 'office', share = 0, nat = 'port_restricted', per_address = 99, lan = 'open', hairpin = true, access_ms = [1, 2], upload_kbps = [5e4, 9e4]}]
    event = [{at_s = 2, over_s = 6, action = 'join', share = 0.6, pick = 'class:office'},
      {at_s = 10, over_s = 14, action = 'crash', share = 0.12, pick = 'class:office'}])",
             .own_delays = true});

  EXPECT_TRUE(mesh.kept_promises());
  EXPECT_LT(mesh.report()["sites"][0]["in"]["copies"], 3);
  EXPECT_LT(mesh.report()["sites"][0]["out"]["copies"], 1);
}

// The origin has upload for four copies, so most must be fed from an office.
TEST(Sites, OfficesFeedThoseWhomNobodyElseCan) {
  for (const auto& [desks, homes] : {std::pair{6, 0.0}, {4, 0.0}, {8, 0.2}}) {
    const std::string toml = fmt::format(R"(
      origin = {{min_upload_kbps = 10000, upload_kbps_per_viewer = 0}}
      audience.class = [{{name = 'home', share = {}, nat = 'port_restricted', upload_kbps = [500, 1000]}},
        {{name = 'office', share = {}, nat = 'port_restricted', per_address = {}, lan = 'open', access_ms = [1, 2], upload_kbps = [5e4, 9e4], download_kbps = [5e4, 9e4]}}])",
                                         homes, 1 - homes, desks);
    Mesh mesh({.viewers = 48, .bitrate_kbps = 1000, .toml = toml, .own_delays = true});

    EXPECT_TRUE(mesh.kept_promises()) << desks;
  }
}

// Thirty desks among twenty homes. The event has two edges.
Mesh office_with(std::string_view desks, std::string_view events) {
  static std::string toml;
  toml = fmt::format(R"(
    edges = {{count = 2, upload_kbps_per_viewer = 3000}}
    origin.min_upload_kbps = 100000
    audience.initial_share = 0.4
    audience.class = [{{upload_kbps = [5000, 12000]}},
      {{name = 'office', share = 0, nat = 'port_restricted', per_address = 99, access_ms = [1, 2], upload_kbps = [5e4, 9e4], download_kbps = [5e4, 9e4], {}}}]
    event = [{{at_s = 3, over_s = 6, action = 'join', share = 0.6, pick = 'class:office'}}, {}])",
                     desks, events);
  return Mesh{{.viewers = 50, .duration = 70s, .bitrate_kbps = 1000, .toml = toml, .own_delays = true}};
}

constexpr std::string_view kDesksFail =
    "{at_s = 20, over_s = 18, action = 'crash', share = 0.12, pick = 'class:office'}";
constexpr std::string_view kBoxFails =
    "{at_s = 20, action = 'edge_crash', pick = 'class:office', for_s = [10, 10]}";

void expect_few_copies(Mesh mesh) {
  EXPECT_TRUE(mesh.kept_promises());
  EXPECT_LT(mesh.report()["sites"][0]["in"]["median_copies"], 3);
  EXPECT_LT(mesh.report()["sites"][0]["out"]["median_copies"], 1);
}

TEST(Sites, NativeViewersTakeFewCopiesWhileTheirDesksFail) {
  expect_few_copies(office_with("lan = 'open'", kDesksFail));
}

TEST(Sites, BrowsersTakeFewCopiesWhileTheirDesksFail) {
  expect_few_copies(office_with("lan = 'open', client = 'browser'", kDesksFail));
}

TEST(Sites, ADeskWhoseMatesAllDieTurnsToTheEdge) {
  for (std::uint64_t seed = 1; seed <= 6; ++seed) {
    Mesh mesh({.viewers = 14,
               .seed = seed,
               .duration = 60s,
               .bitrate_kbps = 1000,
               .toml = R"(
      edges = {count = 1, upload_kbps_per_viewer = 6000}
      audience.class = [{name = 'office', nat = 'port_restricted', per_address = 99, lan = 'open', access_ms = [1, 2], upload_kbps = [5e4, 9e4], download_kbps = [5e4, 9e4]}]
      event = [{at_s = 25, action = 'crash', share = 0.93}])",
               .own_delays = true});

    EXPECT_TRUE(mesh.kept_promises()) << seed;
  }
}

TEST(Sites, NativeViewersOutlastTheirInHouseEdgeAndReturnToIt) {
  expect_few_copies(office_with("lan = 'open', edge_upload_kbps = 1e6", kBoxFails));
}

TEST(Sites, BrowsersWithoutUdpOutlastTheirInHouseEdgeAndReturnToIt) {
  expect_few_copies(
      office_with("lan = 'open', edge_upload_kbps = 1e6, client = 'browser', udp = false", kBoxFails));
}

TEST(Sites, GuestsWhoCannotReachTheInHouseEdgeStartAtOnce) {
  for (const std::string client : {"native", "browser"}) {
    Mesh mesh =
        office_with("lan = 'isolated', edge_upload_kbps = 1e6, client = '" + client + "'", kDesksFail);

    EXPECT_TRUE(mesh.kept_promises());
    EXPECT_LT(mesh.figure("start_p99_ms"), 2000);
  }
}

}  // namespace
}  // namespace mixcast::lab
