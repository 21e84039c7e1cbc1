#include "base/fair_share.h"

#include <cmath>

namespace mixcast {

bool FairRate::take(Instant now, const Address& from, double amount) {
  if (now >= next_sweep_) forget_modest_sites(now);
  const Address site = site_of(from);
  const auto use = uses_.find(site);
  const double taken = use == uses_.end() ? 0 : faded(now, use->second);
  const double threshold = std::min(level(now) * per_second_, per_site_) * to_seconds(memory());
  if ((taken > 0 && taken + amount > threshold) || !bucket_.take(now, amount, per_second_, burst_))
    return false;
  uses_[site] = {taken + amount, now};
  return true;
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
