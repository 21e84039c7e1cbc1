#include <gtest/gtest.h>

#include "edge/shard/registration.h"
#include "tests/tracker/harness.h"

namespace mixcast::tracker_test {
namespace {

// Edges of one shard each, which ignore a revocation.
class Referrals : public testing::Test {
 protected:
  struct Edge {
    Host& shard;
    Host& feeder;
    Registration registration;
  };

  const Address& add_edge(const std::string& name, Duration delay = 10ms) {
    const Crypto& crypto = real_crypto();
    const Seed seed = crypto.derive({}, name);
    const auto credential = tracking::EdgeCredential::issue(crypto, world_.key(), name, kEpoch + 1h, seed);
    Edge& edge = edges_.emplace_back(
        Edge{world_.add_host({.delay = delay}),
             world_.add_host(),
             {crypto, world_.key().channel, *credential, {world_.tracker(0).contact.address}, seed}});
    edge.registration.set_report({.first_shard = edge.shard.contact.address, .rooms = {100}});
    const TrackerConfig config{
        .channel = world_.key().channel, .wall_clock = kEpoch, .shard_relay = edge.shard.contact.id};
    edge.shard.tracker = std::make_unique<Tracker>(world_.clock_of(edge.shard), crypto, config, seed);
    run_for(1s);
    return edge.shard.contact.address;
  }
  void run_for(Duration span) {
    for (; span > 0s; span -= 250ms) {
      for (Edge& edge : edges_) tend(edge);
      for (Host* viewer : viewers_)
        world_.call(*viewer, [&](Instant now) { viewer->viewer->note_stream_in_reach(now); });
      world_.run_for(250ms);
    }
  }
  void tend(Edge& edge) {
    for (Packet& packet : std::exchange(edge.feeder.inbox, {}))
      edge.registration.handle_datagram({.from = packet.from, .bytes = packet.bytes});
    Bytes bytes(kMaxDatagram);
    const auto report = edge.registration.poll_transmit(world_.clock_of(edge.feeder), bytes);
    bytes.resize(report->size);
    world_.inject({edge.feeder.contact.address, report->to, bytes});
    world_.call(edge.shard, [&](Instant now) {
      edge.shard.tracker->follow(
          now, {beacon_, world_.event_time(origin_).time_since_epoch() - now.time_since_epoch()});
      edge.shard.tracker->set_room(100, {});
      edge.shard.tracker->set_edge_list(edge.registration.edge_list());
    });
  }
  void join(int count) {
    for (int i = 0; i < count; ++i) viewers_.push_back(&world_.add_viewer());
    run_for(2s);
  }
  [[nodiscard]] std::ptrdiff_t viewers_at(const Address& shard) const {
    return std::ranges::count_if(viewers_, [&](const Host* host) {
      return host->viewer->edge() && host->viewer->edge()->address == shard;
    });
  }

  World world_{1};
  Host& origin_ = world_.start_event();
  SignedBeacon beacon_ = world_.tracker(0).tracker->event_state(world_.clock_of(world_.tracker(0)))->beacon;
  std::deque<Edge> edges_;
  std::vector<Host*> viewers_;
};

TEST_F(Referrals, LeadToTheNearestEdge) {
  add_edge("far", 90ms);
  add_edge("further", 120ms);
  const Address near = add_edge("near");
  join(20);
  EXPECT_EQ(viewers_at(near), 20);
}

TEST_F(Referrals, MoveViewersToAnEdgeThatComesLater) {
  join(10);
  const Address edge = add_edge("late");
  run_for(3s);
  EXPECT_EQ(viewers_at(edge), 10);
}

TEST_F(Referrals, AJoinerThatCannotReachTheEdgeIsAdmittedToTheOriginsMesh) {
  add_edge("out-of-reach", 1h);
  join(3);
  ASSERT_EQ(world_.tracker(0).tracker->audience().viewers, 0);
  run_for(9s);
  EXPECT_EQ(world_.tracker(0).tracker->audience().viewers, 3);
  const auto referrals = world_.tracker(0).tracker->stats().referrals;
  run_for(1min);
  EXPECT_EQ(world_.tracker(0).tracker->stats().referrals, referrals);
}

TEST_F(Referrals, AListedEdgesViewersLeaveTheLinksTrackerAlone) {
  add_edge("good");
  join(10);
  const auto requests = world_.tracker(0).tracker->stats().requests;
  run_for(3min);
  EXPECT_EQ(world_.tracker(0).tracker->stats().requests, requests);
}

TEST_F(Referrals, ViewersLeaveAnEdgeThatIgnoresItsRevocation) {
  const Address stolen = add_edge("stolen");
  join(10);
  const Address good = add_edge("good");
  run_for(30s);
  ASSERT_EQ(viewers_at(stolen), 10);
  origin_.origin->set_revoked_edges({tracking::tag_of_edge(real_crypto(), "stolen")});
  run_for(65s);
  EXPECT_EQ(viewers_at(good), 10);
}

TEST_F(Referrals, AViewerThatMovesIsCountedAtOneShard) {
  add_edge("first");
  join(4);
  const Address second = add_edge("second");
  // As when an office is gathered in one shard.
  Host& first = edges_.front().shard;
  world_.call(first, [&](Instant now) {
    first.tracker->set_room(0, {second});
    first.tracker->refer_all(now);
  });
  run_for(500ms);
  ASSERT_EQ(viewers_at(second), 4);
  EXPECT_EQ(edges_.back().shard.tracker->headcount().viewers(), 4);
  EXPECT_EQ(first.tracker->headcount().viewers(), 0);
}

TEST_F(Referrals, ViewersStayAtTheirEdgeWhileTheLinksTrackerIsDown) {
  add_edge("good");
  join(10);
  world_.kill(world_.tracker(0));
  run_for(150s);
  EXPECT_EQ(edges_.front().shard.tracker->audience().viewers, 10);
}

TEST_F(Referrals, AJoinerThatIsSentToAnEdgeHasNotFallenSilent) {
  const Address shard = add_edge("oslo");
  join(2);
  ASSERT_EQ(viewers_at(shard), 2);

  EXPECT_TRUE(world_.tracker(0).tracker->stats().last_from_outside.value_or(Visit{}).goodbye);
}

}  // namespace
}  // namespace mixcast::tracker_test
