#include "mesh/supply/audit.h"

#include <gmock/gmock.h>

namespace mixcast {
namespace {

using testing::ElementsAre;

constexpr Instant kNow{1h};

// Of a host that makes the highest bid in every lane: the lanes where it could outbid one that only watches.
std::vector<wire::Lane> strong_lanes(const Neighbor& bidder) {
  wire::Status status;
  for (wire::Lane lane = 0; lane < wire::kLanes; ++lane)
    status.orders.push_back({.lane = lane, .bid = wire::kHighestBid});
  std::vector<wire::Lane> lanes;
  for (const wire::StandingOrder& order : believed_orders(kNow, bidder, status)) {
    if (order.bid > tuning::kPlayingBid) lanes.push_back(order.lane);
  }
  std::ranges::sort(lanes);
  return lanes;
}

TEST(Bids, CountInTwoLanesMoreThanAreVouchedFor) {
  Neighbor bidder{.credit = 130};
  EXPECT_THAT(strong_lanes(bidder), ElementsAre(4, 5));
  bidder.vouched_until[4] = bidder.vouched_until[5] = kNow + 1s;
  EXPECT_THAT(strong_lanes(bidder), ElementsAre(2, 3, 4, 5));
}

TEST(Bids, CountFirstInTheLanesThatAreOnTrial) {
  EXPECT_THAT(strong_lanes({.served_lanes = 0b11, .credit = 130}), ElementsAre(0, 1));
}

}  // namespace
}  // namespace mixcast
