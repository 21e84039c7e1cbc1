#include <gtest/gtest.h>

#include "protocol/mesh/supply/auction.h"
#include "tests/mesh/stranger.h"

namespace mixcast {
namespace {

constexpr Instant kNow{1h};

// It has upload for many lanes, and seats for two hosts.
class SeatPrice : public testing::Test {
 protected:
  SeatPrice() { auction_.set_room({.normal = {30, 2}, .urgent = {36, 2}}); }

  const Neighbor& meet() {
    const Neighbor& caller = meet_stranger(kNow, neighbors_);
    neighbors_.note_status_heard(kNow, caller, {}, {.plays = true});
    credits_[caller] = {};
    return caller;
  }
  bool order(const Neighbor& caller, const wire::StandingOrder& order) {
    if (!auction_.admits(caller, order, {})) return false;
    auction_.add(kNow, caller, order, {});
    return true;
  }
  [[nodiscard]] bool stays(const Neighbor& holder, wire::Lane lane) const {
    return auction_.find(holder, lane)->stays_in(lane);
  }

 private:
  Neighborhood neighbors_{
      std::make_shared<LinkTable>(lab::stand_in_crypto(), LinkConfig{.max_links = 8}, INT_MAX, Seed{}),
      kTopRung};
  Credits credits_{8};
  Auction auction_{neighbors_, credits_, Cadence::kStatus, 0};
};

TEST_F(SeatPrice, ANewcomerMustBeatTheBestPlaceOfAHost) {
  for (const Neighbor* relay : {&meet(), &meet()}) {
    ASSERT_TRUE(order(*relay, {.lane = 0, .bid = 100}));
    ASSERT_TRUE(order(*relay, {.lane = 1, .bid = 20}));
  }
  EXPECT_FALSE(order(meet(), {.lane = 1, .bid = 60}));
  const Neighbor& hub = meet();
  ASSERT_TRUE(order(hub, {.lane = 1, .bid = 160}));
  EXPECT_TRUE(stays(hub, 1));
}

TEST_F(SeatPrice, OneThatHasLostItsSeatGetsNoOtherLaneOnlyToLoseThatToo) {
  const Neighbor& leaf = meet();
  ASSERT_TRUE(order(leaf, {.lane = 0, .bid = 20}));
  ASSERT_TRUE(order(meet(), {.lane = 0, .bid = 100}));
  ASSERT_TRUE(order(meet(), {.lane = 0, .bid = 100}));
  ASSERT_FALSE(stays(leaf, 0));
  EXPECT_FALSE(order(leaf, {.lane = 1, .bid = 20, .urgent = true}));
}

}  // namespace
}  // namespace mixcast
