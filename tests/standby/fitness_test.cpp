// Who may act: not a server that cannot know its past, nor one that serves nobody.

#include "tests/standby/show.h"
#include "tests/support/known_issue.h"

namespace mixcast::lab::failover {
namespace {

using standby::Request;
using ::testing::HasSubstr;

TEST(Fitness, ADiskThatEndsInsideAnEventWaitsForItsPartnerOrAnOrderWhenEtcdIsWiped) {
  for (const bool ordered : {false, true}) {
    Show show;
    show.open();
    const Disk old = show.machine(kB).disk;
    show.run_for(5s);
    show.kill(kA);
    show.restore_etcd({});
    show.restart(kB, old);
    show.run_for(10s);
    EXPECT_FALSE(show.acts(kB));
    EXPECT_THAT(show.status(kB).no_fit_server.value_or(""), HasSubstr("no record"));
    ordered ? show.ask(kB, Request::kForce) : show.start(kA);
    show.run_for(5s);
    EXPECT_TRUE(show.acts(kA) || show.acts(kB));
    show.heal_and_check();
  }
}

TEST(Fitness, AfterAStoredEndAServerMayActAloneThoughEtcdIsWiped) {
  Show show;
  show.open();
  show.kill(kA);
  show.kill(kB);
  show.restore_etcd({});
  Disk& disk = show.machine(kB).disk;
  disk.notes.add(NoteKind::kEnd, disk.segments.rbegin()->first);
  show.start(kB);
  show.run_for(5s);
  EXPECT_TRUE(show.acts(kB));
}

TEST(Fitness, AnOriginWhoseDiskHangsIsReplacedAndIsNotReadyUntilThatIsOver) {
  for (const bool own_trackers : {false, true}) {
    Show show{{.own_trackers = own_trackers}};
    show.open();
    show.machine(kA).hung = 1;
    EXPECT_LT(show.pause_in(12s), 2500ms);
    EXPECT_TRUE(show.acts(kB) && !show.ready(kA));
    show.machine(kA).hung = 0;
    show.run_for(5s);
    EXPECT_TRUE(show.ready(kA));
    EXPECT_TRUE(show.holds_every_frame(kA));
    EXPECT_EQ(show.checkers.terms().size(), 2);
  }
}

TEST(Fitness, ARecordThatNobodyRenewsShowsNoPrimaryWhenEtcdReturns) {
  Show show;
  show.open();
  show.etcd.down = 1;
  show.kill(kA);
  show.start(kA);
  show.run_for(6s);
  show.etcd.down = 0;
  const auto is_elected = [&](Host host) { return show.machine(host).server->state().acts(); };
  for (int step = 0; step < 1000 && !is_elected(kA) && !is_elected(kB); ++step, show.run_for(kStep))
    ASSERT_FALSE(show.etcd.record.term == 1 &&
                 (show.status(kA).partner_acts || show.status(kB).partner_acts));
  EXPECT_TRUE(is_elected(kA) || is_elected(kB));
}

TEST(Fitness, ARecordThatIsRenewedShowsAPrimaryThatIsOutOfTouch) {
  Show show;
  show.open();
  show.machine(kB).unfed = 1;
  show.run_for(2s);
  show.cut(kA, {kB});
  for (int step = 0; step < 1000; ++step, show.run_for(kStep)) ASSERT_TRUE(show.status(kB).partner_acts);
}

TEST(Fitness, AStandbyWhoseDiskHangsDoesNotHoldUpTheShow) {
  Show show;
  show.open();
  show.machine(kB).hung = 1;
  EXPECT_LT(show.pause_in(5s), 2 * kFrameTime);
  EXPECT_TRUE(show.status(kA).one_disk && show.status(kB).not_ready);
  show.machine(kB).hung = 0;
  show.run_for(5s);
  EXPECT_TRUE(show.ready(kB) && !show.status(kA).one_disk);
}

TEST(Fitness, AnOriginThatReachesItsPartnersTrackerButNoViewerIsReplacedOnce) {
  Show show;
  show.open();
  show.cut(kA, {kAudience});
  EXPECT_LT(show.pause_in(25s), 2500ms);
  EXPECT_EQ(show.checkers.terms().size(), 2);
  show.heal_and_check();
}

TEST(Fitness, AnOriginThatNoViewerHasEverReachedIsReplacedToo) {
  Show show;
  show.cut(kA, {kAudience});
  show.start(kA);
  show.run_for(4s);
  show.start(kB);
  show.run_for(20s);
  EXPECT_TRUE(show.acts(kB));
  EXPECT_EQ(show.checkers.terms().size(), 2);
}

TEST(Fitness, WithoutTrackersOfTheirOwnAnOriginThatLosesItsViewersIsReplacedOnce) {
  Show show{{.own_trackers = false}};
  show.open();
  show.machine(kA).unreached = 1;
  EXPECT_LT(show.pause_in(25s), 3s);
  EXPECT_EQ(show.checkers.terms().size(), 2);
}

TEST(Fitness, AnAudienceThatVanishesForBothServersChangesNothing) {
  Show show;
  show.open();
  show.cut(kAudience, {kA, kB});
  show.run_for(20s);
  EXPECT_EQ(show.checkers.terms().size(), 1);
}

TEST(Fitness, AStandbyWithoutInputDeposesNobodyWhenTheLinkBetweenThemFails) {
  Show show;
  show.open();
  show.machine(kB).unfed = 1;
  show.run_for(3s);
  for (int round = 0; round < 8; ++round) {
    show.cut(kA, {kB});
    show.run_for(3s);
    show.paths = {};
    show.run_for(2060ms);
  }
  EXPECT_EQ(show.checkers.terms().size(), 1);
}

TEST(Fitness, ATakeoverThatHasWaitedForEtcdWaitsForNoKeyframe) {
  for (Duration phase = 0ms; phase < 1s; phase += 200ms) {
    Show show;
    show.open();
    show.run_for(phase);
    show.kill(kA);
    show.etcd.down = 1;
    show.agenda.after(2s, [&] { show.etcd.down = 0; });
    show.run_for(100ms);
    const std::size_t played = show.checkers.played().size();
    show.run_for(2900ms);
    EXPECT_GT(show.checkers.played().size(), played) << to_ms(phase);
  }
}

// With its default timeouts, etcd needs 2 s to replace a leader that died with the acting origin, and 4 s
// after a split vote. Until then no leave can be had, and there is one disk.
TEST(Fitness, AWitnessShowsThatAStandbyIsBehindThoughEtcdsRecordIsStale) {
  for (const bool own_trackers : {false, true}) {
    Show show{{.own_trackers = own_trackers}};
    show.open();
    show.kill(kB);
    show.run_for(600ms);
    show.etcd.down = 1;
    show.run_for(10s);
    show.kill(kA);
    show.etcd.down = 0;
    show.start(kB);
    show.run_for(10s);
    EXPECT_TRUE(show.status(kB).no_fit_server) << own_trackers;
    show.heal_and_check();
  }
}

TEST(Fitness, ServersDoNotDeposeEachOtherByTurnsOverALineThatLosesMuch) {
  for (const double loss : {0.5, 0.65, 0.8}) {
    Show show;
    show.open();
    Random random{1};
    for (Duration time{}; time < 30s; time += kStep) {
      show.paths = {};
      if (random.chance(loss)) show.cut(kA, {kB}, Paths::kUdp);
      show.run_for(kStep);
    }
    EXPECT_LE(show.checkers.terms().size(), 2) << loss;
    show.kill(show.acts(kA) ? kA : kB);
    EXPECT_LT(show.pause_in(5s), 3s) << loss;
    show.heal_and_check();
  }
}

TEST(Fitness, AnOriginWhoseLineFlapsAndThenDiesIsReplacedInTimeThoughItRenewsTheRecord) {
  Show show{{.own_trackers = false}};
  show.open();
  show.cut(kA, {kB}, Paths::kUdp);
  show.run_for(250ms);
  show.paths = {};
  show.run_for(350ms);
  show.cut(kA, {kB});
  show.machine(kA).unreached = 1;
  EXPECT_LT(show.pause_in(6s), 3s);
  EXPECT_TRUE(show.acts(kB));
}

TEST(KnownIssue, ATakeoverWaitsForEtcdToElectItsOwnLeader) {
  Show show;
  show.open();
  show.kill(kA);
  show.etcd.down = 1;
  show.agenda.after(2500ms, [&] { show.etcd.down = 0; });
  const Duration pause = show.pause_in(8s);
  ASSERT_TRUE(show.acts(kB));
  EXPECT_LE(pause, 2500ms + 1500ms) << "the takeover follows the election";
  known_issue([&] { EXPECT_LE(pause, 3s); });
}

TEST(KnownIssue, AnOriginThatLosesItsPartnerAndEtcdTogetherShowsNoPicture) {
  Show show;
  show.open();
  show.kill(kB);
  show.etcd.down = 1;
  const Duration pause = show.pause_in(5s);
  ASSERT_TRUE(show.status(kA).withheld);
  known_issue([&] { EXPECT_LE(pause, 3s); });
}

TEST(Fitness, WithoutTrackersOfTheirOwnAnOriginThatNoViewerHasEverReachedIsReplacedToo) {
  Show show{{.own_trackers = false}};
  show.machine(kA).unreached = 1;
  show.start(kA);
  show.run_for(2s);
  show.start(kB);
  show.run_for(10s);
  EXPECT_TRUE(show.acts(kB));
  show.run_for(90s);
  EXPECT_EQ(show.checkers.terms().size(), 2);
}

TEST(Fitness, AHandoverHappensAtOnceOrNeverThoughEtcdFreezes) {
  Show show;
  show.open();
  // So that the standby has read the latest renewal, and no later one comes between.
  show.cut(kA, {kEtcd});
  show.run_for(700ms);
  show.etcd.down = 1;
  show.ask(kB, Request::kHandOver);
  EXPECT_LT(show.pause_in(4s), 5 * kFrameTime);
  const bool handed_over = show.acts(kB);
  show.run_for(4s);
  // These have lain in etcd's socket.
  for (const standby::EtcdCall& call : show.etcd.unanswered) show.etcd.serve(call);
  show.etcd.down = 0;
  show.run_for(5s);
  EXPECT_EQ(show.acts(kB), handed_over);
  EXPECT_NE(show.acts(kA), handed_over);
  show.heal_and_check();
}

TEST(Fitness, AStandbyThatFailsAtAnyMomentOfAHandoverDoesNotTakeOverWhenItIsBack) {
  for (Duration moment{}; moment < 120ms; moment += kStep) {
    Show show;
    show.open();
    show.ask(kA, Request::kHandOver);
    show.run_for(moment);
    // Its last heartbeat is lost, and then it is paused.
    show.cut(kB, {kA, kEtcd, kAudience});
    show.run_for(2 * kStep);
    show.machine(kB).frozen = 1;
    EXPECT_LT(show.pause_in(8s), 3s) << moment.count();
    ASSERT_TRUE(show.acts(kA));
    const Term term = show.status(kA).term;
    show.paths = {};
    show.machine(kB).frozen = 0;
    show.run_for(5s);
    EXPECT_TRUE(show.acts(kA) && show.status(kA).term == term) << moment.count();
    EXPECT_THAT(show.checkers.violations(), ::testing::IsEmpty());
  }
}

}  // namespace
}  // namespace mixcast::lab::failover
