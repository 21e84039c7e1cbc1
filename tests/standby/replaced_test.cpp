// What a successor notes of the origin that it has replaced.

#include "tests/standby/show.h"
#include "tests/support/known_issue.h"

namespace mixcast::lab::failover {
namespace {

TEST(Terms, AWinnerThatDoesNotComeToActNotesTheOneThatItMeantToReplace) {
  Show show;
  show.open();
  show.kill(kA);
  while (show.etcd.record.term == 1) show.run_for(kStep);
  show.machine(kB).frozen = 1;
  show.run_for(1s);
  show.restore_etcd({.term = 3, .revision = 100});
  show.machine(kB).frozen = 0;
  show.run_for(1s);
  EXPECT_TRUE(show.machine(kB).disk.notes.find(NoteKind::kOpen, 1));
}

// B's input stops as A is cut off, and A goes on by the organizer's order.
void replace_unseen(Show& show) {
  show.open();
  show.machine(kB).unfed = 1;
  show.cut(kA, {kB, kEtcd, kAudience});
  show.run_for(2s);
  show.ask(kA, standby::Request::kForce);
  show.run_for(10s);
  ASSERT_TRUE(show.acts(kB) && show.status(kA).one_disk);
}

bool doubts_a(Show& show) { return show.machine(kB).disk.notes.find(NoteKind::kAhead, 1).has_value(); }

TEST(Terms, AnEndWaitsForTheDoubtAlsoIfEtcdIsQuickerThanTheLastSegment) {
  Show show;
  replace_unseen(show);
  Partnership& server = show.machine(kB).server->partnership();
  server.member().wish_end();
  show.run_for(1s);
  EXPECT_TRUE(!server.may_end() || doubts_a(show));
  server.end_input();
  show.run_for(1s);
  EXPECT_TRUE(server.may_end() && doubts_a(show));
}

TEST(Terms, AnOriginThatHearsOfAnEndInMidRunBeginsNoEvent) {
  Show show;
  replace_unseen(show);
  Partnership& server = show.machine(kA).server->partnership();
  const SegmentId newest = server.member().state().stored.number;
  server.member().copier().note_end(newest);
  show.run_for(100ms);
  ASSERT_TRUE(server.member().knows_end_at(newest));
  Segment next{.id = newest + 1};
  next.previous = newest;
  server.note_numbered(next);
  EXPECT_EQ(next.joint, Joint::kUnsaid);
}

// Ends the event on B, whose input is silent.
void end_on_b(Show& show, bool by_order) {
  ASSERT_TRUE(show.acts(kB));
  Partnership& server = show.machine(kB).server->partnership();
  if (by_order) server.member().wish_end();
  server.end_input();
  show.run_for(5s);
  ASSERT_TRUE(server.may_end());
  show.end_event(kB);
  server.member().copier().note_end(server.member().state().stored.number);
  show.run_for(1s);
}

void restart_b(Show& show) {
  show.kill(kB);
  show.start(kB);
  show.run_for(10s);
}

TEST(Terms, ASuccessorWhoseSilentInputClosesDoubtsAnOriginThatWasOrderedOn) {
  Show show;
  replace_unseen(show);
  end_on_b(show, false);
  EXPECT_TRUE(doubts_a(show) && has_holes(show.machine(kB).disk));
}

TEST(Terms, SoDoesOneThatIsRestartedBeforeTheEndUntilThatOriginIsBack) {
  for (const bool by_order : {true, false}) {
    Show show;
    replace_unseen(show);
    restart_b(show);
    EXPECT_LT(show.machine(kB).disk.vouched_until, show.agenda.now());
    end_on_b(show, by_order);
    EXPECT_TRUE(doubts_a(show) && has_holes(show.machine(kB).disk));
    show.paths = {};
    show.run_for(15s);
    EXPECT_TRUE(is_proved(show.machine(kB).disk));
  }
}

TEST(Terms, AnOriginThatIsBackWithAnEmptyDiskDoesNotLiftThatDoubt) {
  for (const bool restarts_b : {false, true}) {
    for (const bool by_order : {true, false}) {
      Show show;
      replace_unseen(show);
      if (restarts_b) restart_b(show);
      show.machine(kA).unfed = 1;
      show.restart(kA, {});
      show.paths = {};
      show.run_for(10s);
      end_on_b(show, by_order);
      EXPECT_TRUE(doubts_a(show) && has_holes(show.machine(kB).disk));
    }
  }
}

TEST(Terms, ARestartBringsNoDoubtAboutOneThatIsClosed) {
  Show show;
  show.open();
  show.machine(kA).unfed = show.machine(kB).unfed = 1;
  show.kill(kA);
  show.run_for(10s);
  show.start(kA);
  show.run_for(5s);
  show.kill(kA);
  restart_b(show);
  end_on_b(show, true);
  EXPECT_TRUE(only_awaits_partner(show.machine(kB).disk));
  show.expect_proof_with_partner(kB);
}

// The origin dies, and its successor finishes the show.
void outlive_a(Show& show) {
  show.open();
  show.kill(kA);
  show.run_for(5s);
  show.machine(kB).unfed = 1;
  show.run_for(2s);
}

TEST(Terms, AnInputThatWentOnAndThenClosesLeavesNoDoubt) {
  Show show;
  outlive_a(show);
  end_on_b(show, false);
  EXPECT_TRUE(only_awaits_partner(show.machine(kB).disk));
  show.expect_proof_with_partner(kB);
}

TEST(Terms, OneThatWasOpenInAnEarlierEventDoesNotKeepASuccessorFromVouching) {
  Show show;
  outlive_a(show);
  end_on_b(show, true);
  restart_b(show);
  ASSERT_TRUE(show.acts(kB));
  EXPECT_GT(show.machine(kB).disk.vouched_until, show.agenda.now());
}

// Nothing tells it from a successor that was killed while the show went on.
TEST(KnownIssue, ASuccessorThatIsRestartedAfterTheShowDoubtsAnOriginThatIsDead) {
  Show show;
  outlive_a(show);
  restart_b(show);
  end_on_b(show, true);
  known_issue([&] { EXPECT_FALSE(has_holes(show.machine(kB).disk)); });
}

// Nothing tells it from an origin that is cut off, gets the show first, and is ordered on.
TEST(KnownIssue, AnOriginThatDiesBeforeTheShowIsDoubted) {
  Show show;
  show.machine(kA).unfed = show.machine(kB).unfed = 1;
  show.start(kA);
  show.run_for(3s);
  show.start(kB);
  show.run_for(5s);
  ASSERT_TRUE(show.acts(kA));
  show.kill(kA);
  show.run_for(8s);
  show.machine(kB).unfed = 0;
  show.run_for(10s);
  show.machine(kB).unfed = 1;
  show.run_for(2s);
  end_on_b(show, true);
  const Disk& disk = show.machine(kB).disk;
  ASSERT_FALSE(disk.segments.empty());
  known_issue([&] { EXPECT_FALSE(has_holes(disk)); });
}

// Nothing tells it from an origin that dies just as the input of both ends.
TEST(Terms, ASuccessorWhoseInputClosesAtOnceDoubtsAnOriginThatWasOrderedOn) {
  Show show;
  show.open();
  show.machine(kB).unfed = 1;
  show.machine(kB).server->partnership().end_input();
  show.cut(kA, {kB, kEtcd, kAudience});
  show.run_for(2s);
  show.ask(kA, standby::Request::kForce);
  show.run_for(10s);
  ASSERT_TRUE(show.status(kA).one_disk);
  end_on_b(show, false);
  EXPECT_TRUE(awaits_partner(show.machine(kB).disk));
}

// B is cut off and ordered on at once, while A's input has a gap. Returns whether A's export fails.
bool doubts_gap_that_b_has_published(bool loses_etcd) {
  Show show;
  show.open();
  show.machine(kA).unfed = 1;
  show.cut(kB, {kA, kEtcd, kAudience});
  show.etcd.down = loses_etcd ? 1 : 0;
  for (int orders = 0; orders < 8; ++orders) {
    show.run_for(750ms);
    show.ask(kB, standby::Request::kForce);
  }
  EXPECT_TRUE(show.acts(kB) && show.status(kB).one_disk);
  show.kill(kB);
  show.etcd.down = show.machine(kA).unfed = 0;
  show.run_for(10s);
  return doubts_after_end(show, kA);
}

TEST(Terms, AnOriginThatLostEtcdInAGapDoubtsAStandbyThatWasOrderedOnAtOnce) {
  EXPECT_TRUE(doubts_gap_that_b_has_published(true));
}

TEST(Terms, AnOriginThatKeptEtcdInAGapDoubtsAStandbyThatWasOrderedOn) {
  EXPECT_TRUE(doubts_gap_that_b_has_published(false));
}

TEST(Terms, AnOriginThatLosesItsInputWithItsStandbyDoubtsItsEndUntilThatIsBack) {
  for (const Duration later : {-2s, 0s, 2s}) {
    Show show;
    show.open();
    if (later < 0s) show.machine(kA).unfed = show.machine(kB).unfed = 1;
    show.run_for(2s);
    show.cut(kB, {kA, kEtcd, kAudience});
    show.run_for(std::max<Duration>(later, 0s));
    show.machine(kA).unfed = 1;
    show.run_for(10s);
    EXPECT_EQ(doubts_after_end(show, kA), later == 0s);
    EXPECT_TRUE(awaits_partner(show.machine(kA).disk));
    show.paths = {};
    show.run_for(8s);
    EXPECT_TRUE(is_proved(show.machine(kA).disk));
  }
}

TEST(Terms, InputThatOnlyAPartnerWithAHungDiskHasReadLeavesADoubtUntilThatDiskWorks) {
  for (const auto& [hung, healthy] : {std::pair{kA, kB}, {kB, kA}}) {
    for (const bool has_more : {true, false}) {
      Show show;
      show.open();
      show.machine(hung).hung = 1;
      show.run_for(10s);
      ASSERT_TRUE(show.acts(healthy));
      show.machine(healthy).unfed = 1;
      show.machine(hung).unfed = has_more ? 0 : 1;
      show.run_for(5s);
      show.machine(hung).unfed = 1;
      show.run_for(5s);
      EXPECT_EQ(doubts_after_end(show, healthy), has_more);
      show.machine(hung).hung = 0;
      show.run_for(15s);
      EXPECT_TRUE(is_proved(show.machine(healthy).disk));
    }
  }
}

TEST(Terms, AStandbyWithoutInputDoubtsWhatItsPrimaryReadsWithAHungDisk) {
  Show show;
  show.open();
  show.machine(kA).hung = show.machine(kB).unfed = 1;
  show.run_for(5s);
  show.machine(kA).unfed = 1;
  show.run_for(10s);
  EXPECT_EQ(show.machine(kB).disk.notes.cuts_off().size(), 1);
  show.machine(kA).hung = 0;
  show.run_for(10s);
  EXPECT_TRUE(show.machine(kB).disk.notes.cuts_off().empty());
}

TEST(Terms, AServerThatMissedAllOfOneAndIsNotOrderedOnLeavesNoDoubtIfAWitnessShowsIt) {
  Show show;
  show.start(kB);
  show.run_for(5s);
  show.kill(kB);
  show.restore_etcd({});
  show.run_for(3s);
  show.start(kA);
  show.run_for(10s);
  show.start(kB);
  show.run_for(10s);
  ASSERT_EQ(show.checkers.destroyed(), 0);
  EXPECT_TRUE(is_proved(show.machine(kA).disk));
}

}  // namespace
}  // namespace mixcast::lab::failover
