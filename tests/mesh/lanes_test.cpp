#include "protocol/mesh/demand/lanes.h"

#include <gtest/gtest.h>

#include <deque>
#include <ranges>

#include "tests/mesh/stranger.h"

namespace mixcast {
namespace {

// A viewer in a shard, which plays 2.5 s behind.
class DeepLanes : public testing::Test {
 protected:
  DeepLanes() {
    table_->slack = 1600ms;
    table_->edges.set_own(edge_.neighbor().peer);
    store_.hear_pace(Rate::kbps(2500), 33ms);
    note_segment();
  }

  void note_segment() {
    ASSERT_NE(store_.add(now_, channel_, {.id = ++newest_, .size = 1000}, now_), nullptr);
  }
  void hear(Stranger& from, Duration age, int room, const wire::Status& status = {}) {
    wire::Offer offer{
        .room = static_cast<std::uint8_t>(room), .urgent_room = wire::kLanes, .packet_time = 1ms};
    offer.lanes.fill({age, room > 0 ? wire::Bid{0} : wire::Bid{UINT8_MAX}});
    from.send_keepalive(now_);
    neighbors_.note_status_heard(now_, from.neighbor(), status, offer);
    lanes_.handle_status(now_, from.neighbor(), status, {});
  }
  void plan() {
    lanes_.tick(now_, situation_);
    lanes_.plan(now_, situation_);
  }
  // Grants all that has been ordered from it.
  void grant(Stranger& from, Duration age, wire::Standing standing) {
    wire::Status orders;
    lanes_.add_orders(from.neighbor().id, orders);
    wire::Status answer;
    for (const wire::StandingOrder& order : orders.orders)
      answer.grants.push_back({order.lane, order.serial, standing, {path_tag(from.neighbor().peer)}});
    hear(from, age, 0, answer);
  }
  [[nodiscard]] int lanes_at(const Stranger& supplier) const {
    int count = 0;
    for (wire::Lane lane = 0; lane < wire::kLanes; ++lane) count += lanes_[lane].uses(supplier.neighbor().id);
    return count;
  }

  Instant now_{1h};
  const Channel channel_{lab::stand_in_crypto(), {}, true};
  Random random_{1};
  std::shared_ptr<LinkTable> table_ =
      std::make_shared<LinkTable>(channel_.crypto, LinkConfig{.max_links = 16}, kViewerSeats, Seed{});
  Neighborhood neighbors_{table_, kTopRung};
  Stranger edge_{now_, neighbors_};
  Stranger viewer_{now_, neighbors_};
  Store store_;
  SegmentId newest_ = 0;
  ViewerPolicy policy_{false};
  Exchange exchange_{channel_.crypto, neighbors_, store_, policy_, {.max_upload = Rate{}}, {}};
  Lanes lanes_{neighbors_, store_, exchange_, policy_, random_};
  Situation situation_{.deadline = 4800ms, .playout = 2500ms, .playing = true};
};

TEST_F(DeepLanes, AViewerThatIsFarDownItsTreeStillGoesBeforeTheEdge) {
  hear(edge_, 20ms, 0);
  hear(viewer_, 400ms, wire::kLanes);
  plan();
  EXPECT_EQ(lanes_at(viewer_), wire::kLanes);
}

TEST_F(DeepLanes, ALoanIsGivenBackAsSoonAsAViewerHasRoom) {
  hear(edge_, 20ms, 0);
  plan();
  grant(edge_, 20ms, wire::Standing::kCrowded);
  ASSERT_EQ(lanes_at(edge_), wire::kLanes);
  now_ += 100ms;
  hear(edge_, 20ms, 0);
  hear(viewer_, 200ms, wire::kLanes);
  plan();
  EXPECT_EQ(lanes_at(viewer_), wire::kLanes);
}

TEST_F(DeepLanes, ALeafTakesFewSeatsThoughEachNeighborIsSoonestInAnotherLane) {
  std::deque<Stranger> relays;
  for (wire::Lane home = 0; home < wire::kLanes; ++home) {
    const Neighbor& relay = relays.emplace_back(now_, neighbors_).neighbor();
    wire::Offer offer{.room = wire::kLanes, .urgent_room = wire::kLanes, .packet_time = 1ms};
    offer.lanes.fill({200ms, 0});
    offer.lanes[home].age = 100ms;
    neighbors_.note_status_heard(now_, relay, {}, offer);
  }
  plan();
  plan();
  EXPECT_EQ(
      std::ranges::max(relays | std::views::transform([&](const Stranger& each) { return lanes_at(each); })),
      wire::kLanes);
}

}  // namespace
}  // namespace mixcast
