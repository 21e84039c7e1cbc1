#include "edge/shard/cpu_budget.h"

#include <algorithm>

namespace mixcast {
namespace {

// Of a core, for a browser that takes all lanes. It stands in for a measurement while there are few.
constexpr double kUsualCost = 0.004;
constexpr double kFewStreams = 20;
constexpr Duration kShortMemory = 1s;
constexpr Duration kLongMemory = 10s;
// Until then, a joiner may play what another host has given it.
constexpr Duration kSettling = 1500ms;
// A member that takes no video holds a place for no longer than this.
constexpr Duration kReservation = 10s;

void approach(double& mean, double value, Duration elapsed, Duration memory) {
  mean += (value - mean) * std::min(to_seconds(elapsed) / to_seconds(memory), 1.0);
}

}  // namespace

double CpuBudget::Mean::cost() const { return (busy + kUsualCost * kFewStreams) / (streams + kFewStreams); }

void CpuBudget::update(Instant now, const Sample& sample) {
  const Duration elapsed = joins_.empty() ? 0s : now - joins_.back().first;
  // `busy` lags behind a growing audience. Divided by the present one, it would make each stream look cheap.
  short_.busy = sample.busy;
  approach(short_.streams, sample.streams, elapsed, kShortMemory);
  approach(long_.busy, short_.busy, elapsed, kLongMemory);
  approach(long_.streams, short_.streams, elapsed, kLongMemory);
  streams_ = sample.streams;

  joins_.emplace_back(now, sample.joins);
  while (now - joins_.front().first > kReservation) joins_.pop_front();
  const auto settled =
      std::ranges::find_if(joins_, [&](const auto& each) { return now - each.first <= kSettling; });
  pending_ = std::clamp<double>(sample.unserved, sample.joins - settled->second,
                                sample.joins - joins_.front().second);
}

double CpuBudget::room(double most_busy) const {
  const double cost = std::max(short_.cost(), long_.cost());
  return (most_busy + kUsualCost * kFewStreams) / cost - kFewStreams - streams_;
}

}  // namespace mixcast
