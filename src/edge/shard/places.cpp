#include "edge/shard/places.h"

#include <algorithm>
#include <cmath>

#include "protocol/mesh/supply/thin_uplink.h"
#include "protocol/mesh/tuning.h"
#include "protocol/tracking/level.h"
#include "protocol/tracking/statement.h"

namespace mixcast {
namespace {

// A viewer takes a rung from about so many, and takes a seat at each.
constexpr double kParents = 2.7;

}  // namespace

void Places::add(Rung rung, Rate uplink, int count) {
  given_[rung] += count * gift(rung, uplink);
  takers_[rung] += count;
}

void Places::add_carrier(Rung watched, Rung carried, Rate uplink) {
  given_[watched] += gift(watched, uplink * (1 - kShardCarriedShare)) - gift(watched, uplink);
  given_[carried] += gain_of_carrier(carried, uplink);
}

double Places::gift(Rung rung, Rate uplink) const {
  const Terms& terms = ladder_[rung];
  if (terms.stream == 0 || is_thin(uplink, Rate::kbps(terms.stream))) return 0;
  const double lane = terms.stream / tracking::kLanes;
  const double lanes = std::floor(uplink.to_kbps() * tuning::kBookable / lane);
  return std::min(lanes * lane, terms.stream * tuning::kReceivers / kParents) * terms.booking;
}

double Places::gain_of_carrier(Rung rung, Rate uplink) const {
  const Terms& terms = ladder_[rung];
  return std::min(gift(rung, uplink * kShardCarriedShare),
                  gift(rung, Level::kUnaffordable) * kShardCarriedShare) -
         terms.stream;
}

double Places::spare(Rung rung, double fill) const {
  return given_[rung] * fill + ladder_[rung].roots - takers_[rung] * ladder_[rung].stream;
}

bool Places::fit(double fill) const {
  double above = 0;  // What the higher rungs have left.
  double borrowed = 0;
  for (Rung rung = kTopRung; rung <= kMaxRungs; ++rung) {
    const double left = spare(rung, fill);
    if (takers_[rung] == 0) continue;
    if (left >= 0) {
      above += left;
      continue;
    }
    // A carrier takes the rung itself, so only a part of what it gives up above comes to others.
    const double yield =
        std::max(gain_of_carrier(rung, carrier_), 0.0) /
        std::max(carrier_.to_kbps() * kShardCarriedShare * tuning::kBookable * ladder_[rung].booking, 1.0);
    const double carried = std::min(-left, above * yield);
    if (carried > 0) above -= carried / yield;
    borrowed += -left - carried;
  }
  return borrowed <= credit_;
}

}  // namespace mixcast
