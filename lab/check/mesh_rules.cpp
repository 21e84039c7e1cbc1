#include "lab/check/mesh_rules.h"

#include "lab/check/excuses.h"

namespace mixcast::lab {
namespace {

// In seconds. A lane without roots stops everyone, so it is given less time.
constexpr int kLasting = 10;
constexpr int kLastingForLane = 3;
constexpr double kUnderrated = 0.25;

static_assert(static_cast<int>(Count::kLaneDependents) - static_cast<int>(Count::kLaneRoots) == wire::kLanes);

Count of_lane(Count first, std::size_t lane) {
  return static_cast<Count>(static_cast<std::size_t>(first) + lane);
}

}  // namespace

void MeshRules::sampled(const Moment& now, const ViewerStats& stats, bool hindered) {
  Counts& second = now.tally.second(now.at);
  int held = 0;
  int given = 0;
  for (std::size_t index = 0; index < stats.lanes.size(); ++index) {
    const LaneStats& lane = stats.lanes[index];
    held += lane.supplier ? 1 : 0;
    given += lane.receivers;
    if (lane.hops > 1) ++second[of_lane(Count::kLaneDependents, index)];
    if (lane.hops == 1 && lane.receivers > 0) ++second[of_lane(Count::kLaneRoots, index)];
  }
  const auto count = [&](Count which, int& in_a_row, bool breached) {
    in_a_row = breached && now.viewer.honest && !hindered ? in_a_row + 1 : 0;
    if (in_a_row > kLasting) ++second[which];
  };
  count(Count::kPartial, partial_, held > given && held < wire::kLanes && stats.delay == 0ms);
  count(Count::kOverbooked, overbooked_, stats.stream_rate * given > now.viewer.uplink * wire::kLanes);
  // Beyond one stream, a viewer that is asked for nothing has no reason to know better.
  count(Count::kUnderrated, underrated_,
        held > 0 && stats.uplink < std::min(now.viewer.uplink, stats.stream_rate) * kUnderrated);
}

std::int64_t rootless_lane_seconds(const Record& record, const Tally& tally) {
  const std::vector<Span> outages = service_outages(record.facts);
  std::int64_t rootless = 0;
  for (std::size_t lane = 0; lane < wire::kLanes; ++lane) {
    int in_a_row = 0;
    Duration at{};
    for (const Counts& second : tally.seconds) {
      const bool breached =
          second[of_lane(Count::kLaneDependents, lane)] > 0 &&
          second[of_lane(Count::kLaneRoots, lane)] == 0 &&
          std::ranges::none_of(outages, [&](const Span& outage) { return outage.contains(at); });
      in_a_row = breached ? in_a_row + 1 : 0;
      rootless += in_a_row > kLastingForLane ? 1 : 0;
      at += 1s;
    }
  }
  return rootless;
}

}  // namespace mixcast::lab
