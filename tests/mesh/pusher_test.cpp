#include "protocol/mesh/supply/pusher.h"

#include <gmock/gmock.h>

#include "protocol/mesh/supply/origin_policy.h"
#include "protocol/mesh/supply/viewer_policy.h"
#include "tests/mesh/stranger.h"

namespace mixcast {
namespace {

using testing::ElementsAre;

constexpr Instant kNow{1h};
constexpr SegmentId kOld = 10;
constexpr SegmentId kLive = 11;

// A host with 10 Mbit/s that serves lane 0 to one neighbor, and may be asked for repairs by another.
struct Sender {
  explicit Sender(bool is_origin = false) : policy(is_origin ? static_cast<Policy&>(as_origin) : as_viewer) {
    store.hear_pace(Rate::kbps(2500), 33ms);
    supplier.set_feed(0, {.age = 0ms});
    supplier.tick(kNow, Rate::kbps(10'000), {});
    const Neighbor& receiver = meet_stranger(kNow, neighbors);
    neighbors.note_status_heard(kNow, receiver, {}, {});
    std::ignore = supplier.handle_orders(kNow, receiver, {{.lane = 0, .bid = 100, .from = kLive}});
    neighbors.note_status_heard(kNow, asker, {}, {.plays = true});
    verify(kOld, 60'000);
  }

  HeldSegment& verify(SegmentId id, std::uint16_t size) {
    const wire::SegmentHeader header{.id = id, .size = size};
    HeldSegment& segment = *store.add(kNow, channel, header, kNow);
    segment.set_body(Body::sign(channel, key, header, {}, {}));
    return segment;
  }
  // The lane's receiver reports all of it missing.
  void lose_a_segment() {
    const Neighbor& receiver = *neighbors.find(supplier.auction(0).places()[0].neighbor);
    pusher.release(kNow, verify(kLive, 60'000));
    std::uint8_t sent = 0;
    while (const auto push = pusher.take(kNow)) pusher.note_sent(receiver, *push, sent++);
    pusher.handle_missing(kNow, receiver, {0, sent});
  }
  // The segments of all that leaves, in order.
  std::vector<SegmentId> drain(Instant now) {
    std::vector<SegmentId> segments;
    while (const auto push = pusher.take(now)) segments.push_back(push->segment);
    return segments;
  }

  const EventKey key = lab::stand_in_crypto().event_key({});
  const Channel channel{lab::stand_in_crypto(), key.channel, true};
  Neighborhood neighbors{channel.crypto, {.max_links = 8}, kViewerSeats, {}};
  const Neighbor& asker = meet_stranger(kNow, neighbors);
  Store store;
  OriginPolicy as_origin{neighbors};
  ViewerPolicy as_viewer{false};
  Policy& policy;
  const Credits credits{8};
  Supplier supplier{neighbors, store, credits, policy};
  Pusher pusher{neighbors, store, supplier, policy};
};

// The packets of repair that a host offers, and that it takes on, when a live packet has been waiting so
// long.
std::pair<int, int> repairs_at(bool is_origin, Duration waiting) {
  Sender host{is_origin};
  host.pusher.release(kNow, host.verify(kLive, 9000));
  const Instant now = kNow + waiting;
  wire::Offer offer;
  host.pusher.describe(now, host.asker, offer);
  host.pusher.handle_repair(now, host.asker, {.segment = kOld, .count = 3, .slack = 1s});
  return {offer.repair_room, std::ranges::count(host.drain(now), kOld)};
}

// Its roots have failed, and it is behind. A second asker is left to get the segment from the first.
TEST(Pusher, AnOriginSendsWhatNobodyHoldsAtOnceButOnlyOnce) {
  const auto served = [](bool held_by_a_neighbor) {
    Sender host{true};
    const Neighbor& second = meet_stranger(kNow, host.neighbors);
    if (held_by_a_neighbor) host.neighbors.note_status_heard(kNow, second, {.holdings = {kOld, 1}}, {});
    const Instant now = kNow + 700ms;
    for (const Neighbor* each : host.neighbors.all())
      std::ignore = host.neighbors.take_seat(now, *each, SeatUse::kLane);
    host.pusher.release(now - 60ms, host.verify(kLive, 9000));
    host.pusher.tick(now);
    for (const Neighbor* asker : {&host.asker, &second})
      host.pusher.handle_repair(now, *asker, {.segment = kOld, .count = 3, .slack = 1s});
    return host.drain(now);
  };
  EXPECT_THAT(served(false), ElementsAre(kOld, kOld, kOld, kLive, kLive));
  EXPECT_THAT(served(true), ElementsAre(kLive, kLive));
}

// Or a stranger could spend all that there is for seeds on one segment, while all others are refused.
TEST(Pusher, AnOriginSeedsNoMoreThanTwoCopiesInATurn) {
  Sender host{true};
  const Instant now = kNow + 700ms;
  const int blocks = host.verify(kLive, 9000).blocks();
  host.pusher.tick(now);
  for (int i = 0; i < 20; ++i)
    host.pusher.handle_repair(now, host.asker, {.segment = kLive, .count = 4, .slack = 1s});
  EXPECT_THAT(host.drain(now).size(), testing::AllOf(testing::Ge(blocks), testing::Le(2 * blocks)));
}

TEST(Pusher, AStrangerThatAlwaysAsksFirstDoesNotGetEveryTurnAtASeed) {
  Sender host{true};
  const Neighbor& second = meet_stranger(kNow, host.neighbors);
  int served = 0;
  for (Instant now = kNow + 700ms; now < kNow + 3s; now += 100ms) {
    host.pusher.tick(now);
    host.pusher.handle_repair(now, host.asker, {.segment = kOld, .count = 1, .slack = 1s});
    std::ignore = host.drain(now);
    host.pusher.release(now - 60ms, host.verify(kLive + (now - kNow) / 100ms, 9000));
    host.pusher.handle_repair(now, second, {.segment = kOld, .count = 1, .slack = 1s});
    served += static_cast<int>(std::ranges::count(host.drain(now), kOld));
  }
  EXPECT_GT(served, 0);
}

TEST(Pusher, OrdersForSegmentsThatDoNotExistLeaveAFastServerRoomForOthers) {
  Sender host;
  host.supplier.tick(kNow, Rate::kbps(1'000'000), {});
  const Neighbor& stranger = meet_stranger(kNow, host.neighbors);
  for (SegmentId id = 100; id < 400; ++id)
    host.pusher.handle_repair(kNow, stranger, {.segment = id, .count = 1, .slack = 1s});

  host.pusher.handle_repair(kNow, host.asker, {.segment = kOld, .count = 3, .slack = 1s});

  EXPECT_THAT(host.drain(kNow + 20ms), ElementsAre(kOld, kOld, kOld));
}

TEST(Pusher, APacedReceiverKeepsNobodyElseFromRepairs) {
  Sender host;
  host.lose_a_segment();
  for (const SegmentId id : {12, 13}) host.pusher.release(kNow, host.verify(id, 60'000));
  std::ignore = host.drain(kNow);
  host.pusher.tick(kNow + 200ms);
  wire::Offer offer;
  host.pusher.describe(kNow + 200ms, host.asker, offer);
  EXPECT_GT(offer.repair_room, 0);
  EXPECT_THAT(host.drain(kNow + 200ms), testing::Not(testing::IsEmpty()));
}

TEST(Pusher, PacesAReceiverThatLosesMoreThanCanBeReplaced) {
  Sender host;
  host.lose_a_segment();
  for (const SegmentId id : {12, 13}) host.pusher.release(kNow, host.verify(id, 60'000));

  const std::size_t at_once = host.drain(kNow).size();
  EXPECT_LE(at_once, 12);
  host.pusher.tick(kNow + tuning::kTick);
  EXPECT_THAT(host.drain(kNow + tuning::kTick).size(), testing::AllOf(testing::Gt(0), testing::Le(8)));
}

// An origin that served them kept its lanes late, and so kept everyone asking for more.
TEST(Pusher, AHostThatIsBehindTakesNoRepairs) {
  EXPECT_EQ(repairs_at(true, 10ms).second, 3);
  EXPECT_EQ(repairs_at(true, 100ms), std::pair(0, 0));
  // One keyframe puts a home's uplink that far behind.
  EXPECT_EQ(repairs_at(false, 100ms).second, 3);
  EXPECT_EQ(repairs_at(false, 250ms), std::pair(0, 0));
}

TEST(Pusher, AHostThatIsBehindStillRescuesAFewPacketsOfAStalledPicture) {
  const auto taken = [](Duration age, Duration slack, std::uint8_t count) {
    Sender host;
    host.pusher.release(kNow + age - 250ms, host.verify(kLive, 9000));
    host.pusher.handle_repair(kNow + age, host.asker, {.segment = kOld, .count = count, .slack = slack});
    return std::ranges::count(host.drain(kNow + age), kOld);
  };
  EXPECT_EQ(taken(1s, 0ms, 3), 3);
  EXPECT_EQ(taken(1s, 0ms, 20), 0);
  EXPECT_EQ(taken(1s, 100ms, 3), 0);
  EXPECT_EQ(taken(500ms, 0ms, 3), 0);
}

TEST(Pusher, ARepairPassesLivePacketsOnlyOnceItIsNearlyDue) {
  const auto order_with = [](std::optional<Duration> slack) {
    Sender host;
    host.pusher.release(kNow, host.verify(kLive, 3000));
    host.pusher.handle_repair(kNow, host.asker, {.segment = kOld, .count = 1, .slack = slack});
    return host.drain(kNow + 20ms);
  };
  EXPECT_THAT(order_with(100ms), ElementsAre(kOld, kLive));
  EXPECT_THAT(order_with(200ms), ElementsAre(kLive, kOld));
  EXPECT_THAT(order_with(600ms), ElementsAre(kLive, kOld));
  EXPECT_THAT(order_with(std::nullopt), ElementsAre(kLive, kOld));
}

TEST(Pusher, TheOriginGivesEveryRootAPacketOfAKeyframeBeforeAnyGetsASecond) {
  Sender host{true};
  for (const wire::Bid bid : {90, 80}) {
    const Neighbor& root = meet_stranger(kNow, host.neighbors);
    host.neighbors.note_status_heard(kNow, root, {}, {});
    std::ignore = host.supplier.handle_orders(kNow, root, {{.lane = 0, .bid = bid, .from = kLive}});
  }
  ASSERT_GT(host.supplier.receivers(0), 1);
  host.pusher.release(kNow, host.verify(kLive, 45'000));
  std::vector<int> rounds;
  while (const auto push = host.pusher.take(kNow)) rounds.push_back(push->index);
  EXPECT_TRUE(std::ranges::is_sorted(rounds));
}

TEST(Pusher, RepairsThatAreDueHoldLivePacketsUpOnlyBriefly) {
  Sender host;
  host.pusher.release(kNow, host.verify(kLive, 3000));
  for (int i = 0; i < 4; ++i)
    host.pusher.handle_repair(kNow, host.asker, {.segment = kOld, .count = 40, .slack = 0ms});
  const std::vector<SegmentId> sent = host.drain(kNow + 200ms);
  const auto ahead = std::ranges::find(sent, kLive) - sent.begin();
  EXPECT_GT(std::ssize(sent), ahead + 1);
  EXPECT_LE(Rate::kbps(10'000).time_for(ahead * kPacketBytes), 120ms);
}

TEST(Pusher, RepairsFromUndecodedRowsOnlyWhatIsSureToBeNew) {
  Sender host;
  const wire::SegmentHeader header{.id = kOld, .size = 40'000};
  HeldSegment& segment = *host.store.add(kNow, host.channel, header, kNow);
  const Bytes row(host.channel.stored_shape(header).row_bytes(), 1);
  const auto pushes_after = [&](wire::Lane lane) {
    segment.add({.header = header, .lane = lane, .row = row}, {});
    host.pusher.release(kNow, segment);
    return host.drain(kNow).size();
  };

  host.pusher.handle_repair(kNow, host.asker,
                            {.segment = kOld, .count = 2, .slack = 1s, .lanes = 1 << 3, .held = 1});
  EXPECT_EQ(pushes_after(0), 0);
  EXPECT_EQ(pushes_after(3), 0);
  EXPECT_EQ(pushes_after(3), 1);
  EXPECT_EQ(pushes_after(3), 1);
  EXPECT_EQ(pushes_after(3), 0);
}

}  // namespace
}  // namespace mixcast
