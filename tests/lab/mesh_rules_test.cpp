#include "lab/check/mesh_rules.h"

#include <gtest/gtest.h>

#include "tests/lab/story.h"

namespace mixcast::lab {
namespace {

constexpr Rate kStream = Rate::kbps(3000);

// A viewer with an uplink of one stream. It plays, takes all lanes from the origin, and passes each on once.
class MeshRulesCheck : public testing::Test {
 protected:
  // Over 20 s: rootless, partial, overbooked, underrated.
  [[nodiscard]] std::array<std::int64_t, 4> breaches() const {
    const Story story;
    Record record(story.facts, 1);
    Tally& tally = record.tallies[0];
    ViewerJudge judge(record, {.uplink = kStream}, 0s);
    for (Duration at = 21s; at <= 40s; at += 1s) judge.observe(tally, at, stats_);
    const Counts total = tally.total();
    return {rootless_lane_seconds(record, tally), total[Count::kPartial], total[Count::kOverbooked],
            total[Count::kUnderrated]};
  }

  ViewerStats stats_{.uplink = kStream,
                     .stream_rate = kStream,
                     .delay = 1s,
                     .lanes = std::vector<LaneStats>(6, {.supplier = Address{}, .hops = 1, .receivers = 1})};
};

using Breaches = std::array<std::int64_t, 4>;

TEST_F(MeshRulesCheck, FindsNoBreachInAHealthyViewer) { EXPECT_EQ(breaches(), Breaches{}); }

TEST_F(MeshRulesCheck, CountsALaneThatNoRootPassesOn) {
  stats_.lanes[2].hops = 2;
  EXPECT_EQ(breaches(), (Breaches{17, 0, 0, 0}));
}

TEST_F(MeshRulesCheck, CountsPlacesThatBringNoPicture) {
  stats_.delay = 0ms;
  stats_.lanes[0] = {};
  for (LaneStats& lane : stats_.lanes) lane.receivers = 0;
  EXPECT_EQ(breaches(), (Breaches{0, 10, 0, 0}));
}

TEST_F(MeshRulesCheck, CountsGrantsBeyondTheTrueLine) {
  stats_.lanes[0].receivers = 2;
  EXPECT_EQ(breaches(), (Breaches{0, 0, 10, 0}));
}

TEST_F(MeshRulesCheck, CountsAnEstimateThatStaysLow) {
  stats_.uplink = kStream * 0.2;
  EXPECT_EQ(breaches(), (Breaches{0, 0, 0, 10}));
}

}  // namespace
}  // namespace mixcast::lab
