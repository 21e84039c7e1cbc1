#include "mesh/supply/viewer_policy.h"

namespace mixcast {
namespace {

// Time for a standby to notice by itself that its root has failed.
constexpr Duration kCall = 300ms;
constexpr int kCaptiveBonus = wire::kHighestBid / 2;

}  // namespace

Rooms ViewerPolicy::rooms(Instant now, int /*auction*/, double lanes) const {
  if (retired_ || (standing_by_ && now - called_ > kCall)) return {};
  return {{static_cast<int>(lanes * terms.bookable), relay_ ? INT_MAX : tuning::kReceivers},
          {static_cast<int>(lanes * tuning::kUrgentBookable), relay_ ? INT_MAX : tuning::kUrgentReceivers}};
}

int ViewerPolicy::handicap(const Neighbor& bidder, wire::Lane lane, const Feed& feed) const {
  // Whoever else is outbid here has the whole audience to turn to. A root's places are still for relays.
  if (bidder.offer.captive && feed.path.size() > 1) return -kCaptiveBonus;
  return at_home_in(lane) ? 0 : tuning::kOffLaneHandicap;
}

Policy::Ruling ViewerPolicy::rule_on(Instant now, const Neighbor& /*bidder*/, const wire::StandingOrder& order,
                                     const Auction& /*auction*/) {
  if (standing_by_ && order.urgent && order.lane == home_) called_ = now;
  return {.refused = retired_};
}

}  // namespace mixcast
