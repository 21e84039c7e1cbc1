#include "tests/stories/harness.h"

namespace mixcast::lab {
namespace {

constexpr std::string_view kPhones =
    "audience.class = [{client = 'phone', nat = 'symmetric', per_address = 1000}]\n";

std::string edges(int count, int kbps_per_viewer, std::string_view rest = {}) {
  return fmt::format(
      "origin.min_upload_kbps = 30000\nedges = {{count = {}, upload_kbps_per_viewer = {}}}\n{}", count,
      kbps_per_viewer, rest);
}

TEST(Edges, ServeAllOfACarriersPhonesBehindOneAddress) {
  const std::string toml = edges(1, 6000, kPhones);
  Mesh mesh({.viewers = 60, .duration = 36s, .bitrate_kbps = 1000, .toml = toml});

  EXPECT_TRUE(mesh.kept_promises());
  EXPECT_EQ(mesh.figure("retry_later_share"), 0);
}

TEST(Edges, LendAndTheMeshCarries) {
  const std::string toml = edges(1, 6000);
  Mesh mesh({.viewers = 60, .duration = 36s, .bitrate_kbps = 1000, .toml = toml});

  EXPECT_TRUE(mesh.kept_promises());
  EXPECT_LT(mesh.figure("server_share"), 0.25);
}

TEST(Edges, SupplyEachScreenWithItsRung) {
  const std::string toml = edges(1, 8000, R"(
      stream.rung = [{name = "720p", bitrate_kbps = 1500, height = 720}, {name = "360p", bitrate_kbps = 500, height = 360}]
      audience.class = [{name = "tv", share = 0.5, upload_kbps = [8000, 9000]},
                        {name = "phone", share = 0.5, client = "phone", nat = "symmetric", per_address = 1000, max_height = 400}])");
  Mesh mesh({.viewers = 30, .duration = 40s, .toml = toml, .own_delays = true});

  EXPECT_TRUE(mesh.kept_promises());
  EXPECT_GT(mesh.report()["rung_shares_by_class"]["tv"]["720p"], 0.95);
  EXPECT_GT(mesh.report()["rung_shares_by_class"]["phone"]["360p"], 0.95);
}

// As in product.edge_ladder, which lets it begin lower.
TEST(Edges, ASmallScreenThatComesWithTheFirstVideoPlaysOnlyItsBestRung) {
  const std::string toml = edges(1, 20'000, R"(
      stream.rung = [{name = "large", bitrate_kbps = 500, height = 180}, {name = "medium", bitrate_kbps = 300, height = 120},
                     {name = "small", bitrate_kbps = 200, height = 72}]
      audience.class = [{name = "screen", max_height = 130}])");
  for (std::uint64_t seed = 1; seed <= 16; ++seed) {
    SCOPED_TRACE(seed);
    Mesh mesh({.viewers = 2, .seed = seed, .duration = 45s, .toml = toml, .own_delays = true});

    EXPECT_TRUE(mesh.kept_promises());
    EXPECT_EQ(mesh.report()["rung_shares_by_class"]["screen"]["medium"], 1);
    EXPECT_EQ(mesh.figure("switches"), 0);
  }
}

Mesh replacing_the_edge(std::string_view audience) {
  const std::string toml = edges(
      1, 12'000,
      fmt::format("{}event = [{{at_s = 10, action = 'edge_add'}}, {{at_s = 15, action = 'edge_drain'}}]",
                  audience));
  return Mesh({.viewers = 20, .duration = 36s, .bitrate_kbps = 1000, .toml = toml});
}

TEST(Edges, HandNativeViewersOnWithoutAGlitch) {
  Mesh mesh = replacing_the_edge({});

  EXPECT_TRUE(mesh.kept_promises());
  EXPECT_EQ(mesh.figure("clean_share"), 1);
}

TEST(Edges, NativeViewersKeepADeepBufferOnlyAmongPages) {
  const auto play_ms = [](std::string_view classes) {
    const std::string toml = edges(1, 6000, classes);
    return Mesh({.viewers = 20, .bitrate_kbps = 1000, .toml = toml, .own_delays = true})
        .figure("play_p50_ms");
  };

  EXPECT_GT(play_ms("audience.class = [{name = 'app', share = 0.7}, {share = 0.3, client = 'browser'}]"),
            2000);
  EXPECT_LT(play_ms({}), 1200);
}

// The furthest stall for a moment: see the limits in docs/edges.md.
TEST(Edges, HandPhonesOnWithoutLosingASegment) {
  Mesh mesh = replacing_the_edge(kPhones);

  EXPECT_TRUE(mesh.kept_promises());
  EXPECT_EQ(mesh.figure("missed"), 0);
}

TEST(Edges, TheViewersOfOneThatDiesGoOnElsewhere) {
  const std::string toml = edges(2, 12'000, "event = [{at_s = 15, action = 'edge_crash', for_s = [60, 60]}]");
  Mesh mesh({.viewers = 40, .duration = 40s, .bitrate_kbps = 1000, .toml = toml, .own_delays = true});

  EXPECT_TRUE(mesh.kept_promises());
}

TEST(Edges, SealTheirLanesAgainstPolluters) {
  const std::string toml = edges(
      1, 6000, "audience.class = [{share = 0.85}, {name = 'bad', share = 0.15, behavior = 'polluter'}]");
  Mesh mesh({.viewers = 40, .duration = 36s, .bitrate_kbps = 1000, .toml = toml});

  EXPECT_TRUE(mesh.kept_promises());
}

}  // namespace
}  // namespace mixcast::lab
