#include "protocol/mesh/ladder/steering.h"

#include <algorithm>
#include <cmath>
#include <utility>
#include "base/trace.h"
#include "protocol/tracking/statement.h"

namespace mixcast {
namespace {

// A mesh needs this many times its streams in upload: for headers, keyframes, repairs and unevenness.
constexpr double kNeeded = 1.5;
// With this much, an audience can afford more,
constexpr double kAmple = 1.8;
// and with this much, a rung has no use for more carriers.
constexpr double kLavish = 2.4;
// An uplink has few places of a higher rung's wide lanes, and rounding them down wastes much.
constexpr double kNeededAbove = 1.9;
constexpr double kLentOfSpare = 0.7;
// With less than this, a rung admits no climbers.
constexpr double kTight = 1.35;
// The first few uplinks that are measured say little. They are weighed against so many weak ones: to start
// too low costs a climb, and to start too high costs the picture.
constexpr double kWeakUplinkKbps = 2000;
constexpr double kWeakWeight = 3;
// So many may join before the census shows them. They begin at the base rung, which must have room for them.
constexpr int kUnseenJoiners = 50;
// Carriers are called at once, and let go at this share of the able a second.
constexpr double kRelease = 0.01;
// In one admission period a rung takes so many climbers, and so many more for each host that has it.
constexpr double kLeastGrowth = 32;
constexpr double kGrowth = 1;
// Shares of viewers that lack a lane. Churn alone keeps it above zero.
constexpr double kShort = 0.06;
constexpr double kCalm = 0.02;
// By then viewers have heard of a change, acted on it, and reported.
constexpr Duration kFeedback = 6s;
constexpr Duration kLeastSmoothing = 1500ms;
// The base rung stays until the audience affords less than this share of it: to move is costly.
constexpr double kBaseSlack = 0.93;
constexpr Duration kBaseDwell = 30s;

// The uplink that `rank` of the audience is below.
double quantile_kbps(double rank, const LadderCensus& census) {
  const double place = std::clamp(rank, 0.0, 0.999) * LadderCensus::kSteps;
  const auto step = static_cast<std::size_t>(place);
  return std::lerp(census.uplinks[step].to_kbps(), census.uplinks[step + 1].to_kbps(),
                   place - static_cast<double>(step));
}

// The least uplink among the strongest `share` of the audience.
Rate price_for(double share, const LadderCensus& census) {
  if (share <= 0) return Level::kUnaffordable;
  // The server can supply all who are there, whatever they upload. Only the base rung is free.
  if (share >= 1) return Rate::kbps(1);
  const double rank = std::clamp(1 - share, 0.01, 0.999);
  return Rate::kbps(quantile_kbps(rank, census) + Level::kTieBreak.to_kbps() * rank);
}

}  // namespace

// The census beside the renditions, with its sums. All rates are in kbit/s.
struct Steering::Audience {
  Audience(std::span<const Rendition> renditions, LadderCensus counted)
      : rungs(renditions), census(std::move(counted)) {
    census.rungs.resize(rungs.size());
    for (std::size_t i = 0; i < rungs.size(); ++i) {
      const RungCensus& rung = census.rungs[i];
      for (const auto count :
           {&RungCensus::viewers, &RungCensus::measured, &RungCensus::lacking, &RungCensus::climbing})
        all.*count += rung.*count;
      upload += rung.upload.to_kbps() + rung.carried.to_kbps();
      server = std::max(server, rungs[i].from_server.to_kbps());
    }
  }

  [[nodiscard]] double rate(std::size_t i) const { return rungs[i].rate.to_kbps(); }
  // Without carriers. Viewers whose uplink is not measured yet count as their rung's others do.
  [[nodiscard]] double own_supply(std::size_t i) const {
    const RungCensus& rung = census.rungs[i];
    return rung.upload.to_kbps() * rung.viewers / std::max(rung.measured, 1) + rungs[i].from_server.to_kbps();
  }
  [[nodiscard]] double supply(std::size_t i) const {
    return own_supply(i) + census.rungs[i].carried.to_kbps();
  }
  // Above the base rung, a carrier takes one lane.
  [[nodiscard]] double demand(std::size_t i, std::size_t base) const {
    return rate(i) *
           (census.rungs[i].viewers + census.rungs[i].carriers / (i < base ? double{tracking::kLanes} : 1));
  }
  // Of the first `count` rungs, those that have viewers: their upload, in streams for each that is taken.
  [[nodiscard]] double ratio(std::size_t count, std::size_t base) const {
    double supplied = 0;
    double demanded = 1;
    for (std::size_t i = 0; i < count; ++i) {
      supplied += census.rungs[i].viewers > 0 ? supply(i) : 0;
      demanded += demand(i, base);
    }
    return supplied / demanded;
  }
  // The viewers who would watch this rung if they could, or one.
  [[nodiscard]] int wanting(std::size_t i) const {
    int count = all.viewers;
    for (std::size_t lower = i + 1; lower < rungs.size(); ++lower) count -= census.rungs[lower].limited;
    return std::max(count, 1);
  }
  // The mean bitrate if all may have this rung.
  [[nodiscard]] double cost(std::size_t i) const {
    double saved = 0;
    for (std::size_t lower = i + 1; lower < rungs.size(); ++lower)
      saved += census.rungs[lower].limited * std::max(rate(i) - rate(lower), 0.0);
    return rate(i) - saved / (all.viewers + kWeakWeight);
  }

