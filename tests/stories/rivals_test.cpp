#include "tests/stories/harness.h"

namespace mixcast::lab {
namespace {

// A broken rival would make the comparison a lie. Ordered packets count as repair.
struct Rival {
  const char* name;
  double p99_ms;
  double least_repair_share;
  double most_repair_share;
  double most_redundant_share;
};

class Rivals : public testing::TestWithParam<Rival> {};

TEST_P(Rivals, CarryTheStreamThroughChurnInTheirOwnWay) {
  const Rival& rival = GetParam();
  Mesh mesh({.viewers = 30, .options = {.delay = kMaxDelay, .strategy = rival.name}});
  mesh.run_for(8s);

  mesh.apply(Step::kKill, mesh.top_uploader());

  EXPECT_TRUE(mesh.kept_promises());
  EXPECT_EQ(mesh.report().at("strategy"), rival.name);
  EXPECT_LE(mesh.figure("decode_all_p99_ms"), rival.p99_ms);
  EXPECT_LE(mesh.figure("neighbors_max"), 20);
  EXPECT_GE(mesh.figure("repair_share"), rival.least_repair_share);
  EXPECT_LE(mesh.figure("repair_share"), rival.most_repair_share);
  EXPECT_LE(mesh.figure("redundant_share"), rival.most_redundant_share);
}

INSTANTIATE_TEST_SUITE_P(Strategies, Rivals,
                         testing::Values(Rival{"blind", 2000, 0, 0, 0.5}, Rival{"pull", 2000, 1, 1, 0.02},
                                         Rival{"whole", 2000, 1, 1, 0.02},
                                         Rival{"gates", 1500, 0, 0.25, 0.1}),
                         [](const auto& test) { return test.param.name; });

}  // namespace
}  // namespace mixcast::lab
