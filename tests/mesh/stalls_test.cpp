#include "tests/mesh/harness.h"

namespace mixcast::lab {
namespace {

// Viewers used to answer a shared stall by changing suppliers, which made it five times as long.
TEST(Stalls, AHiccupEverywhereCostsLittleMoreThanItLasts) {
  Mesh mesh({.viewers = 150, .toml = "network = {hiccup_ms = 130, hiccup_every_s = 20}"});

  EXPECT_TRUE(mesh.kept_promises());
  const Json& p99_by_second = mesh.report().at("series").at("decode_p99_ms");
  EXPECT_LE(p99_by_second.at(20), 600);
  EXPECT_LE(p99_by_second.at(21), 450);
}

}  // namespace
}  // namespace mixcast::lab
