#include <gtest/gtest.h>

#include "protocol/mesh/supply/origin_policy.h"
#include "protocol/mesh/supply/supplier.h"
#include "tests/mesh/stranger.h"

namespace mixcast {
namespace {

constexpr Instant kNow{1h};
constexpr wire::Bid kPhone = leaf_bid(0);

// An origin with one place in each lane.
class Places : public testing::Test {
 protected:
  Places() {
    store_.hear_pace(Rate::kbps(2500), 33ms);
    for (wire::Lane lane = 0; lane < wire::kLanes; ++lane) supplier_.set_feed(lane, {.age = 0ms});
    tick();
  }

  void tick() { supplier_.tick(kNow, uplink_, ControlLoad::kCalm); }
  void widen_to_two_places() { uplink_ = Rate::kbps(7200); }
  const Neighbor& meet(const wire::Offer& offer, const Credit& credit = {}) {
    const Neighbor& caller = meet_stranger(kNow, neighbors_);
    neighbors_.note_status_heard(kNow, caller, {}, offer);
    credits_[caller] = credit;
    tick();
    return caller;
  }
  wire::Offer offer_to(const Neighbor& caller) {
    wire::Status status;
    supplier_.describe(kNow, caller, status);
    return status.offer;
  }
  // Returns the lanes that the caller then holds.
  wire::LaneSet order(const Neighbor& caller, wire::LaneSet lanes, wire::Bid bid) {
    wire::Orders orders;
    for (wire::Lane lane = 0; lane < wire::kLanes; ++lane) {
      if (wire::contains(lanes, lane)) orders.push_back({.lane = lane, .bid = bid, .urgent = true});
    }
    std::ignore = supplier_.handle_orders(kNow, caller, orders);
    for (const Neighbor* each : neighbors_.all()) {
      wire::Status status;
      supplier_.describe(kNow, *each, status);
      neighbors_.note_status_sent(kNow, *each, status);
    }
    return caller.served_lanes;
  }

 private:
  Rate uplink_ = Rate::kbps(3700);
  Neighborhood neighbors_{lab::stand_in_crypto(), {.max_links = 8}, INT_MAX, {}};
  Store store_;
  OriginPolicy policy_{neighbors_};
  Credits credits_{8};
  Supplier supplier_{neighbors_, store_, credits_, policy_};
};

TEST_F(Places, AViewerThatWatchesKeepsItsPlacesAgainstNewcomersWhoGiveNoMore) {
  ASSERT_EQ(order(meet({.plays = true}), kAllLanes, kPhone), kAllLanes);

  EXPECT_EQ(order(meet({}), kAllLanes, kPhone), 0);
  EXPECT_EQ(order(meet({.captive = true}), kAllLanes, kPhone), 0);
  EXPECT_EQ(order(meet({}), kAllLanes, leaf_bid(1)), kAllLanes);
}

TEST_F(Places, TwoPartsOfAStreamEndUpWithOneViewer) {
  const Neighbor& lesser = meet({});
  const Neighbor& greater = meet({});
  ASSERT_EQ(order(lesser, 0b000011, kPhone), 0b000011);
  ASSERT_EQ(order(greater, 0b111100, kPhone), 0b111100);

  EXPECT_EQ(order(lesser, kAllLanes, kPhone), 0b000011);
  EXPECT_EQ(order(greater, kAllLanes, kPhone), kAllLanes);
}

TEST_F(Places, CaptivesNeverTakeTheLastRootThatCanPassALaneOn) {
  widen_to_two_places();
  ASSERT_EQ(order(meet({.plays = true, .urgent_room = 1}), 1, kPhone), 1);
  ASSERT_EQ(order(meet({.plays = true, .urgent_room = 1}), 1, kPhone), 1);

  EXPECT_EQ(order(meet({.captive = true}), 1, kPhone), 1);
  EXPECT_EQ(order(meet({.captive = true}), 1, kPhone), 0);
}

TEST_F(Places, ARootThatHasFailedItsTrialYieldsToARelayButNotToAPhone) {
  ASSERT_EQ(order(meet({.plays = true}, {.ceiling = tuning::kPlayingBid}), 1, wire::kHighestBid), 1);

  EXPECT_EQ(order(meet({.captive = true}), 1, kPhone), 0);
  EXPECT_EQ(order(meet({}), 1, tuning::kRelayBid), 1);
}

TEST_F(Places, AGiverWhoseTrialHasRunOutIsOfferedThePlacesOfAViewerThatGivesNothing) {
  ASSERT_EQ(order(meet({.plays = true}), kAllLanes, tuning::kPlayingBid - 1), kAllLanes);
  const Neighbor& giver = meet({}, {.given = 0, .ceiling = tuning::kPlayingBid});

  EXPECT_TRUE(offer_to(giver).lanes[0].affordable(wire::kHighestBid));
  EXPECT_EQ(order(giver, kAllLanes, wire::kHighestBid), kAllLanes);
}

TEST_F(Places, TheWeakestRelayDisplacesTheStrongestLeaf) {
  ASSERT_EQ(order(meet({.captive = true, .plays = true}), 1, tuning::kRelayBid - 1), 1);

  EXPECT_EQ(order(meet({}), 1, tuning::kRelayBid), 1);
}

}  // namespace
}  // namespace mixcast
