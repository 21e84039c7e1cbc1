// Whole servers on the simulator's stage: one story for each rule.

#include <gmock/gmock.h>

#include "origin/archive/edit_list.h"
#include "origin/archive/proof.h"
#include "tests/standby/show.h"

namespace mixcast::lab::failover {
namespace {

using standby::Request;
using ::testing::Contains;
using ::testing::HasSubstr;
using ::testing::Key;

TEST(Failover, AKillCostsLessThanTwoSecondsWhereverTheTrackersAre) {
  for (const bool own_trackers : {false, true}) {
    Show show{{.own_trackers = own_trackers}};
    show.open();
    show.kill(kA);
    EXPECT_LT(show.pause_in(5s), 2s);
    EXPECT_TRUE(only_awaits_partner(show.machine(kB).disk));
    show.heal_and_check();
  }
}

TEST(Failover, AStandbyThatGetsNoCopiesIsNotReadyAndIsGrantedNoHandover) {
  Show show;
  show.open();
  show.cut(kA, {kB}, Paths::kCopies);
  show.run_for(3s);
  show.ask(kA, Request::kHandOver);
  show.run_for(4s);
  EXPECT_TRUE(show.acts(kA) && !show.ready(kB));
  EXPECT_THAT(show.status(kA).no_failover.value(), HasSubstr("not level"));
  EXPECT_TRUE(has_holes(show.machine(kB).disk));
  show.heal_and_check();
  EXPECT_EQ(show.checkers.terms().size(), 1);
}

TEST(Failover, AStandbyWithAFullDiskIsGrantedNoHandoverAndFillsNoVacancy) {
  Show show;
  show.open();
  show.machine(kB).full = 1;
  show.run_for(1s);
  show.ask(kB, Request::kHandOver);
  show.run_for(4s);
  show.kill(kA);
  show.run_for(3s);
  EXPECT_THAT(show.status(kB).no_fit_server.value(), HasSubstr("no room"));
  EXPECT_EQ(show.checkers.terms().size(), 1);

  show.machine(kB).full = 0;
  show.run_for(1s);
  EXPECT_TRUE(show.acts(kB)) << "its own input makes good what it could not copy";
  show.heal_and_check();
}

TEST(Failover, AnOldOrEmptyDiskWaitsAlthoughItsPartnerDiedBeforeItCame) {
  for (const bool empty : {false, true}) {
    Show show;
    show.open();
    const Disk old = show.machine(kB).disk;
    show.run_for(5s);
    show.kill(kA);
    show.restart(kB, empty ? Disk{} : old);
    show.run_for(20s);
    EXPECT_FALSE(show.acts(kB));
    EXPECT_TRUE(has_holes(show.machine(kB).disk));
    EXPECT_THAT(show.status(kB).no_fit_server.value(), HasSubstr("--force"));
    show.heal_and_check();
  }
}

TEST(Failover, AnEmptyDiskGoesOnWaitingWhenEtcdForgetsWhatItSaid) {
  Show show;
  show.open();
  show.kill(kA);
  show.restart(kB, {});
  show.run_for(1s);
  show.restore_etcd({});
  show.run_for(5s);
  EXPECT_FALSE(show.acts(kB));
  show.heal_and_check();
}

TEST(Failover, AnEmptyDiskGoesOnWaitingForAThirdServerWhenItsPartnerForgetsWhatItSaid) {
  constexpr Host kC = 2;
  Show show{{.servers = 3}};
  show.open();
  show.start(kC);
  show.run_for(2s);
  show.kill(kC);
  show.cut(kA, {kB, kEtcd}, Paths::kCopies);
  show.restore_etcd({});
  show.restart(kB, {});
  show.run_for(1s);
  show.restart(kA, {});
  show.run_for(5s);
  EXPECT_FALSE(show.acts(kB));
  show.start(kC);
  show.heal_and_check();
}

TEST(Failover, AnEmptyDiskDoesNotTakeAPartnerThatIsStartingForEmptyToo) {
  for (const Duration setting_up : {60ms, 80ms, 100ms}) {
    Show show;
    show.open();
    show.kill(kA);
    show.restart(kB, {});
    show.run_for(5s);
    // Heartbeats wait in its socket meanwhile, and copies come later still.
    show.cut(kA, {kB}, Paths::kCopies);
    show.start(kA);
    show.machine(kA).frozen = 1;
    show.run_for(setting_up);
    show.machine(kA).frozen = 0;
    show.run_for(1s);
    EXPECT_FALSE(show.acts(kB));
    show.heal_and_check();
  }
}

TEST(Failover, EvenAMomentFromBeforeItsInputIsWaitedForWhileAPartnerHasIt) {
  Show show;
  show.open();
  const Disk old = show.machine(kB).disk;
  show.run_for(400ms);
  show.machine(kA).unfed = show.machine(kA).full = 1;
  show.cut(kA, {kB}, Paths::kCopies);
  show.restart(kA, show.machine(kA).disk);
  show.restart(kB, old);
  show.run_for(5s);
  EXPECT_FALSE(show.acts(kB));
  show.paths = {};
  show.run_for(2s);
  EXPECT_TRUE(show.acts(kB));
  show.machine(kA).unfed = show.machine(kA).full = 0;
  show.heal_and_check();
}

TEST(Failover, AnUnfitServerCanBeOrderedOnAndStaysMarkedUntilItsPartnerIsBack) {
  for (const bool beforehand : {false, true}) {
    Show show{{.even_if_unfit = beforehand}};
    show.open();
    show.kill(kA);
    show.restart(kB, {});
    show.run_for(4s);
    EXPECT_EQ(show.acts(kB), beforehand);
    if (!beforehand) show.ask(kB, Request::kForce);
    EXPECT_LT(show.pause_in(5s), 2s);
    show.restart(kB, show.machine(kB).disk);
    show.run_for(5s);
    EXPECT_TRUE(show.acts(kB) && has_holes(show.machine(kB).disk));
    show.heal_and_check();
  }
}

TEST(Failover, InputThatOnlyAnUnfitStandbyHasIsPublishedWhenItsPartnerReturns) {
  Show show{{.disk_time = 150ms, .copy_rate = Rate::kbps(100)}};
  show.open();
  show.run_for(60s);
  show.restart(kB, {});
  show.run_for(3s);
  show.kill(kA);
  show.run_for(8s);
  show.heal_and_check();
  EXPECT_TRUE(show.holds_every_frame(kA));
}

TEST(Failover, ARestartedOriginWaitsForAsLongAsAPartnerWithMoreInputIsCatchingUp) {
  // With keyframes at whole seconds, A's new input begins one, two or four seconds after B's.
  for (const auto& [down, unfed] : {std::pair{700ms, 0ms}, {1200ms, 0ms}, {700ms, 2500ms}}) {
    SCOPED_TRACE(fmt::format("down for {} ms, then unfed for {} ms", down.count(), unfed.count()));
    Show show{{.disk_time = 300ms, .copy_rate = Rate::kbps(100)}};
    show.open();
    show.run_for(64'400ms);
    show.restart(kB, {});
    show.run_for(700ms);
    show.kill(kA);
    show.run_for(down);
    show.start(kA);
    show.machine(kA).unfed = 1;
    show.run_for(unfed);
    show.machine(kA).unfed = 0;
    show.run_for(5s - unfed);
    EXPECT_EQ(show.machine(kB).server->state().flaw, standby::Flaw::kBehind);
    EXPECT_THAT(show.status(kA).no_fit_server.value_or(""), HasSubstr("two minutes at most"));
    show.run_for(unfed);
    show.heal_and_check();
    // From B's first keyframe. The few before it were still on their way to A's slow disk, and nobody has
    // them.
    for (const Host host : {kA, kB}) EXPECT_TRUE(show.holds_every_frame(host, 77s / kFrameTime));
  }
}

TEST(Failover, AStandbyThatHasAllTheInputGoesFirstThoughEtcdWasDownForLong) {
  for (Duration phase = 0ms; phase < 600ms; phase += 150ms) {
    Show show;
    show.open();
    show.etcd.down = 1;
    show.kill(kA);
    show.run_for(10s + phase);
    show.start(kA);
    show.run_for(5s);
    show.etcd.down = 0;
    show.heal_and_check();
    EXPECT_TRUE(show.holds_every_frame(kA)) << to_ms(phase);
  }
}

// The election takes most of the 2 s that a restart is excused, so the next keyframe may come too late.
TEST(Failover, AfterBothWereDownThePictureIsBackWithinTwoSecondsOfTheRestart) {
  for (Duration phase = 0ms; phase < 1s; phase += 100ms) {
    Show show{{.copy_rate = Rate::kbps(250)}};
    show.open();
    show.run_for(phase);
    show.restart(kB, {});
    show.run_for(200ms);
    show.kill(kA);
    show.run_for(1s);
    show.cut(kA, {kB}, Paths::kCopies);
    show.start(kA);
    show.run_for(1200ms);
    ASSERT_FALSE(show.acts(kA) || show.acts(kB));
    show.paths = {};
    show.run_for(800ms);
    EXPECT_LT(show.pause_in(2s), 2 * kFrameTime) << to_ms(phase);
    show.heal_and_check();
  }
}

TEST(Failover, APartnerThatCannotCatchUpIsWaitedForOnlyWhileItKeepsItsInput) {
  Show show{{.length = 4min}};
  show.open();
  show.cut(kA, {kB}, Paths::kCopies);
  show.restart(kB, {});
  show.run_for(3s);
  show.machine(kA).unfed = 1;
  show.restart(kA, show.machine(kA).disk);
  show.run_for(110s);
  EXPECT_FALSE(show.acts(kA));
  show.run_for(15s);
  EXPECT_TRUE(show.acts(kA));
}

TEST(Failover, ANewOriginIsNotReplacedBeforeItHasPublishedTheInputThatOnlyItHas) {
  Show show{{.own_trackers = false, .latency = 1ms}};
  show.open();
  const Disk old = show.machine(kA).disk;
  show.run_for(5s);
  show.kill(kA);
  show.swap_disk(kA, old);
  show.restart(kB, {});
  show.run_for(1s);
  show.cut(kB, {kA, kAudience});
  show.run_for(60s);
  show.start(kA);
  show.run_for(3s);
  show.paths = {};
  show.cut(kB, {kAudience});
  show.run_for(10s);
  EXPECT_EQ(show.checkers.terms().size(), 3) << "B goes first, and then yields as it reaches nobody";
  show.heal_and_check();
  EXPECT_TRUE(show.holds_every_frame(kA, 18s / kFrameTime));
}

TEST(Failover, WhatNoServerHasAnyMoreIsNotWaitedForButIsNamedAsAHole) {
  Show show;
  show.open();
  const Disk old = show.machine(kB).disk;
  show.run_for(5s);
  show.restart(kA, {});
  show.restart(kB, old);
  show.heal_and_check();
  for (const Host host : {kA, kB}) {
    Editor editor;
    for (const auto& [id, segment] : show.machine(host).disk.segments) editor.add(segment);
    std::set<std::size_t> places;
    for (const Doubt& doubt : find_doubts(catalog_of(show.machine(host).disk), editor.finish()))
      places.insert(doubt.before_clip);
    EXPECT_EQ(places.size(), 1);
  }
}

TEST(Failover, APartnerThatHasJustThawedIsGivenTimeToStoreTheCopiesThatWaitedForIt) {
  Show show{{.own_trackers = false, .disk_time = 150ms}};
  show.machine(kA).unfed = show.machine(kB).unfed = 1;
  show.start(kA);
  show.run_for(2s);
  show.start(kB);
  show.run_for(2s);
  show.machine(kB).frozen = 1;
  show.machine(kA).unfed = 0;
  show.run_for(2s);
  show.restart(kA, {});
  show.run_for(5s);
  show.machine(kB).frozen = 0;
  while (!show.acts(kA)) show.run_for(kStep);
  EXPECT_FALSE(show.machine(kA).disk.segments.empty());
  show.machine(kB).unfed = 0;
  show.heal_and_check();
}

TEST(Failover, NumbersThatAreHandedOverGoOnFromTheirOwnLastFrameThoughAnotherVersionIsFurther) {
  constexpr Host kC = 2;
  Show show{{.servers = 3, .own_trackers = false}};
  show.open();
  show.start(kC);
  show.run_for(5s);
  // A goes on unheard, and only C copies from it. B replaces it, loses its encoder, and yields to C.
  show.cut(kA, {kB, kEtcd});
  show.cut(kA, {kC, kAudience}, Paths::kUdp);
  show.cut(kC, {kEtcd});
  while (!show.acts(kB)) show.run_for(kStep);
  show.paths.cut(kC, kEtcd, Paths::kBoth, -1);
  show.paths.cut(kEtcd, kC, Paths::kBoth, -1);
  show.run_for(2s);
  show.machine(kB).unfed = 1;
  show.run_for(2s);
  ASSERT_TRUE(show.acts(kC));
  const auto& segments = show.machine(kC).disk.segments;
  for (const auto& [id, segment] : segments) {
    EXPECT_TRUE(segment.previous == id - 1 || !segments.contains(id - 1)) << id;
  }
}

TEST(Failover, ASegmentThatGoesWithItsOnlyDiskIsPublishedAgainFromTheStandbysInput) {
  Show show;
  show.open();
  show.cut(kA, {kB}, Paths::kCopies);
  show.run_for(800ms);
  show.kill(kA);
  show.swap_disk(kA, {});
  ASSERT_GT(show.checkers.destroyed(), 0);
  show.run_for(3s);
  show.heal_and_check();
  for (const Host host : {kA, kB}) EXPECT_TRUE(show.holds_every_frame(host));
}

TEST(Failover, AStandbyThatReachesOnlyEtcdOrCannotSendDeposesNobody) {
  for (const bool own_trackers : {false, true}) {
    for (const bool hears : {false, true}) {
      Show show{{.own_trackers = own_trackers}};
      show.open();
      for (const Host other : {kA, kAudience}) {
        show.paths.cut(kB, other, Paths::kUdp, 1);
        if (!hears) show.paths.cut(other, kB, Paths::kUdp, 1);
      }
      EXPECT_LT(show.pause_in(25s), 200ms);
      EXPECT_FALSE(show.ready(kB));
      show.heal_and_check();
      EXPECT_EQ(show.checkers.terms().size(), 1);
    }
  }
}

TEST(Failover, AnOriginThatReachesNobodyYieldsToOneThatDoes) {
  Show show{{.own_trackers = false}};
  show.open();
  show.cut(kA, {kAudience});
  EXPECT_LT(show.pause_in(10s), 5s);
  EXPECT_TRUE(show.acts(kB));
  show.heal_and_check();
}

TEST(Failover, ADeposedOriginTakesBackAtOnceFromASuccessorThatDies) {
  Show show{{.own_trackers = false}};
  show.open();
  show.ask(kA, Request::kHandOver);
  while (!show.acts(kB)) show.run_for(kStep);
  show.kill(kB);
  show.run_for(1s);
  EXPECT_TRUE(show.acts(kA));
  show.heal_and_check();
}

TEST(Failover, AStandbyThatHasSleptGoesOnFromItsOwnInput) {
  Show show;
  show.open();
  show.machine(kB).frozen = 1;
  show.run_for(30s);
  show.kill(kA);
  show.machine(kB).frozen = 0;
  EXPECT_LT(show.pause_in(5s), 3s);
  show.heal_and_check();
}

TEST(Failover, ALateAnswerOfAThawedTrackerDoesNotStepTheClock) {
  Show show;
  show.open();
  show.machine(kB).full = show.machine(kA).frozen = 1;
  show.run_for(2s);
  show.paths.cut(kB, kA, Paths::kUdp, 1);
  show.run_for(8s);
  show.machine(kA).frozen = 0;
  show.run_for(100ms);
  show.kill(kA);
  show.machine(kB).full = 0;
  show.run_for(5s);
  ASSERT_TRUE(show.acts(kB));
  EXPECT_LT(show.machine(kB).disk.segments.rbegin()->second.born, wall_clock_at(show.agenda.now()) + 1s);
  show.heal_and_check();
}

TEST(Failover, AWinnerThatWasFrozenOnlyBrieflyDoesNotActWithoutEtcdEither) {
  Show show;
  show.open();
  show.cut(kA, {kB});
  show.ask(kB, Request::kForce);
  while (show.machine(kB).server->state().role != standby::Role::kElected) show.run_for(kStep);
  show.machine(kB).frozen = 1;
  show.cut(kB, {kEtcd});
  show.run_for(1s);
  show.machine(kB).frozen = 0;
  show.run_for(100ms);
  EXPECT_FALSE(show.acts(kB));
  show.heal_and_check();
}

TEST(Failover, AWinnerThatWasFrozenAsksEtcdAgainBeforeItActs) {
  Show show;
  show.start(kA);
  while (show.etcd.record.term == 0) show.run_for(kStep);
  show.machine(kA).frozen = 1;
  show.start(kB);
  show.run_for(10s);
  show.machine(kA).frozen = 0;
  show.heal_and_check();
  EXPECT_FALSE(show.checkers.terms().contains(1));
}

// A is cut off with its viewers, and B knows nothing of the event.
void split_and_forget(Show& show) {
  show.cut(kA, {kB, kEtcd});
  show.cut(kB, {kAudience});
  show.restore_etcd({});
  show.restart(kB, {});
}

TEST(Failover, TwoServersNeverShareATermAlthoughEtcdAndADiskAreWiped) {
  Show show;
  show.open();
  split_and_forget(show);
  show.run_for(10s);
  EXPECT_TRUE(show.acts(kA) && show.acts(kB));
  show.heal_and_check();
}

TEST(Failover, NumbersThatWereHandedOverAreLeftBeforeTheirOwnerCanComeToThemAgain) {
  Show show{{.copy_rate = Rate::kbps(20'000), .length = 12min}};
  show.start(kB);
  show.run_for(1s);
  show.start(kA);
  show.run_for(3s);
  show.ask(kB, Request::kHandOver);
  show.run_for(1s);
  ASSERT_TRUE(show.acts(kA));
  split_and_forget(show);
  show.run_for(10min);
  show.heal_and_check();
}

TEST(Failover, ServersThatWronglyShareARankAreCaughtOutAndSettleOnOne) {
  Show show{{.length = 12min, .sabotage = Sabotage::kSameRank}};
  show.start(kA);
  show.start(kB);
  show.cut(kA, {kB});
  show.run_for(1s);
  const Host first = show.acts(kA) ? kA : kB;
  show.cut(first, {kEtcd});
  show.cut(1 - first, {kAudience});
  show.restore_etcd({});
  show.restart(1 - first, {});
  show.run_for(5min);
  EXPECT_THAT(show.checkers.violations(), Contains(Key(Promise::kTermOnce)));
  EXPECT_THAT(show.checkers.violations(), Contains(Key(Promise::kNumberOnce)));

  show.paths = {};
  show.run_for(5s);
  EXPECT_NE(show.acts(kA), show.acts(kB));
  EXPECT_THAT(show.status(kA).no_failover.value(), HasSubstr("disagree"));
}

TEST(Stop, APrimaryLeavesInSilenceAsAfterACrash) {
  Show show;
  show.open();
  for (const Host host : {kA, kB}) {
    Partnership& server = show.machine(host).server->partnership();
    server.handle_stop(show.agenda.now());
    EXPECT_EQ(server.finished(), host == kA);
  }
}

}  // namespace
}  // namespace mixcast::lab::failover
