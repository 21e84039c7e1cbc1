#include "protocol/mesh/ladder/steering.h"

#include <algorithm>
#include <cmath>
#include <utility>
#include "base/trace.h"

namespace mixcast {
namespace {

// A mesh needs this many times its streams in upload: for headers, keyframes, repairs and unevenness.
constexpr double kNeeded = 1.5;
// With this much, an audience can afford more,
constexpr double kAmple = 1.8;
// and with this much, a rung has no use for more carriers.
constexpr double kLavish = 2.4;
// The first few uplinks that are measured say little. They are weighed against so many weak ones: to start
// too low costs a climb, and to start too high costs the picture.
constexpr double kWeakUplinkKbps = 2000;
constexpr double kWeakWeight = 3;
// So many may join before the census shows them. They begin at the base rung, which must have room for them.
constexpr int kUnseenJoiners = 50;
// Carriers are called at once, and let go at this share of the able a second.
constexpr double kRelease = 0.01;
// Shares of viewers that lack a lane. Churn alone keeps it above zero.
constexpr double kShort = 0.06;
constexpr double kCalm = 0.02;
// By then viewers have heard of a change, acted on it, and reported.
constexpr Duration kFeedback = 6s;
constexpr double kSmoothingSeconds = 1.5;
// The base rung stays until the audience affords less than this share of it: to move is costly.
constexpr double kBaseSlack = 0.93;

// Viewers whose uplink is not measured yet count as their rung's others do.
double supply_kbps(const Steering::Rendition& rung, const RungCensus& census) {
  const double own = census.upload.to_kbps() * census.viewers / std::max(census.measured, 1);
  return own + census.carried.to_kbps() + rung.from_server.to_kbps();
}

double demand_kbps(const Steering::Rendition& rung, const RungCensus& census) {
  return rung.rate.to_kbps() * (census.viewers + census.carriers);
}

// The least uplink among the strongest `share` of the audience.
Rate price_for(double share, const LadderCensus& census) {
  if (share <= 0) return Level::kUnaffordable;
  const double rank = std::clamp(1 - share, 0.01, 0.999);
  const auto step = static_cast<std::size_t>(rank * LadderCensus::kSteps);
  const double uplink = std::lerp(census.uplinks[step].to_kbps(), census.uplinks[step + 1].to_kbps(),
                                  rank * LadderCensus::kSteps - static_cast<double>(step));
  return Rate::kbps(uplink + Level::kTieBreak.to_kbps() * rank);
}

}  // namespace

const Level& Steering::update(Instant now, std::span<const Rendition> rungs, LadderCensus census) {
  const double seconds = to_seconds(std::min<Duration>(now - std::exchange(updated_, now), 1s));
  census.rungs.resize(rungs.size());
  level_.rungs.resize(rungs.size());
  RungCensus all;
  double upload = 0;
  double server = 0;
  double supply = 0;
  double demand = 1;
  for (std::size_t i = 0; i < rungs.size(); ++i) {
    const RungCensus& rung = census.rungs[i];
    all.viewers += rung.viewers;
    all.measured += rung.measured;
    all.lacking += rung.lacking;
    all.climbing += rung.climbing;
    upload += rung.upload.to_kbps() + rung.carried.to_kbps();
    server = std::max(server, rungs[i].from_server.to_kbps());
    supply += rung.viewers > 0 ? supply_kbps(rungs[i], rung) : 0;
    demand += demand_kbps(rungs[i], rung);
  }
  // An audience that plays already, after a takeover, stays where it is until the rates are sure.
  const auto known = [&](const Rendition& rung) {
    return !rung.live || (rung.rate > Rate{} && (rung.settled || all.measured == 0));
  };
  begun_ = begun_ || std::ranges::all_of(rungs, known);
  if (!begun_) {
    base_ = rungs.size() / 2;
    for (std::size_t i = 0; i < base_; ++i) level_.rungs[i].price = Level::kUnaffordable;
    return level_;
  }
  adapt_yield(now, all, supply / demand);
  const double uplink = (upload + kWeakWeight * kWeakUplinkKbps) / (all.measured + kWeakWeight);
  const double sample = yield_ * uplink / kNeeded;
  affordable_kbps_ = std::lerp(affordable_kbps_.value_or(sample), sample, seconds / kSmoothingSeconds);
  const std::size_t base = base_;
  choose_base(*affordable_kbps_ + server / kNeeded / (all.viewers + kUnseenJoiners), rungs);
  // While a whole audience moves, lanes are lacking for that reason alone.
  if (base_ != base) adapted_ = now + 2 * kFeedback;
  set_prices(*affordable_kbps_ + server / kNeeded / std::max(all.viewers, 1), rungs, census);
  recruit_carriers(seconds, rungs, census);
  return level_;
}

void Steering::adapt_yield(Instant now, const RungCensus& all, double supply) {
  // One viewer's bad line is no shortage.
  const double lacking = std::max(all.lacking - 1.0, 0.0) / std::max(all.viewers, 1);
  short_since_ = lacking > kShort ? std::min(short_since_, now) : kNever;
  calm_since_ = lacking < kCalm ? std::min(calm_since_, now) : kNever;
  const double before = yield_;
  if (now - kFeedback >= std::max(short_since_, adapted_)) {
    yield_ = std::max(yield_ * (1 - std::min(lacking / 2, 0.2)), 0.05);
  } else if (now - kFeedback >= std::max(calm_since_, adapted_) && supply > (yield_ < 1 ? kNeeded : kAmple) &&
             all.climbing * 20 <= all.viewers && base_ > 0) {
    yield_ = std::min(yield_ * 1.05, 4.0);
  }
  if (yield_ == before) return;
  adapted_ = now;
  MIXCAST_TRACE("level.changed", {"yield", yield_}, {"lacking", lacking}, {"supply", supply});
}

void Steering::choose_base(double affordable, std::span<const Rendition> rungs) {
  const std::size_t before = base_;
  for (std::size_t i = 0; i < rungs.size(); ++i) {
    if (!rungs[i].live || rungs[i].rate == Rate{}) continue;
    base_ = i;
    if (affordable >= rungs[i].rate.to_kbps() * (i == before ? kBaseSlack : 1)) return;
  }
}

void Steering::set_prices(double affordable, std::span<const Rendition> rungs, const LadderCensus& census) {
  const auto has_room = [&](std::size_t i) {
    return supply_kbps(rungs[i], census.rungs[i]) >=
           kNeeded * (demand_kbps(rungs[i], census.rungs[i]) + rungs[i].rate.to_kbps());
  };
  double below = 0;
  for (std::size_t i = rungs.size(); i-- > 0;) {
    Level::Terms& terms = level_.rungs[i];
    const double share = (affordable - below) / std::max(rungs[i].rate.to_kbps() - below, 1.0);
    terms.rate = rungs[i].rate;
    terms.live = rungs[i].live;
    terms.price = i >= base_ ? Rate{} : price_for(share, census);
    // Whoever climbs takes its upload out of the base rung.
    terms.open = rungs[i].live && (i >= base_ || (has_room(i) && has_room(base_)));
    if (!rungs[i].live) terms.price = Level::kUnaffordable;
    if (rungs[i].live) below = rungs[i].rate.to_kbps();
  }
}

void Steering::recruit_carriers(double seconds, std::span<const Rendition> rungs,
                                const LadderCensus& census) {
  double supply = 0;  // Of this rung and those above it.
  double demand = 1;
  double donors = 0;
  double donors_kbps = 0;
  for (const RungCensus& rung : census.rungs) donors_kbps += rung.carried.to_kbps();
  for (std::size_t i = 0; i < rungs.size(); ++i) {
    const RungCensus& rung = census.rungs[i];
    const double rate = rungs[i].rate.to_kbps();
    supply += rung.viewers > 0 ? supply_kbps(rungs[i], rung) : 0;
    demand += demand_kbps(rungs[i], rung);
    // A rung that is small beside those above it is made whole at little cost to them.
    const double favored = supply / demand * (1.3 - 0.3 * rate * rung.viewers / demand);
    const double fair = std::max(std::min(supply / demand, kLavish), std::min(favored, kAmple));
    // Nobody carries a rung for those who are about to leave it for the base rung.
    const double staying = i > base_ ? 1 - 1.0 * rung.climbing / std::max(rung.viewers, 1) : 1;
    const double own = supply_kbps(rungs[i], rung) - rung.carried.to_kbps();
    const double missing = staying * fair * rate * (rung.viewers + rung.lacking) - own;
    const double if_all_carried = donors_kbps * kCarriedShare - donors * fair * rate;
    const double wanted = if_all_carried > 0 ? missing / if_all_carried : 0;
    double& carriers = level_.rungs[i].carriers;
    carriers = std::clamp(std::max(wanted, carriers - kRelease * seconds), 0.0, 1.0);
    donors += rung.measured;
    donors_kbps += rung.upload.to_kbps();
  }
}

}  // namespace mixcast
