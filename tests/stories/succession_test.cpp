#include "tests/stories/harness.h"

namespace mixcast::lab {
namespace {

// One root a lane, and trees three deep below them.
Mesh beheaded(std::string_view action) {
  const std::string toml = fmt::format(
      "origin.min_upload_kbps = 4200\n"
      "event = [{{at_s = 14, action = '{}', share = 0.02, pick = 'origin_fed'}}]",
      action);
  return Mesh({.viewers = 300, .duration = 23s, .toml = toml, .threads = 2});
}

TEST(Succession, NoSegmentIsLostWhenEveryRootCrashesAtOnce) {
  Mesh mesh = beheaded("crash");

  EXPECT_TRUE(mesh.kept_promises());
  EXPECT_EQ(mesh.figure("missed"), 0);
}

TEST(Succession, NoSegmentIsLostWhenEveryRootLeavesAtOnce) {
  Mesh mesh = beheaded("leave");

  EXPECT_TRUE(mesh.kept_promises());
  EXPECT_EQ(mesh.figure("missed"), 0);
}

}  // namespace
}  // namespace mixcast::lab
