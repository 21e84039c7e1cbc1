#include "tests/stories/harness.h"

namespace mixcast::lab {
namespace {

constexpr std::string_view kRungs = R"(
  stream.rung = [{name = "1080p", bitrate_kbps = 6000, height = 1080, fps = 60},
                 {name = "720p", bitrate_kbps = 2500, height = 720},
                 {name = "480p", bitrate_kbps = 1200, height = 480},
                 {name = "360p", bitrate_kbps = 600, height = 360}]
)";

Mesh with_ladder(std::string_view toml, Duration duration = 50s, int viewers = 30) {
  const std::string all = std::string{kRungs}.append(toml);
  return Mesh{{.viewers = viewers, .duration = duration, .toml = all, .own_delays = true}};
}

double share_of(Mesh& mesh, const char* audience_class, const char* rung) {
  return mesh.report()["rung_shares_by_class"][audience_class][rung];
}

TEST(Ladder, EachScreenGetsItsOwnRung) {
  Mesh mesh = with_ladder(R"(audience.class = [
      {name = "tv", share = 0.4, upload_kbps = [20000, 30000]},
      {name = "tablet", share = 0.3, upload_kbps = [20000, 30000], max_height = 500},
      {name = "watch", share = 0.3, upload_kbps = [20000, 30000], max_height = 200}])");
  EXPECT_TRUE(mesh.kept_promises());
  EXPECT_GT(share_of(mesh, "tv", "1080p"), 0.99);
  EXPECT_GT(share_of(mesh, "tablet", "480p"), 0.99);
  EXPECT_GT(share_of(mesh, "watch", "360p"), 0.99);
}

TEST(Ladder, ALoneViewerClimbsToTheTopOverItsOneLink) {
  Mesh mesh = with_ladder("", 45s, 1);
  EXPECT_TRUE(mesh.kept_promises());
  EXPECT_GE(mesh.figure("switches"), 1);
  EXPECT_EQ(mesh.figure("switch_glitch_share"), 0);
  EXPECT_EQ(mesh.figure("mean_kbps"), 6000);
}

TEST(Ladder, AShortageCostsQualityAndShedsNobody) {
  Mesh mesh = with_ladder("audience.class = [{upload_kbps = [1500, 2500]}]", 50s, 50);
  EXPECT_TRUE(mesh.kept_promises());
  EXPECT_GT(share_of(mesh, "home", "480p"), 0.6);
  EXPECT_LE(mesh.figure("neighbors_max"), 20);
}

TEST(Ladder, ViewersOfTheTopRungCarryALowerOneForPhones) {
  Mesh mesh = with_ladder(R"(audience.class = [
      {name = "fibre", share = 0.5, upload_kbps = [30000, 40000]},
      {name = "phone", share = 0.5, uploads = false, max_height = 480}])",
                          70s, 40);
  EXPECT_GT(share_of(mesh, "fibre", "1080p"), 0.9);
  EXPECT_GT(share_of(mesh, "phone", "480p"), 0.9);
  EXPECT_LE(mesh.figure("neighbors_max"), 20);
}

TEST(Ladder, AViewerStepsDownWhenItsDownlinkNarrowsAndClimbsBack) {
  Mesh mesh = with_ladder(
      R"(event = [{at_s = 15, over_s = 3, action = "narrow", share = 0.2, to_kbps = 1500, for_s = [8, 8]}])",
      60s);
  EXPECT_TRUE(mesh.kept_promises());
  EXPECT_GT(mesh.figure("step_up_p50_ms"), 0);
  EXPECT_LT(mesh.figure("step_up_p50_ms"), 30'000);
}

TEST(Ladder, ViewersWhoLieAboutTheirUplinksDoNotUpsetWhatOthersEarn) {
  Mesh mesh = with_ladder(R"(audience.class = [
      {name = "honest", share = 0.87, upload_kbps = [2000, 3500]},
      {name = "boaster", share = 0.13, behavior = "boaster"}])",
                          60s, 60);
  EXPECT_TRUE(mesh.kept_promises());
  EXPECT_LE(mesh.figure("inversion_share"), 0.05);
}

TEST(Ladder, ADownlinkThatCannotCarryTwoRungsAtOnceStillClimbs) {
  Mesh mesh = with_ladder(R"(stream.keyframe_interval_s = 4
      audience.class = [{upload_kbps = [6000, 9000], download_kbps = [3700, 3900]}])",
                          70s, 12);
  EXPECT_TRUE(mesh.kept_promises());
  EXPECT_EQ(mesh.figure("missed"), 0);
  EXPECT_GT(share_of(mesh, "home", "720p"), 0.7);
}

TEST(Ladder, WorksWithTicketsAndThroughARestartOfTheOrigin) {
  Mesh mesh = with_ladder(R"(origin.tickets = true
      event = [{at_s = 12, action = "origin_restart", for_s = [3, 3], disk = "empty"}])",
                          55s);
  EXPECT_TRUE(mesh.kept_promises());
  EXPECT_GE(mesh.figure("mean_kbps"), 2400);
}

// It links to the new origin before that knows of the ladder.
TEST(Ladder, ALoneViewerPlaysOnSoonAfterTheOriginRestarts) {
  for (const double at_s : {12.0, 12.2, 12.6, 12.8, 13.0, 13.2}) {
    const std::string restart = fmt::format(R"(stream.keyframe_interval_s = 2
        event = [{{at_s = {}, action = "origin_restart", for_s = [0.5, 0.5]}}])",
                                            at_s);
    EXPECT_TRUE(with_ladder(restart, 40s, 1).kept_promises()) << at_s;
    Mesh in_step{{.viewers = 1, .duration = 40s, .toml = std::string{kRungs} + restart}};
    EXPECT_TRUE(in_step.kept_promises()) << at_s;
  }
}

}  // namespace
}  // namespace mixcast::lab
