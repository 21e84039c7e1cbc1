#include <gmock/gmock.h>

#include "tests/stories/harness.h"

namespace mixcast::lab {
namespace {

TEST(BusyWifi, ViewersKnowTheirUplinksAndAllPlay) {
  Mesh mesh({.viewers = 60, .toml = "audience.class = [{jitter_ms = 20}]", .options = {.delay = 3000ms}});

  EXPECT_TRUE(mesh.kept_promises());
  EXPECT_GE(mesh.figure("uplink_right_share"), 0.9);
}

class WrongUplink : public testing::TestWithParam<double> {};

TEST_P(WrongUplink, TheOriginFindsOutWhatItsLineCarries) {
  Mesh mesh({.viewers = 40, .toml = fmt::format("origin.told = {}", GetParam())});

  EXPECT_TRUE(mesh.kept_promises());
  EXPECT_LE(mesh.figure("decode_p50_ms"), 250);
  EXPECT_THAT(mesh.report().at("warnings").dump(), testing::HasSubstr("--upload-kbps"));
}

INSTANTIATE_TEST_SUITE_P(Told, WrongUplink, testing::Values(1.5, 10));

TEST(RightUplink, TheOriginIsNotSlowedByItsViewersJitter) {
  Mesh mesh({.viewers = 5, .toml = "audience.class = [{jitter_ms = 40}]", .own_delays = true});

  EXPECT_THAT(mesh.report().at("warnings").dump(), testing::Not(testing::HasSubstr("--upload-kbps")));
}

// The origin has places for both, and their lines are fast.
TEST(Idle, AViewerWithNobodyToServeSendsLittle) {
  Mesh mesh({.viewers = 2, .duration = 70s, .toml = R"(origin.min_upload_kbps = 100000
    audience.class = [{upload_kbps = [500000, 500000]}])"});
  mesh.run_for(5s);
  const ViewerStats before = mesh.stats(0);

  mesh.run_for(60s);

  const auto sent = static_cast<std::int64_t>(mesh.stats(0).control_bytes - before.control_bytes);
  EXPECT_LT(Rate::of(sent, 60s).to_kbps(), 50);
}

// Each of these frames is large enough to get a spare, and on lines that lose nothing a spare is redundant.
TEST(Spares, MeteredViewersGetNone) {
  Mesh mesh({.viewers = 12, .toml = R"(stream = {fps = 6, keyframe_weight = 1}
    audience.class = [{name = 'home', share = 0.75, loss = 0, upload_kbps = [8000, 8000]},
                      {name = 'metered', share = 0.25, loss = 0, client = 'phone'}])"});
  const auto redundant = [&](bool metered) {
    std::uint64_t packets = 0;
    for (int viewer = 0; viewer < 12; ++viewer)
      packets += (mesh.stats(viewer).uplink == Rate{}) == metered ? mesh.stats(viewer).coded_redundant : 0;
    return packets / (metered ? 3 : 9);
  };
  mesh.run_for(10s);
  const auto metered = redundant(true);
  const auto others = redundant(false);

  mesh.run_for(10s);

  EXPECT_GT(redundant(false) - others, 40);
  EXPECT_LT(redundant(true) - metered, 10);
}

}  // namespace
}  // namespace mixcast::lab
