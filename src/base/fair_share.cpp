#include "base/fair_share.h"

#include <cmath>

namespace mixcast {

bool FairRate::take(Instant now, const Address& from) {
  if (now >= next_sweep_) forget_modest_sites(now);
  const double taken = taken_by(now, from);
  if ((taken > 0 && taken + 1 > threshold(now)) || !bucket_.take(now, 1, per_second_, burst_)) return false;
  uses_[site_of(from)] = {taken + 1, now};
  return true;
}

bool FairRate::allows(Instant now, const Address& from, double reserve) const {
  return taken_by(now, from) + reserve < threshold(now);
}

void FairRate::charge(Instant now, const Address& from, double amount) {
  if (now >= next_sweep_) forget_modest_sites(now);
  bucket_.take(now, amount, per_second_, 1h);
  uses_[site_of(from)] = {taken_by(now, from) + amount, now};
}

double FairRate::taken_by(Instant now, const Address& from) const {
  const auto use = uses_.find(site_of(from));
  return use == uses_.end() ? 0 : faded(now, use->second);
}

double FairRate::threshold(Instant now) const {
  return std::min(level(now) * per_second_, per_site_) * to_seconds(memory());
}

double FairRate::level(Instant now) const { return 1 - (1 - bucket_.level(now)) / to_seconds(burst_); }

double FairRate::faded(Instant now, const Use& use) const {
  return use.amount * std::exp(to_seconds(use.at - now) / to_seconds(memory()));
}

void FairRate::forget_modest_sites(Instant now) {
  std::erase_if(uses_, [&](const auto& site) { return faded(now, site.second) < 0.5; });
  next_sweep_ = now + memory() / 4;
}

}  // namespace mixcast
