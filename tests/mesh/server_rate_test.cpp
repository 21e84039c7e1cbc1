#include <gtest/gtest.h>

#include "protocol/mesh/uplink/uplink.h"

namespace mixcast {
namespace {

constexpr Rate kTold = Rate::kbps(10'000);

// A server that always has something to send, behind a buffer of 200 ms. Each neighbor echoes four times a
// second.
struct Server {
  struct Peer {
    bool served = true;
    Duration lie{};  // Added to its delay.
    int losing = 0;  // Of the ten datagrams between two echoes.
    std::uint8_t lost = 0;
    std::uint16_t counter = 0;
  };

  void run_for(Duration span) {
    for (const Instant end = now + span; now < end; now += 1ms) {
      queue = std::max<Duration>(queue - 1ms, 0ms);
      while (uplink.may_send(now)) {
        uplink.note_sent(now, 1200);
        if (queue < 200ms) queue += line.time_for(1200);
      }
      if (const std::size_t turn = now.time_since_epoch() / 1ms % 250; turn < peers.size()) echo(turn);
      uplink.tick(now);
      longest_queue = std::max(longest_queue, queue);
    }
  }
  void echo(std::size_t peer) {
    const wire::Echo echo{.sent = wire::stamp_of(now),
                          .received = wire::stamp_of(now + queue + peers[peer].lie),
                          .lost = peers[peer].lost += peers[peer].losing};
    uplink.estimator().handle_feedback(
        now, {{static_cast<std::uint16_t>(peer)}, echo, now, peers[peer].counter += 10},
        static_cast<int>(peers.size()), peers[peer].served);
  }

  Rate line = kTold;
  std::vector<Peer> peers{12};
  Instant now{1h};
  Uplink uplink{kTold, std::nullopt};
  Duration queue{};
  Duration longest_queue{};
};

TEST(ServerRate, FallsToWhatTheLineCarriesAndKeepsItsQueueShort) {
  for (const double share : {0.9, 0.6}) {
    Server server{kTold * share};
    server.run_for(10s);
    server.longest_queue = 0ms;
    for (int second = 0; second < 300; ++second) {
      server.run_for(1s);
      ASSERT_NEAR(server.uplink.capacity().to_kbps() / server.line.to_kbps(), 1, 0.12);
    }
    EXPECT_LT(server.longest_queue, 100ms);
  }
}

TEST(ServerRate, PathsThatLoseNearlyAllDoNotSpeakForTheLine) {
  Server server;
  for (std::size_t peer = 0; peer < server.peers.size(); ++peer)
    server.peers[peer].losing = peer % 3 == 0 ? 3 : 10;
  while (server.uplink.capacity() == kTold) server.run_for(1ms);

  // Over a quarter has arrived.
  EXPECT_GT(server.uplink.capacity(), kTold * 0.15);
}

TEST(ServerRate, ComesBackWhenTheLineDoes) {
  Server server{kTold * 0.6};
  server.run_for(10s);
  server.line = kTold;
  server.run_for(60s);
  EXPECT_EQ(server.uplink.capacity(), kTold);
}

TEST(ServerRate, NeitherStrangersNorHalfOfItsReceiversCanThrottleIt) {
  Server server;
  server.peers.resize(100, {.served = false});
  server.run_for(1s);
  for (int step = 0; step < 100; ++step) {
    for (Server::Peer& liar : std::span{server.peers}.subspan(6)) liar.lie += 20ms;
    server.run_for(100ms);
    ASSERT_EQ(server.uplink.capacity(), kTold);
  }
}

TEST(ServerRate, TroubleBeyondItsLineLeavesItMostOfWhatTheLineHasCarried) {
  for (const Server::Peer trouble : {Server::Peer{.lie = 100ms}, Server::Peer{.losing = 4}}) {
    Server server;
    server.run_for(5s);
    for (Server::Peer& peer : server.peers)
      std::tie(peer.lie, peer.losing) = std::tie(trouble.lie, trouble.losing);
    for (int second = 0; second < 30; ++second) {
      server.run_for(1s);
      ASSERT_GT(server.uplink.capacity(), kTold * 0.75);
    }
  }
}

TEST(ServerRate, OneReceiverOfThreeThatSeesNoLimitClearsTheLine) {
  Server server;
  server.peers.resize(3);
  server.run_for(3s);
  server.peers[0].losing = server.peers[1].losing = 4;
  server.run_for(600s);
  EXPECT_EQ(server.uplink.capacity(), kTold);
}

// A keyframe overfills their downlinks before the line has carried anything.
TEST(ServerRate, ComesBackWithinSecondsFromItsFirstReceiversSlowDownlinks) {
  Server server;
  server.peers.assign(3, {.losing = 7});
  server.run_for(1500ms);
  ASSERT_LT(server.uplink.capacity(), kTold * 0.5);
  for (Server::Peer& peer : server.peers) peer.losing = 0;
  server.run_for(8s);
  EXPECT_EQ(server.uplink.capacity(), kTold);
}

TEST(ServerRate, ABareMajorityOfSlowDownlinksCutsNothing) {
  Server server;
  server.run_for(1100ms);
  for (Server::Peer& peer : std::span{server.peers}.first(8)) peer.losing = 7;
  server.run_for(1500ms);
  EXPECT_EQ(server.uplink.capacity(), kTold);
}

TEST(ServerRate, FollowsALineThatShrinksWithinMinutes) {
  Server server;
  server.run_for(5s);
  server.line = kTold * 0.6;
  server.peers.assign(12, {.losing = 4});
  server.run_for(300s);
  EXPECT_LT(server.uplink.capacity(), kTold * 0.65);
}

TEST(ServerRate, AHiccupCostsNothing) {
  Server server;
  server.run_for(1s);
  server.queue = 800ms;
  server.run_for(700ms);
  EXPECT_EQ(server.uplink.capacity(), kTold);
}

TEST(Overhead, HoldsUpThePacerButAFloodLeavesNoDebt) {
  Server server;
  for (int i = 0; i < 100'000; ++i) server.uplink.note_overhead(server.now, 1000);
  EXPECT_FALSE(server.uplink.may_send(server.now + 100ms));
  EXPECT_TRUE(server.uplink.may_send(server.now + 250ms));
}

}  // namespace
}  // namespace mixcast