  std::span<const Rendition> rungs;
  LadderCensus census;
  RungCensus all;
  double upload = 0;
  double server = 0;
};

const Level& Steering::update(Instant now, std::span<const Rendition> rungs, LadderCensus census) {
  const double seconds = to_seconds(std::min<Duration>(now - std::exchange(updated_, now), 1s));
  const Audience audience{rungs, std::move(census)};
  const RungCensus& all = audience.all;
  level_.rungs.resize(rungs.size());
  for (std::size_t i = 0; i < rungs.size(); ++i) level_.rungs[i].live = rungs[i].live;
  // An audience that plays already, after a takeover, stays where it is until the rates are sure.
  const auto known = [&](const Rendition& rung) {
    return !rung.live || (rung.rate > Rate{} && (rung.settled || all.measured == 0));
  };
  if (begun_ == kNever && !std::ranges::all_of(rungs, known)) {
    base_ = std::ranges::count_if(rungs, &Rendition::live) / 2;
    for (std::size_t i = 0; i < base_; ++i) level_.rungs[i].price = Level::kUnaffordable;
    return level_;
  }
  begun_ = std::min(begun_, now);
  adapt_yield(now, audience);
  double upload = audience.upload + kWeakWeight * kWeakUplinkKbps;
  for (std::size_t i = 0; i < base_; ++i)
    upload -= kNeeded * audience.rate(i) * audience.census.rungs[i].carriers / tracking::kLanes;
  const double sample = yield_ * upload / (all.measured + kWeakWeight) / kNeeded;
  // It follows a new audience quickly, and an old one calmly.
  const Duration smoothing = std::clamp<Duration>((now - begun_) / 5, kLeastSmoothing, kFeedback);
  affordable_kbps_ = std::lerp(affordable_kbps_.value_or(sample), sample, seconds / to_seconds(smoothing));
  const double for_a_crowd = *affordable_kbps_ + audience.server / kNeeded / (all.viewers + kUnseenJoiners);
  const double affordable = *affordable_kbps_ + audience.server / kNeeded / std::max(all.viewers, 1);
  choose_base(now, for_a_crowd, std::min(affordable, for_a_crowd * kNeeded), audience);
  set_prices(affordable, audience);
  for (std::size_t i = 0; i < rungs.size(); ++i) {
    const double wanted = i < base_ ? lane_carriers(i, audience) : whole_carriers(i, audience);
    double& carriers = level_.rungs[i].carriers;
    carriers = std::clamp(std::max(wanted, carriers - kRelease * seconds), 0.0, 1.0);
  }
  return level_;
}

void Steering::adapt_yield(Instant now, const Audience& audience) {
  const RungCensus& all = audience.all;
  const double supply = audience.ratio(audience.rungs.size(), base_);
  // One viewer's bad line is no shortage.
  const double lacking = std::max(all.lacking - 1.0, 0.0) / std::max(all.viewers, 1);
  short_since_ = lacking > kShort ? std::min(short_since_, now) : kNever;
  calm_since_ = lacking < kCalm ? std::min(calm_since_, now) : kNever;
  // Upload that is idle because viewers do not take what they may have is no reason to offer them more.
  double taken = 0;
  for (std::size_t i = 0; i < audience.rungs.size(); ++i) taken += audience.demand(i, base_);
  const bool used = yield_ < 1 || taken >= kBaseSlack * affordable_kbps_.value_or(0) * all.viewers;
  const double before = yield_;
  if (now - kFeedback >= std::max(short_since_, adapted_)) {
    yield_ = std::max(yield_ * (1 - std::min(lacking / 2, 0.2)), 0.05);
  } else if (now - kFeedback >= std::max(calm_since_, adapted_) && supply > (yield_ < 1 ? kNeeded : kAmple) &&
             all.climbing * 20 <= all.viewers && base_ > 0 && used) {
    yield_ = std::min(yield_ * 1.05, 4.0);
  }
  if (yield_ == before) return;
  adapted_ = now;
  MIXCAST_TRACE("level.changed", {"yield", yield_}, {"lacking", lacking}, {"supply", supply});
}

void Steering::choose_base(Instant now, double to_rise, double to_stay, const Audience& audience) {
  const std::size_t before = base_;
  const bool dwells =
      now - base_fell_ < std::min<Duration>(kBaseDwell, base_fell_ - begun_) && audience.rungs[before].live;
  for (std::size_t i = dwells ? before : 0; i < audience.rungs.size(); ++i) {
    if (!audience.rungs[i].live || audience.rate(i) == 0) continue;
    base_ = i;
    if ((i == before ? to_stay / kBaseSlack : to_rise) >= audience.cost(i)) break;
  }
  if (base_ > before) base_fell_ = now;
  // While a whole audience moves, lanes are lacking for that reason alone.
  if (base_ != before) adapted_ = now + 2 * kFeedback;
}

void Steering::set_prices(double affordable, const Audience& audience) {
  std::size_t below = base_;
  for (std::size_t i = audience.rungs.size(); i-- > 0;) {
    Level::Terms& terms = level_.rungs[i];
    const double share = i >= base_ ? 1
                                    : (affordable - audience.cost(below)) /
                                          std::max(audience.rate(i) - audience.rate(below), 1.0);
    terms.rate = audience.rungs[i].rate;
    // A rung fills from the strongest uplink down, so the price asks only about as many as it can take next.
    const int viewers = audience.census.rungs[i].viewers;
    const double next = (viewers + std::max(kLeastGrowth, kGrowth * viewers)) / audience.wanting(i);
    terms.price = i >= base_ ? Rate{} : price_for(std::min(share, next), audience.census);
    terms.admitted = admitted(i, std::round(share * audience.all.viewers) - viewers, audience);
    if (!terms.live) terms.price = Level::kUnaffordable;
    if (terms.live) below = std::min(i, base_);
  }
}

double Steering::admitted(std::size_t rung, double places, const Audience& audience) const {
  const auto has_room = [&](std::size_t i) {
    const RungCensus& census = audience.census.rungs[i];
    return audience.supply(i) >= kTight * audience.demand(i, base_) &&
           census.lacking - 1 <= kShort * census.viewers;
  };
  // Whoever climbs takes its upload out of the base rung.
  if (rung < base_ && (!has_room(rung) || !has_room(base_))) return 0;
  double climbing = 0;
  double able = 0;
  for (std::size_t i = rung + 1; i < audience.rungs.size() && (i <= base_ || rung >= base_); ++i) {
    climbing += audience.census.rungs[i].climbing;
    able += audience.census.rungs[i].viewers - audience.census.rungs[i].limited;
  }
  // For seconds after a price has fallen, nobody has reported that it would climb.
  climbing = std::max(climbing, rung < base_ ? std::min(places, able) : able);
  const double hosts = audience.census.rungs[rung].viewers + audience.rungs[rung].from_server.to_kbps() /
                                                                 kAmple / std::max(audience.rate(rung), 1.0);
  const double growth = std::max(kLeastGrowth, kGrowth * hosts);
  return std::clamp((rung < base_ ? std::min(places, growth) : growth) / std::max(climbing, 1.0), 0.0, 1.0);
}

// The viewers of higher rungs carry a rung until it is as well supplied as their own.
double Steering::whole_carriers(std::size_t rung, const Audience& audience) const {
  const RungCensus& census = audience.census.rungs[rung];
  const double rate = audience.rate(rung);
  double demand = 1;
  double donors = 0;
  double donors_kbps = 0;
  for (std::size_t i = 0; i < audience.rungs.size(); ++i) {
    demand += i <= rung ? audience.demand(i, base_) : 0;
    donors += i < rung ? audience.census.rungs[i].measured : 0;
    donors_kbps += i < rung ? audience.census.rungs[i].upload.to_kbps() : 0;
    donors_kbps += i >= base_ ? audience.census.rungs[i].carried.to_kbps() : 0;
  }
  const double ratio = audience.ratio(rung + 1, base_);
  // A rung that is small beside those above it is made whole at little cost to them.
  const double favored = ratio * (1.3 - 0.3 * rate * census.viewers / demand);
  const double fair = std::max(std::min(ratio, kLavish), std::min(favored, kAmple));
  // Nobody carries a rung for those who are about to leave it for the base rung.
  const double staying =
      rung > base_ ? 1 - level_.rungs[base_].admitted * census.climbing / std::max(census.viewers, 1) : 1;
  const double missing =
      staying * fair * rate * (census.viewers + census.lacking) - audience.own_supply(rung);
  const double if_all_carried = donors_kbps * kCarriedShare - donors * fair * rate;
  return if_all_carried > 0 ? missing / if_all_carried : 0;
}

// The base rung lends lanes to a higher one, as far as it keeps what it needs itself.
double Steering::lane_carriers(std::size_t rung, const Audience& audience) const {
  const RungCensus& census = audience.census.rungs[rung];
  const double least = least_uplink_to_carry(audience.rungs[rung].rate, false).to_kbps();
  const int others = audience.all.viewers - census.viewers;
  constexpr int kSamples = 4 * LadderCensus::kSteps;
  double if_all_carried = 0;
  for (int i = 0; i < kSamples; ++i) {
    const double uplink =
        quantile_kbps((i + 0.5) / kSamples * others / std::max(audience.all.viewers, 1), audience.census);
    if (uplink >= least)
      if_all_carried +=
          (uplink * kLaneCarriedShare - kNeeded * audience.rate(rung) / tracking::kLanes) * others / kSamples;
  }
  const double missing =
      kNeededAbove * audience.rate(rung) * (census.viewers + census.lacking) - audience.own_supply(rung);
  const double spare =
      audience.supply(base_) + census.carried.to_kbps() - kNeeded * audience.demand(base_, base_);
  return if_all_carried > 0 ? std::min(missing, spare * kLentOfSpare) / if_all_carried : 0;
}

}  // namespace mixcast
