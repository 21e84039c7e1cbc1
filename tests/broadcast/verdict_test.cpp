#include "origin/control/verdict.h"

#include <gmock/gmock.h>

#include "edge/tracker/tally.h"

namespace mixcast {
namespace {

using testing::HasSubstr;
using Door = Conditions::Door;

// Of a hundred viewers, each at a site of its own.
Headcount audience_with(double playing_share, double on_time_share) {
  Tally tally;
  for (int i = 0; i < 100; ++i) {
    Tally::Site site;
    Tally::Account account;
    const bool plays = i < 100 * playing_share;
    tally.hear({}, site, account,
               {.state = plays ? ViewerReport::State::kPlaying : ViewerReport::State::kJoining,
                .on_time = on_time_share});
  }
  return tally.sums().heads;
}

struct Judging : testing::Test {
  Verdict after(int seconds) {
    while (--seconds > 0) judge.weigh(advise(now), true);
    return judge.weigh(advise(now), true);
  }

  Conditions now{.stream = Rate::kbps(2500),
                 .keyframe_interval = 1s,
                 .uplink = Rate::kbps(10'000),
                 .viewers = 5,
                 .viewers_upload = Rate::kbps(20'000)};
  Judge judge;
};

TEST_F(Judging, AGoodShowIsGreenAndAMomentsTroubleChangesNothing) {
  EXPECT_EQ(after(9).state, "live");
  now.heads = audience_with(0.2, 1);
  EXPECT_EQ(after(4).state, "live");
  now.heads = audience_with(1, 1);
  EXPECT_EQ(after(9).ailment, std::nullopt);
  EXPECT_EQ(judge.take_news().size(), 1);
}

TEST_F(Judging, AShortageThatBlacksOutViewersIsRedAndNamesItsCause) {
  now.stream = Rate::kbps(6000);
  now.heads = audience_with(1, 0.05);
  now.uplink_assumed = true;
  const Verdict verdict = after(5);
  EXPECT_EQ(verdict.state, "failing");
  EXPECT_THAT(verdict.ailment.value(),
              HasSubstr("only 5.0% of the video on time. There is too little upload"));
  EXPECT_THAT(verdict.advice.front().text, HasSubstr("only assumed"));
}

TEST_F(Judging, ViewersWhoAreKeptWaitingCountThoughTheOthersPlayAll) {
  now.heads = audience_with(0.6, 1);
  EXPECT_THAT(after(5).ailment.value(), HasSubstr("40% of the viewers have no picture"));
}

TEST_F(Judging, FullEdgesAreAmberAndTheCureIsAnEdgeInTheirRegion) {
  now.edges = {{"eu", 1}, {"eu", 0.9}, {"us", 1.4}, {"us", 0.3}};
  const Verdict verdict = after(5);
  EXPECT_EQ(verdict.badge, "Edges are full");
  EXPECT_THAT(verdict.advice.at(0).text, HasSubstr("Add an edge in eu:"));
  now.heads = audience_with(1, 0.5);
  EXPECT_THAT(after(5).ailment.value(), HasSubstr("The edges are full. Add an edge in eu:"));
  now.edges = {{"eu", 0.2}};
  EXPECT_THAT(after(5).ailment.value(), testing::Not(HasSubstr("relay")));
}

TEST_F(Judging, AStandbyWithoutItsPrimaryAndEtcdNamesTheCure) {
  now.standby = standby::Status{.no_failover = "etcd does not answer (refused)", .lacks_etcd = true};
  EXPECT_THAT(advise(now).at(0).text, HasSubstr("Start etcd again"));
}

TEST_F(Judging, WhatViewersDoNotFeelIsAmberButHealthy) {
  now.silent_trackers = {Address::loopback(7)};
  now.disk_lasts = 20min;
  const Verdict verdict = after(5);
  EXPECT_EQ(verdict.state, "impaired");
  EXPECT_EQ(verdict.advice.size(), 2);
  EXPECT_EQ(verdict.ailment, std::nullopt);
}

TEST_F(Judging, TheAdviceToPruneNamesTheArchive) {
  now.data = "/srv/final";
  now.disk_lasts = 20min;
  EXPECT_THAT(advise(now).at(0).text, HasSubstr("prune --data /srv/final "));
}

TEST_F(Judging, AnExpiredCertificateIsRedAtOnceAlsoAtAStandby) {
  now.certificate_expired = true;
  EXPECT_EQ(after(1).state, "failing");
  EXPECT_THAT(after(1).ailment.value_or(""), HasSubstr("certificate has expired"));
  now.standby = standby::Status{};
  now.standby->partner_acts = true;
  EXPECT_EQ(judge.weigh(advise(now), false, true).badge, "Certificate expired");
  now.certificate_expired = false;
  EXPECT_EQ(judge.weigh(advise(now), false, true).badge, "Standing by");
}

TEST_F(Judging, APrimaryThatWithholdsItsInputDoesNotSayThatItWaitsForVideo) {
  now.standby = standby::Status{.acting = true};
  EXPECT_EQ(judge.weigh(advise(now), false).badge, "Waiting for video");
  now.standby->withheld = "Bring either back.";
  const Verdict verdict = judge.weigh(advise(now), false);
  EXPECT_EQ(verdict.badge, "No second disk");
  EXPECT_EQ(verdict.state, "failing");
  EXPECT_EQ(verdict.ailment, "Bring either back.");
}

TEST_F(Judging, ATipLeavesTheBadgeGreen) {
  now.burst = 600ms;
  const Verdict verdict = after(5);
  EXPECT_EQ(verdict.advice.size(), 1);
  EXPECT_EQ(verdict.badge, "On air");
  EXPECT_FALSE(judge.take_news().back().bad);
}

TEST_F(Judging, ItIsNeverGreenUntilSomebodyHasComeIn) {
  now.viewers = 0;
  now.door.state = Door::State::kNeverReached;
  EXPECT_EQ(after(1).state, "impaired");
  EXPECT_TRUE(after(1).ailment);
  now.door.state = Door::State::kReached;
  EXPECT_EQ(after(1).state, "live");
  EXPECT_EQ(judge.take_news().back().text, "reached from outside");
}

TEST_F(Judging, AServerThatHasLostEveryEdgeAndFeedsNobodyIsNotHealthy) {
  now.lost_edges = {"bern"};
  now.origin_has_neighbors = true;
  EXPECT_FALSE(after(5).ailment);
  now.origin_has_neighbors = false;
  EXPECT_TRUE(after(5).ailment);
  now.edges = {{}};
  EXPECT_FALSE(after(15).ailment);
}

TEST_F(Judging, AnOriginTooSlowForOneCopyIsNotExcusedByItsViewers) {
  now.uplink = Rate::kbps(40);
  EXPECT_LT(now.supply(), now.need());
  EXPECT_EQ(after(5).state, "failing");
}

}  // namespace
}  // namespace mixcast
