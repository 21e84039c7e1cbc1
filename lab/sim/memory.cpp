#include "lab/sim/memory.h"

#include <algorithm>
#include <fstream>
#include <limits>

#include "base/segment.h"

namespace mixcast::lab {
namespace {

// Measured with the default stream: see journal/simulator.md.
constexpr Duration kMeasuredDelay = 1800ms;
constexpr double kBytesForHost = 1'000;
constexpr double kBytesForRunningViewer = 100'000;
constexpr double kBytesForNothing = 64e6;
// Under poison a viewer also keeps every row with its seal.
constexpr double kSealedFactor = 1.6;

double share_done(Duration at, Duration start, Duration over) {
  if (at >= start + over) return 1;
  return at <= start ? 0 : to_seconds(at - start) / to_seconds(over);
}

struct Shares {
  double arrived = 0;
  double running = 0;
};

Shares shares_at(const Scenario& scenario, Duration at) {
  const double initial = scenario.audience.initial_share * share_done(at, 0s, scenario.audience.ramp);
  Shares shares{initial, initial};
  for (const EventSpec& event : scenario.events) {
    const double share = event.share * share_done(at, event.at, event.over);
    if (event.action == Action::kJoin) shares = {shares.arrived + share, shares.running + share};
    if (event.action == Action::kLeave || event.action == Action::kCrash) shares.running -= share;
  }
  return shares;
}

// Most of it is segments, which are held for as long as the delay.
double bytes_for_viewer(const Scenario& scenario, Duration delay) {
  const bool poisoned =
      std::ranges::count(scenario.audience.classes, Behavior::kPolluter, &ViewerClass::behavior) > 0;
  return kBytesForRunningViewer * std::max(to_seconds(delay) / to_seconds(kMeasuredDelay), 1.0) *
         (poisoned ? kSealedFactor : 1);
}

std::int64_t number_after(const char* file, std::string_view label) {
  std::ifstream in(file);
  std::string word;
  while (word != label && in >> word) continue;
  std::int64_t number = 0;
  return in >> number ? number : std::numeric_limits<std::int64_t>::max() / 1024;
}

}  // namespace

std::int64_t memory_estimate(const Scenario& scenario, Duration delay) {
  double peak = 0;
  for (Duration at{}; at <= scenario.duration; at += 100ms)
    peak = std::max(peak, shares_at(scenario, at).running);
  const double each = peak * bytes_for_viewer(scenario, delay) +
                      shares_at(scenario, scenario.duration).arrived * kBytesForHost;
  return static_cast<std::int64_t>(kBytesForNothing + each * scenario.audience.viewers);
}

std::int64_t memory_available() {
  return std::min(number_after("/proc/meminfo", "MemAvailable:") * 1024,
                  number_after("/sys/fs/cgroup/memory.max", ""));
}

}  // namespace mixcast::lab
