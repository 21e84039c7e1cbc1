#include "edge/stages.h"

#include <gmock/gmock.h>

namespace mixcast {
namespace {

std::vector<Stage> two_stages(int shards, std::uint16_t port) {
  const Stage whole{.options = {.listen = Address::loopback(port)},
                    .config = {.uplink = Rate::kbps(8000), .shards = shards}};
  std::vector stages(2, whole);
  stages[0].name = "main";
  stages[0].weight = 3;
  stages[1].name = "side";
  return stages;
}

TEST(Stages, ShareTheUplinkAndTheShardsByWeight) {
  auto stages = two_stages(8, 7800);
  ASSERT_TRUE(share_out(stages));

  EXPECT_EQ(stages[0].config.uplink, Rate::kbps(6000));
  EXPECT_EQ(stages[0].config.shards, 6);
  EXPECT_EQ(stages[1].config.uplink, Rate::kbps(2000));
  EXPECT_EQ(stages[1].config.shards, 2);
  EXPECT_EQ(stages[1].options.listen.port, 7806);
}

TEST(Stages, EachNeedsAShardAndAPort) {
  auto stages = two_stages(1, UINT16_MAX);

  EXPECT_THAT(share_out(stages).error(), testing::HasSubstr("2 shards need as many ports"));
}

TEST(Stages, OneThatAilsShowsInItsMetricAndLeavesTheEdgeHealthy) {
  const auto stages = two_stages(2, 7800);
  std::vector<Vitals> vitals{{{{"edge_viewers", "", 5}}}, {{{"edge_viewers", "", 0}}, "no video"}};
  const Vitals all = join_vitals(stages, vitals);
  std::vector<std::string> lines;
  for (const Metric& metric : all.metrics)
    lines.push_back(fmt::format("{}{} {}", metric.name, metric.labels, metric.value));

  EXPECT_THAT(lines, testing::ElementsAre(
                         R"(edge_stage_healthy{stage="main"} 1)", R"(edge_stage_healthy{stage="side"} 0)",
                         R"(edge_viewers{stage="main"} 5)", R"(edge_viewers{stage="side"} 0)"));
  EXPECT_FALSE(all.ailment);
  vitals[0].ailment = "revoked";
  EXPECT_EQ(join_vitals(stages, vitals).ailment, "main: revoked; side: no video");
}

}  // namespace
}  // namespace mixcast
