// The time to compute one full schedule: 60 segments short of packets, and 20 neighbors that all hold them.
#include <fmt/core.h>

#include <algorithm>
#include <tuple>

#include "base/random.h"
#include "protocol/schedule/repair_plan.h"

namespace {

using namespace mixcast;

constexpr int kNeighbors = 20;
constexpr int kSegments = 60;
constexpr int kSchedules = 3000;

schedule::RepairSnapshot draw_snapshot(Random& random, int most_room) {
  schedule::RepairSnapshot snapshot;
  for (int i = 0; i < kNeighbors; ++i) {
    snapshot.neighbors.push_back({static_cast<int>(random.below(most_room)), random.between(4ms, 20ms)});
  }
  for (int segment = 0; segment < kSegments; ++segment) {
    snapshot.deficits.push_back({1 + static_cast<int>(random.below(26)), 400ms + 33ms * segment});
    for (int i = 0; i < kNeighbors; ++i)
      snapshot.options.push_back({segment, i, random.between(30ms, 300ms)});
  }
  return snapshot;
}

}  // namespace

int main() {
  Random random{1};
  for (const int most_room : {40, 80, 240}) {
    std::vector<double> times;
    for (int i = 0; i < kSchedules; ++i) {
      const schedule::RepairSnapshot snapshot = draw_snapshot(random, most_room);
      const auto began = std::chrono::steady_clock::now();
      std::ignore = schedule::plan_repairs(snapshot);
      times.push_back(
          std::chrono::duration<double, std::micro>(std::chrono::steady_clock::now() - began).count());
    }
    std::ranges::sort(times);
    fmt::print("schedule, {} neighbors x {} segments, room up to {:3}: p50 {:.0f} us, p99 {:.0f} us\n",
               kNeighbors, kSegments, most_room, times[kSchedules / 2], times[kSchedules * 99 / 100]);
  }
}
