#include "edge/shard/climb_gate.h"

#include <algorithm>

namespace mixcast {
namespace {

// Shares of the uplink: loans that close the gate, and what the first climbers to a rung may borrow.
constexpr double kLargeLoans = 0.25;
constexpr double kForPioneers = 0.15;
// Shares of the audience: those who join in a second, and those who climb in one admission period.
constexpr double kFastGrowth = 0.012;
constexpr double kClimbers = 0.25;
constexpr Duration kGrowthSpan = 3s;
constexpr Duration kCalm = 3s;
// For so long a joiner borrows.
constexpr Duration kJoining = 8s;
// By then browsers have heard of a price and reported that they would climb. Until then, all might.
constexpr Duration kFeedback = 12s;

}  // namespace

Level ClimbGate::limit(Instant now, Level level, const Facts& facts) {
  if (is_strained(now, level, facts)) opens_ = now + kCalm;
  std::vector<RungCensus> census = facts.census.rungs;
  census.resize(level.rungs.size());
  prices_.resize(level.rungs.size());
  offered_.resize(level.rungs.size(), kLongAgo);
  int below = 0;
  int climbing = 0;
  for (std::size_t i = level.rungs.size(); i-- > 0;) {
    Level::Terms& terms = level.rungs[i];
    if (closed(now)) terms.price = std::max(terms.price, prices_[i]);
    if (terms.price < prices_[i] && (prices_[i] == Level::kUnaffordable || terms.price == Rate{}))
      offered_[i] = now;
    prices_[i] = terms.live ? terms.price : Rate{};
    if (terms.price == Level::kUnaffordable && census[i].viewers == 0) terms.carriers = 0;

    const double pioneers = kForPioneers * facts.capacity.to_kbps() / std::max(terms.rate.to_kbps(), 1.0);
    const double movers =
        std::max(pioneers, 1.0) + std::min<double>(census[i].viewers, kClimbers * facts.viewers);
    const int willing = std::max(now - offered_[i] < kFeedback ? below : climbing, 1);
    terms.admitted = closed(now) ? 0 : std::min(terms.admitted, movers / willing);
    below += census[i].viewers;
    climbing += census[i].climbing;
  }
  return level;
}

// Growth is no strain if the edge could carry all joiners in the top rung.
bool ClimbGate::is_strained(Instant now, const Level& level, const Facts& facts) {
  joins_.emplace_back(now, facts.joins);
  while (now - joins_.front().first > kGrowthSpan) joins_.pop_front();
  const double growth = static_cast<double>(facts.joins - joins_.front().second) / to_seconds(kGrowthSpan);
  const Rate borrowed = level[kTopRung].rate * (growth * to_seconds(kJoining));
  return std::max(facts.loans, growth > kFastGrowth * facts.viewers ? borrowed : Rate{}) >
         facts.capacity * kLargeLoans;
}

}  // namespace mixcast
