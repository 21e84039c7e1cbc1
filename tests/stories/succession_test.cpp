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

// With two roots a lane the origin hedges, and viewers keep little in hand.
TEST(Succession, RootsThatPulseAreMissedSoonerAndSeldomByMistake) {
  constexpr int kViewers = 300;
  const Traces traces{kViewers};
  EXPECT_TRUE(Mesh({.viewers = kViewers,
                    .duration = 21s,
                    .toml = "event = [{at_s = 14, action = 'crash', share = 0.05, pick = 'origin_fed'}]",
                    .threads = 2,
                    .options = traces.options()})
                  .kept_promises());

  const auto alarms = [&](Duration from, Duration to) {
    std::ptrdiff_t count = 0;
    for (int viewer = 0; viewer < kViewers; ++viewer)
      count += std::ranges::count_if(traces.times(viewer, "lane.silent"),
                                     [&](Duration at) { return from <= at && at < to; });
    return count;
  };
  EXPECT_GT(alarms(14s, 14120ms), alarms(14s, 14300ms) / 8) << "keepalives alone raise none so soon";
  EXPECT_LT(alarms(12s, 14s), alarms(14s, 14300ms) / 10);
}

TEST(Succession, NoSegmentIsLostWhenEveryRootLeavesAtOnce) {
  Mesh mesh = beheaded("leave");

  EXPECT_TRUE(mesh.kept_promises());
  EXPECT_EQ(mesh.figure("missed"), 0);
}

}  // namespace
}  // namespace mixcast::lab
