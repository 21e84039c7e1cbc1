#include "protocol/mesh/supply/viewer_policy.h"

namespace mixcast {
namespace {

constexpr int kOffLaneHandicap = 12;
// Time for a standby to notice by itself that its root has failed.
constexpr Duration kCall = 300ms;

}  // namespace

Rooms ViewerPolicy::rooms(Instant now, int /*auction*/, const Capacity& capacity) const {
  if (retired_ || (standing_by_ && now - called_ > kCall)) return {};
  const double normal = capacity.lanes * terms.bookable / capacity.headroom.factor();
  // A burst of control traffic only crowds receivers. Evicting them would make more of it.
  const double urgent = capacity.lanes_when_calm * tuning::kUrgentBookable / capacity.headroom.factor();
  return {{static_cast<int>(normal), relay_ ? INT_MAX : receivers_},
          {static_cast<int>(urgent), relay_ ? INT_MAX : urgent_receivers_}};
}

Handicap ViewerPolicy::handicap(const Neighbor& bidder, const Credit& /*credit*/, wire::Lane lane,
                                const Feed& feed) const {
  const int any = bidder.offer.captive ? -kCaptiveBonus : at_home_in(lane) ? 0 : kOffLaneHandicap;
  return {.leaf = any, .relay = feed.path.size() > 1 ? any : std::max(any, 0) - kRelayPrecedence};
}

Policy::Ruling ViewerPolicy::rule_on(Instant now, const Neighbor& /*bidder*/,
                                     const wire::StandingOrder& order, const Auction& /*auction*/) {
  if (standing_by_ && order.urgent && order.lane == home_) called_ = now;
  return {.refused = retired_};
}

}  // namespace mixcast
