#include "protocol/mesh/demand/bidder.h"

#include <gtest/gtest.h>

#include "tests/mesh/stranger.h"

namespace mixcast {
namespace {

TEST(Bidder, AJoinerThatWasShedKeepsItsBidUntilItHasPlayed) {
  const Crypto& crypto = lab::stand_in_crypto();
  Random random{1};
  Neighborhood neighbors{crypto, {.max_links = 8}, kViewerSeats, {}};
  Store store;
  ViewerPolicy policy{false};
  Exchange exchange{crypto, neighbors, store, policy, {}, {}};
  Bidder bidder{exchange, policy, random};
  const auto bid_when = [&](Admission::State state, bool playing = false) {
    bidder.tick({.playing = playing, .waited = 2 * tuning::kLongWait, .admission = state});
    return bidder.bid((bidder.home() + 1) % wire::kLanes);
  };

  const wire::Bid overdue = bid_when(Admission::State::kWatching);
  EXPECT_GT(overdue, tuning::kPlayingBid);
  EXPECT_LT(bid_when(Admission::State::kWaiting), tuning::kPlayingBid);
  EXPECT_EQ(bid_when(Admission::State::kTrying), overdue);
  bid_when(Admission::State::kWatching, true);
  EXPECT_EQ(bid_when(Admission::State::kTrying),
            tuning::kPlayingBid);  // It displaces only those who give nothing.
  exchange.limit_upload(Rate{});
  EXPECT_LT(bid_when(Admission::State::kTrying), tuning::kPlayingBid - 1);
}

}  // namespace
}  // namespace mixcast
