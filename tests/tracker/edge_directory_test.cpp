#include "edge/tracker/edge_directory.h"

#include <gtest/gtest.h>

namespace mixcast::tracking {
namespace {

const EventKey kEvent = real_crypto().event_key({1});
const Address kEdge = Address::v4(0xc0000201, 7800);
constexpr EventTime kExpiry{100h};

class Directory : public testing::Test {
 protected:
  SignedEdgeReport signed_report(const EventKey& issuer = kEvent) {
    const auto credential = *EdgeCredential::issue(real_crypto(), issuer, "paris-1", kExpiry, {2});
    report_.certificate = credential.certificate;
    ++report_.serial;
    return sign_report(real_crypto(), real_crypto().event_key(credential.secret), report_);
  }
  EdgeStanding hear(const SignedEdgeReport& held, const Address& from = kEdge) {
    return edges_.hear(now_, event_, from, held);
  }

  EdgeDirectory edges_{real_crypto(), kEvent.channel, Random{1}};
  EdgeDirectory::Event event_;
  EdgeReport report_{.first_shard = kEdge, .rooms = {3, 0, 5}};
  Instant now_{1h};
};

TEST_F(Directory, RefersNoMoreJoinersToAShardThanItHasRoomFor) {
  ASSERT_EQ(hear(signed_report()), EdgeStanding::kListed);
  std::map<int, int> referred;
  while (const auto shard = edges_.take_place(now_)) ++referred[shard->port];
  EXPECT_EQ(referred, (std::map<int, int>{{7800, 3}, {7802, 5}}));
}

TEST_F(Directory, ListsOnlyWhatTheOrganizerHasSigned) {
  EXPECT_EQ(hear(signed_report(real_crypto().event_key({9}))), EdgeStanding::kForged);
  SignedEdgeReport altered = signed_report();
  ++altered.report.first_shard.port;
  EXPECT_EQ(hear(altered), EdgeStanding::kForged);
  event_.wall_clock = kExpiry;
  EXPECT_EQ(hear(signed_report()), EdgeStanding::kExpired);
  EXPECT_FALSE(edges_.take_place(now_));
}

TEST_F(Directory, ARevocationTakesEffectAtOnce) {
  ASSERT_EQ(hear(signed_report()), EdgeStanding::kListed);
  edges_.set_revoked({tag_of_edge(real_crypto(), "paris-1")});
  EXPECT_FALSE(edges_.take_place(now_));
  EXPECT_EQ(hear(signed_report()), EdgeStanding::kRevoked);
}

TEST_F(Directory, AListFromAnOldDiskKeepsAnEdgeOutOnlyUntilItIsCorrected) {
  edges_.suspend({"paris-1"});
  EXPECT_EQ(hear(signed_report()), EdgeStanding::kUnproven);
  EXPECT_FALSE(edges_.take_place(now_));
  edges_.suspend({});
  EXPECT_EQ(hear(signed_report()), EdgeStanding::kListed);
}

TEST_F(Directory, AReplayKeepsNoDeadEdgeListedAndItsNameIsThenFree) {
  const SignedEdgeReport last = signed_report();
  const Address other = Address::v4(0xc0000202, 1);
  ASSERT_EQ(hear(last), EdgeStanding::kListed);
  EXPECT_EQ(hear(signed_report(), other), EdgeStanding::kNameInUse);
  now_ += 1s;
  EXPECT_NE(hear(last), EdgeStanding::kListed);
  EXPECT_FALSE(edges_.take_place(now_));
  EXPECT_EQ(hear(signed_report(), other), EdgeStanding::kListed);
}

TEST_F(Directory, AnEdgeGetsJoinersOnlyOnceItHasTheStream) {
  event_.published = 5000;
  ASSERT_EQ(hear(signed_report()), EdgeStanding::kListed);
  EXPECT_FALSE(edges_.take_place(now_));
  report_.newest = 4990;
  ASSERT_EQ(hear(signed_report()), EdgeStanding::kListed);
  EXPECT_TRUE(edges_.take_place(now_));
}

TEST_F(Directory, AddsUpTheAudiencesOfThoseThatAreThere) {
  report_.audience = {.viewers = 900, .playing_share = 1, .http_viewers = 40};
  ASSERT_EQ(hear(signed_report()), EdgeStanding::kListed);
  const AudienceSummary all = edges_.with_audiences({.viewers = 100, .playing_share = 0.5});
  EXPECT_EQ(all.viewers + all.http_viewers, 1040);
  EXPECT_DOUBLE_EQ(all.playing_share, 0.95);
  edges_.sweep(now_ + 3s);
  EXPECT_EQ(edges_.with_audiences({.viewers = 100}).viewers, 100);
}

}  // namespace
}  // namespace mixcast::tracking
