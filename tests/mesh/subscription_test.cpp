#include "protocol/mesh/demand/subscription.h"

#include <gtest/gtest.h>

#include "lab/stand_in_crypto.h"

namespace mixcast {
namespace {

// A root that is vouched for keeps its place at the origin. Three liars once kept a whole lane that way.
class Vouching : public testing::Test {
 protected:
  Vouching() {
    lane_.place(now_, supplier_, {}, 100ms, neighbors_);
    grant_from(7);
  }

  void grant_from(std::uint16_t root) {
    lane_.handle_grant(now_, supplier_, {0, 1, wire::Standing::kGranted, {root, 99}}, neighbors_);
  }

  void receive(Duration span, wire::Holdup holdup) {
    for (const Instant end = now_ + span; now_ < end; now_ += 33ms) {
      const wire::SegmentHeader header{.id = ++newest_, .size = 9000};
      HeldSegment segment{channel_, header, now_ - 100ms};
      const Bytes row(channel_.stored_shape(header).row_bytes(), 1);
      segment.add({.header = header, .lane = 0, .holdup = holdup, .row = row}, supplier_.peer);
      lane_.note_packet(now_, supplier_.id, segment);
    }
  }

  const Channel channel_{lab::stand_in_crypto()};
  Neighborhood neighbors_{channel_.crypto, {.max_links = 8}, kViewerSeats, {}};
  Neighbor supplier_;
  Subscription lane_;
  Instant now_{1h};
  SegmentId newest_ = 0;
};

TEST_F(Vouching, TakesPacketsThatCameStraightFromTheRoot) {
  for (const auto holdup : {wire::Holdup::kRank, wire::Holdup::kLoss, wire::Holdup::kBacklog}) {
    receive(1s, holdup);
    EXPECT_EQ(lane_.root(now_), 0);
  }
  receive(1s, wire::Holdup::kNone);
  EXPECT_EQ(lane_.root(now_), 7);
}

TEST_F(Vouching, GivesANewRootNoCreditForTheOldOnesPackets) {
  receive(2s, wire::Holdup::kNone);
  grant_from(8);
  receive(300ms, wire::Holdup::kNone);
  EXPECT_EQ(lane_.root(now_), 0);
  receive(1s, wire::Holdup::kNone);
  EXPECT_EQ(lane_.root(now_), 8);
}

TEST_F(Vouching, ASupplierWithOurOwnTagIsNoLoop) {
  const std::uint16_t ours = path_tag(neighbors_.self());
  lane_.handle_grant(now_, supplier_, {0, 1, wire::Standing::kGranted, {ours}}, neighbors_);
  EXPECT_TRUE(lane_.current());
  lane_.handle_grant(now_, supplier_, {0, 1, wire::Standing::kGranted, {ours, 99}}, neighbors_);
  EXPECT_FALSE(lane_.current());
}

TEST_F(Vouching, OnlyTheOriginIsBelievedToBeTheOrigin) {
  const wire::Grant claim{0, 1, wire::Standing::kGranted, {}};
  lane_.handle_grant(now_, supplier_, believed_grant(claim, supplier_.peer, PeerId{5}), neighbors_);
  EXPECT_FALSE(lane_.from_origin());
  lane_.handle_grant(now_, supplier_, believed_grant(claim, supplier_.peer, supplier_.peer), neighbors_);
  EXPECT_TRUE(lane_.from_origin());
}

}  // namespace
}  // namespace mixcast
