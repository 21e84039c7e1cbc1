#include "mesh/supply/ration.h"

#include "tracker/statement.h"

namespace mixcast {
namespace {

// Time for a neighbor's statement to reach the trackers before ours.
constexpr Duration kCheck = 400ms;
constexpr Duration kDistrust = 10s;
// In streams. Less than the allowance, since lanes on trust and each supplier's first second come on top.
constexpr double kRation = 1.25;
static_assert(kRation < tracking::kAllowance);

}  // namespace

std::optional<Instant> Ration::review(Instant now, const Standing& standing, Instant& trusted_from,
                                      Credit& credit) {
  confirmed_ = (confirmed_ | standing.named) & standing.served;
  const bool on_trust = standing.served != confirmed_;
  const bool ask = on_trust && check_at_ == kNever && now >= trusted_from;
  if (ask) check_at_ = now + kCheck;
  if (standing.asked >= check_at_) {
    check_at_ = kNever;
    if (on_trust) trusted_from = now + kDistrust;
  }
  const bool trusted = now >= trusted_from;
  credit.lanes = (trusted ? kAllLanes & ~confirmed_ : 0) | standing.named;
  credit.most_lanes = std::popcount(standing.named) + trusted;
  return ask ? std::optional{check_at_} : std::nullopt;
}

void Ration::note_pushed(Instant now, Duration share, std::uint8_t served) {
  const double streams = kRation * std::max(std::popcount(served), 1) / wire::kLanes;
  paid_off_ = std::min(std::max(paid_off_, now) + from_ms(to_ms(share) / streams), now + kDistrust);
}

bool Ration::allows_extras(Instant now, std::uint8_t served) const {
  return served != 0 && paid_off_ < now + 1s;
}

}  // namespace mixcast
