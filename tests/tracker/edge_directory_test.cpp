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
  static SentFigures signed_figures(const Figures& figures) {
    const auto credential = *EdgeCredential::issue(real_crypto(), kEvent, "paris-1", kExpiry, {2});
    return sign_figures(real_crypto(), real_crypto().event_key(credential.secret), figures);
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

TEST_F(Directory, RefersNoCaptiveToAnEdgeWhoseUplinkIsFull) {
  report_.uplink_full = true;
  ASSERT_EQ(hear(signed_report()), EdgeStanding::kListed);
  EXPECT_FALSE(edges_.take_place(now_, true));
  EXPECT_TRUE(edges_.take_place(now_, false));
}

TEST_F(Directory, NamesAnInHouseEdgeOnlyToItsOwnNetwork) {
  report_.serves = {*Subnet::parse("203.0.113.0/24"), *Subnet::parse("128.0.0.0/1")};
  report_.url = "https://box.example/";
  ASSERT_EQ(hear(signed_report()), EdgeStanding::kListed);
  edges_.sweep(now_);

  EXPECT_FALSE(edges_.take_place(now_));
  EXPECT_TRUE(edges_.draw_others(now_, {}).empty());
  EXPECT_TRUE(edges_.neighbors_of(now_, "").empty());
  EXPECT_EQ(edges_.in_house().shard_for(Address::v4(0xcb007109, 1), 0)->address, kEdge);
  EXPECT_FALSE(edges_.in_house().shard_for(Address::v4(0xcb007209, 1), 0));
  EXPECT_TRUE(edges_.in_house().urls_for(Address::v4(0xcb007209, 1), 0).empty());

  edges_.sweep(now_ + 1s);
  EXPECT_TRUE(edges_.in_house().edges().empty());
}

TEST_F(Directory, GathersASitesViewersInTheShardWithRoomThatHasMostOfThem) {
  const Address office = Address::v4(0xcb007109, 0);
  const Address home = Address::v4(0xcb007209, 0);
  ASSERT_EQ(hear(signed_report()), EdgeStanding::kListed);
  const LanReports lans{
      .lans = {{office, 0, 2}, {office, 1, 9}, {office, 2, 3}, {office, 3, 50}, {home, 0, 3}}};
  edges_.hear_lans(office, lans);
  edges_.sweep(now_);
  EXPECT_FALSE(edges_.in_house().shard_for(office, 0)) << "only the edge can report";
  edges_.hear_lans(kEdge, lans);
  edges_.sweep(now_);

  EXPECT_EQ(edges_.in_house().shard_for(office, 0)->address, shard_at(kEdge, 2));
  EXPECT_FALSE(edges_.in_house().shard_for(home, 0));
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

class Pool : public Directory {
 protected:
  EdgeStanding hear_of(const EdgeCredential& replica) {
    report_.certificate = replica.certificate;
    ++report_.serial;
    std::array<std::uint8_t, kMaxDatagram> buffer{};
    const auto sent = sign_report(real_crypto(), real_crypto().event_key(replica.secret), report_);
    const auto came = decode(kEvent.channel, ByteView{buffer}.first(encode(kEvent.channel, sent, buffer)));
    return hear(std::get<SignedEdgeReport>(came.value()));
  }
  EdgeCredential replica(const std::string& id) { return *pool_.replica(real_crypto(), id, {4}); }

  PoolCredential pool_ = *PoolCredential::issue(real_crypto(), kEvent, "eu", kExpiry, {3});
};

TEST_F(Pool, AReplicaIsRevokedAloneOrWithItsPool) {
  const auto namesake = *EdgeCredential::issue(real_crypto(), kEvent, "eu.own", kExpiry, {2});
  for (const auto& each : {replica("a"), replica("b"), namesake})
    ASSERT_EQ(hear_of(each), EdgeStanding::kListed);
  edges_.revoke({"eu.a"});
  EXPECT_EQ(hear_of(replica("a")), EdgeStanding::kRevoked);
  EXPECT_EQ(hear_of(replica("b")), EdgeStanding::kListed);
  edges_.revoke({"eu"});
  EXPECT_EQ(edges_.reports().size(), 1);
  EXPECT_EQ(hear_of(replica("c")), EdgeStanding::kRevoked);
  EXPECT_EQ(hear_of(namesake), EdgeStanding::kListed);
}

TEST_F(Pool, CertifiesNoOtherNameAndNoLaterExpiry) {
  pool_.name = "us";
  EXPECT_EQ(hear_of(replica("a")), EdgeStanding::kForged);
  pool_.name = "eu";
  pool_.expires += 1h;
  EXPECT_EQ(hear_of(replica("a")), EdgeStanding::kForged);
}

TEST_F(Pool, AReplicaCertifiesNobody) {
  const EdgeCredential parent = replica("a");
  pool_ = {"eu", kExpiry, {parent.certificate.key, parent.certificate.signature}, parent.secret};
  EXPECT_EQ(hear_of(replica("b")), EdgeStanding::kForged);
}

TEST_F(Pool, OnlyAReplicaItselfCanWriteItsTicket) {
  EdgeCredential own = replica("a");
  const auto read = [&] {
    return read_replica_ticket(real_crypto(), kEvent.channel, write_replica_ticket(real_crypto(), own));
  };
  EXPECT_EQ(read().value().name, "eu.a");
  own.secret = {5};
  EXPECT_FALSE(read());
  EXPECT_FALSE(read_replica_ticket(real_crypto(), kEvent.channel, "replica:AAAA"));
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
  report_.audience = {.viewers = 900};
  ASSERT_EQ(hear(signed_report()), EdgeStanding::kListed);
  edges_.hear_figures(kEdge, signed_figures({.experience = {{.playing = 900, .unmeasured = 40}}}));
  EXPECT_EQ(edges_.with_audiences({.viewers = 100}).viewers, 1000);
  Headcount all{.playing = 50, .stalled = 50};
  all += edges_.headcount();
  EXPECT_EQ(all.viewers(), 1040);
  EXPECT_DOUBLE_EQ(all.playing_share(), 0.95);
  edges_.sweep(now_ + 3s);
  EXPECT_EQ(edges_.with_audiences({.viewers = 100}).viewers, 100);
  EXPECT_EQ(edges_.headcount().viewers(), 0);
}

TEST_F(Directory, TakesOnlyTheNewestFiguresThatAListedEdgeHasSigned) {
  const SentFigures old = signed_figures({.serial = 1, .experience = {{.playing = 1}}});
  edges_.hear_figures(kEdge, old);
  ASSERT_EQ(hear(signed_report()), EdgeStanding::kListed);
  EXPECT_EQ(edges_.headcount().viewers(), 0);
  edges_.hear_figures(kEdge, signed_figures({.serial = 2, .experience = {{.playing = 2}}}));
  edges_.hear_figures(kEdge, old);
  SentFigures altered = signed_figures({.serial = 3});
  altered.figures.experience.heads.stalled = 500;
  edges_.hear_figures(kEdge, altered);
  EXPECT_EQ(edges_.headcount().viewers(), 2);
}

TEST_F(Directory, TheLargestFiguresFitInADatagramAndComeOutAsTheyWent) {
  Figures figures{.region = std::string(kMaxRegionBytes, 'x'), .load = 1.25};
  std::uint32_t next = 0;
  for_each_count([&](auto& count) { count = ++next; }, figures.experience.totals);
  std::array<std::uint8_t, kMaxDatagram> buffer;
  const std::size_t size = encode(kEvent.channel, signed_figures(figures), buffer);
  const Figures read =
      std::get<SentFigures>(decode(kEvent.channel, ByteView{buffer}.first(size)).value()).figures;
  EXPECT_EQ(read.load, 1.25);
  for_each_count([](auto sent, auto come) { EXPECT_EQ(sent, come); }, figures.experience.totals,
                 read.experience.totals);
}

}  // namespace
}  // namespace mixcast::tracking
