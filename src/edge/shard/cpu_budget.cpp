#include "edge/shard/cpu_budget.h"

namespace mixcast {
namespace {

// The usual cost weighs as much as a measurement of a thread that is so busy.
constexpr double kUsualBusy = 0.08;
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

void CpuBudget::update(Instant now, const Sample& sample) {
  const Duration elapsed = marks_.empty() ? 0s : now - marks_.back().time;
  count_joiners(now, sample);
  streams_ = sample.streams;
  busy_beside_ = sample.busy_beside;
  // `busy` lags behind a growing audience. Divided by the present one, it would make each stream look cheap.
  approach(recent_streams_, sample.streams, elapsed, kShortMemory);
  const auto cost_for = [&](double streams) {
    return (sample.busy + kUsualBusy) / (streams + kUsualBusy / usual_cost_);
  };
  cost_ = std::clamp(cost_, cost_for(std::max(recent_streams_ + pending_, sample.worked)),
                     cost_for(recent_streams_));
  approach(mean_cost_, cost_, elapsed, kLongMemory);
}

void CpuBudget::count_joiners(Instant now, const Sample& sample) {
  marks_.push_back({now, sample.joins, sample.streams});
  while (now - marks_.front().time > kReservation) marks_.pop_front();
  const Mark settled =
      *std::ranges::find_if(marks_, [&](const Mark& each) { return now - each.time <= kSettling; });
  const auto settling = static_cast<double>(sample.joins - settled.joins);
  const auto recent = static_cast<double>(sample.joins - marks_.front().joins);
  pending_ = std::clamp<double>(sample.unserved, settling, recent);
  awaited_ = std::clamp<double>(
      sample.unserved, settling - std::clamp(sample.streams - settled.streams, 0.0, settling), recent);
}

double CpuBudget::room(double most_busy) const { return (most_busy - busy_beside_ - claim()) / cost(); }

double CpuBudget::claim() const { return cost() * (streams_ + kUsualBusy / usual_cost_) - kUsualBusy; }

}  // namespace mixcast
