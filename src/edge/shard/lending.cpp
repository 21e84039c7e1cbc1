#include "edge/shard/lending.h"

#include <algorithm>

#include "base/trace.h"
#include "protocol/mesh/tuning.h"

namespace mixcast {
namespace {

// Shares of the uplink. Lasting use leaves room for joiners, and for the dependents of an edge that dies.
constexpr double kLasting = 0.6;
// The lent rung rises only if it then takes no more than this, so a few leavers do not move all the others.
constexpr double kLastingAfterRise = 0.45;
// Loans in the rungs above the lent one stop here.
constexpr double kWithLoans = 0.72;

}  // namespace

void Lending::update(const Level& level, const Line& line, const Loads& loads) {
  line_ = line;
  double dependents = line.stream_viewers;
  double roots_kbps = 0;
  double loans_kbps = 0;
  for (const Load& load : loads) {
    dependents += load.captives + load.waiting_captives;
    roots_kbps += load.roots * load.stream.to_kbps();
    loans_kbps += load.loans * load.stream.to_kbps();
  }
  const auto left_at = [&](Rung rung, double share) {
    return share * line.capacity.to_kbps() - roots_kbps - dependents * loads[rung].stream.to_kbps();
  };
  Rung lowest = kWholeStream;
  std::optional<Rung> highest;
  for (Rung rung = kTopRung; rung <= level.rungs.size(); ++rung) {
    if (!level[rung].live) continue;
    lowest = rung;
    if (!highest && left_at(rung, rung < lent_ ? kLastingAfterRise : kLasting) >= 0) highest = rung;
  }
  if (std::exchange(lent_, highest.value_or(lowest)) != highest.value_or(lowest))
    MIXCAST_TRACE("lending.changed", {"rung", lent_}, {"dependents", dependents});
  committed_ = Rate::kbps(roots_kbps + (dependents - line.stream_viewers) * loads[lent_].stream.to_kbps());
  credit_ = Rate::kbps(std::max(left_at(lent_, kLasting), 0.0));
  overdrawn_ = loans_kbps > credit_.to_kbps();
  // In the lowest rung, a borrower cannot step down.
  room_ = left_at(lowest, tuning::kBookable) / loads[lowest].stream.to_kbps() - loads[lowest].loans;
}

double Lending::allowance(Rung rung, const Loads& loads) const {
  double free = (rung < lent_ ? kWithLoans : tuning::kUrgentBookable) * line_.capacity.to_kbps() -
                line_.streams.to_kbps();
  for (const Load& load : loads) free -= (load.roots + load.captives + load.loans) * load.stream.to_kbps();
  const Load& own = loads[rung];
  return own.roots + own.captives + std::max(own.loans + free / own.stream.to_kbps(), 0.0);
}

}  // namespace mixcast
