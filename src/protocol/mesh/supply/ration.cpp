#include "protocol/mesh/supply/ration.h"

#include "protocol/tracking/statement.h"

namespace mixcast {
namespace {

// Time for a neighbor's statement to reach the trackers before ours.
constexpr Duration kCheck = 400ms;
constexpr Duration kDistrust = 10s;
// A debt that takes so long to pay off is 4 s of the stream or more, which no backlog explains.
constexpr Duration kExcess = 20s;
// In streams. Less than the allowance, since lanes on trust and each supplier's first second come on top.
constexpr double kRation = 1.25;
static_assert(kRation < tracking::kAllowance);

}  // namespace

std::optional<Instant> Ration::review(Instant now, const Standing& standing, Instant& trusted_from) {
  confirmed_ = ((standing.suspect ? confirmed_ : 0) | standing.named) & standing.served;
  const std::uint8_t unnamed = standing.served & ~confirmed_;
  on_trust_ &= unnamed;
  const bool broken = standing.asked >= check_at_ && std::exchange(on_trust_, 0) != 0;
  if (broken || paid_off_ > now + kExcess) trusted_from = now + kDistrust;
  if (on_trust_ != 0 || unnamed == 0 || now < trusted_from) return std::nullopt;
  on_trust_ = unnamed;
  // After the longer wait it has either spoken or is held to no word, so lost statements frame nobody.
  return check_at_ = now + (standing.suspect ? kCheck : tracking::kLapse * standing.period);
}

void Ration::limit_lanes(std::uint8_t named, bool trusted, Credit& credit) const {
  credit.lanes = (trusted ? kAllLanes & ~confirmed_ : 0) | named;
  credit.most_lanes = std::popcount(named) + trusted;
}

void Ration::note_pushed(Instant now, Duration share, std::uint8_t served) {
  const double streams = kRation * std::max(std::popcount(served), 1) / wire::kLanes;
  paid_off_ = std::max(paid_off_, now) + from_ms(to_ms(share) / streams);
}

}  // namespace mixcast
