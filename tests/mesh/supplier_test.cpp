#include <gtest/gtest.h>

#include "lab/stand_in_crypto.h"
#include "protocol/mesh/supply/exchange.h"
#include "protocol/mesh/supply/origin_policy.h"
#include "protocol/mesh/supply/viewer_policy.h"
#include "tests/mesh/stranger.h"

namespace mixcast {
namespace {

constexpr Instant kNow{1h};

// An origin whose uplink could carry about 43 lanes, and that gives five places in each.
class OriginSupplier : public testing::Test {
 protected:
  OriginSupplier() {
    store_.hear_pace(Rate::kbps(2500), 33ms);
    supplier_.set_feed(0, {.age = 0ms});
    tick(ControlLoad::kCalm);
  }

  void tick(Rate control) { supplier_.tick(now_, Rate::kbps(20'000), control); }
  void call_with(const wire::StandingOrder& order) {
    const Neighbor& caller = meet_stranger(now_, neighbors_);
    neighbors_.note_status_heard(now_, caller, {}, {});
    std::ignore = supplier_.handle_orders(now_, caller, {order});
  }

  Instant now_ = kNow;
  Neighborhood neighbors_{lab::stand_in_crypto(), {.max_links = 64}, INT_MAX, {}};
  Store store_;
  OriginPolicy policy_{neighbors_};
  const Credits credits_{64};
  Supplier supplier_{neighbors_, store_, credits_, policy_};
};

TEST_F(OriginSupplier, ABurstOfControlTrafficEvictsNoRoot) {
  const int room = supplier_.auction(0).free_places();
  for (int i = 0; i < room; ++i) call_with({.lane = 0, .bid = 100});
  tick(Rate::kbps(10'000));
  EXPECT_EQ(supplier_.auction(0).places().back().standing, wire::Standing::kCrowded);
  EXPECT_EQ(supplier_.receivers(0), room);
}

TEST_F(OriginSupplier, KeepsNoRoomForUrgentOrders) {
  const int room = supplier_.auction(0).free_places();
  for (int i = 0; i <= room; ++i) call_with({.lane = 0, .bid = 100, .urgent = true});
  EXPECT_EQ(supplier_.booked(), room);
}

TEST_F(OriginSupplier, HeadroomTakesPlacesOneByOneAndNotARootFromEveryLane) {
  const auto places_with = [&](std::uint8_t steps) {
    int places = 0;
    for (int lane = 0; lane < wire::kLanes; ++lane)
      places += policy_.rooms(now_, lane, {.lanes = 22.3, .headroom = {steps}}).normal.places;
    return places;
  };
  EXPECT_EQ(places_with(0), 18);
  EXPECT_EQ(places_with(5), 16);
  EXPECT_EQ(places_with(15), 13);
}

TEST_F(OriginSupplier, OrdersThatNameADistantEndDoNotOverbookTheUplink) {
  for (int i = 0; i < 60; ++i, now_ += 10ms) call_with({.lane = 0, .bid = 1, .until = 1'000'000});
  EXPECT_LE(supplier_.booked(), supplier_.lanes() + 1);
}

TEST_F(OriginSupplier, RootsOnTheirWayOutLeaveAFifthOfTheUplinkFree) {
  for (int i = 0; i < 60; ++i, now_ += 10ms) call_with({.lane = 0, .bid = 1, .until = 1'000'000});
  EXPECT_LE(supplier_.booked(), supplier_.lanes() * 0.8 + 1);
}

// The last tag is the supplier's own. One viewer in 65,536 shares it.
TEST_F(OriginSupplier, OffersALaneToAHostWithItsOwnTagButNotToOneUpstream) {
  const Neighbor& other = meet_stranger(now_, neighbors_);
  const std::uint16_t tag = path_tag(other.peer);
  const auto offered = [&](const wire::Path& path) {
    supplier_.set_feed(0, {.age = 0ms, .path = path});
    wire::Status status;
    supplier_.describe(now_, other, status);
    return status.offer.lanes[0].age.has_value();
  };

  EXPECT_TRUE(offered({tag}));
  EXPECT_FALSE(offered({tag, 1}));
}

TEST(OriginPolicy, ARootsQueueDoesNotCountAsDistance) {
  const Neighborhood neighbors{lab::stand_in_crypto(), {.max_links = 8}, INT_MAX, {}};
  const OriginPolicy policy{neighbors};
  Neighbor root{.path = {kNow, 40ms, 0ms}};
  const auto handicap_at = [&](Duration round_trip) {
    const wire::Stamp stamp = wire::stamp_of(kNow);
    std::ignore = root.path.note_datagram(kNow + round_trip, round_trip / 1ms, stamp);
    root.path.note_echo(kNow + round_trip, {stamp, stamp});
    return policy.handicap(root, {.ceiling = wire::kHighestBid}, 0, {}).relay;
  };
  const int idle = handicap_at(40ms);
  EXPECT_EQ(handicap_at(300ms), idle);
}

TEST(Supplier, OffersItsLastSeatOnlyToACaptiveViewer) {
  const auto room_for = [](bool captive) {
    Neighborhood neighbors{lab::stand_in_crypto(), {.max_links = 8}, 1, {}};
    Store store;
    ViewerPolicy policy{false};
    const Credits credits{8};
    Supplier supplier{neighbors, store, credits, policy};
    store.hear_pace(Rate::kbps(2500), 33ms);
    supplier.tick(kNow, Rate::kbps(5000), ControlLoad::kCalm);
    wire::Status status;
    supplier.describe(kNow, Neighbor{.offer = {.captive = captive}}, status);
    return status.offer.room;
  };
  EXPECT_EQ(room_for(false), 0);
  EXPECT_GT(room_for(true), 0);
}

// After an origin's restart, viewers on slow lines evicted their receivers for the statuses that it caused.
TEST(Supplier, ABurstOfControlTrafficCrowdsPlacesButTakesNoneAway) {
  const auto offer_beside = [](Rate control, Duration lasting = 0s) {
    Neighborhood neighbors{lab::stand_in_crypto(), {.max_links = 8}, kViewerSeats, {}};
    Store store;
    ViewerPolicy policy{false};
    const Credits credits{8};
    Supplier supplier{neighbors, store, credits, policy};
    store.hear_pace(Rate::kbps(500), 33ms);
    for (Instant now = kNow - lasting; now <= kNow; now += tuning::kTick)
      supplier.tick(now, Rate::kbps(700), control);
    wire::Status status;
    supplier.describe(kNow, Neighbor{}, status);
    return status.offer;
  };
  const wire::Offer calm = offer_beside(ControlLoad::kCalm);
  const wire::Offer busy = offer_beside(Rate::kbps(350));

  EXPECT_LT(busy.room, calm.room);
  EXPECT_EQ(busy.urgent_room, calm.urgent_room);
  EXPECT_LT(offer_beside(Rate::kbps(350), 20s).urgent_room, calm.urgent_room);
}

}  // namespace
}  // namespace mixcast
