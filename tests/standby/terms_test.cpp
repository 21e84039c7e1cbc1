// A replaced origin may have published more than anybody knows of, until its own disk says otherwise.

#include "tests/standby/show.h"
#include "tests/support/known_issue.h"

namespace mixcast::lab::failover {
namespace {

// A publishes for 5 s while B and etcd are down. Returns A's disk from just before.
Disk publish_unseen(Show& show, bool has_audience = true) {
  show.open();
  show.machine(kA).unfed = show.machine(kB).unfed = 1;
  show.run_for(1s);
  show.kill(kB);
  show.run_for(1s);
  show.etcd.down = 1;
  if (!has_audience) show.cut(kA, {kAudience});
  Disk before = show.machine(kA).disk;
  show.machine(kA).unfed = show.machine(kB).unfed = 0;
  show.run_for(5s);
  show.kill(kA);
  show.etcd.down = 0;
  show.paths = {};
  return before;
}

void start_both(Show& show) {
  show.start(kA);
  show.start(kB);
  show.run_for(15s);
}

TEST(Terms, WhatALoneOriginPublishedWhileEtcdWasDownIsMissedWhenItsDiskIsEmptyOrABackup) {
  for (const bool backup : {false, true}) {
    Show show;
    const Disk before = publish_unseen(show, false);
    show.swap_disk(kA, backup ? before : Disk{});
    start_both(show);
    ASSERT_GT(show.checkers.destroyed(), 0);
    for (const Host host : {kA, kB}) EXPECT_TRUE(has_holes(show.machine(host).disk)) << backup;
  }
}

TEST(Terms, ASuccessorNotesWhetherItsPredecessorHadLeave) {
  for (const bool had_leave : {true, false}) {
    Show show;
    had_leave ? void(publish_unseen(show, false)) : show.open();
    had_leave ? show.start(kB) : show.kill(kA);
    show.run_for(10s);
    ASSERT_TRUE(show.machine(kB).disk.notes.find(NoteKind::kOpen, 1));
    EXPECT_EQ(show.machine(kB).disk.notes.find(NoteKind::kLeave, 1).has_value(), had_leave);
  }
}

TEST(Terms, ADiskThatKnowsOfItsLostTailDoesNotCloseItsTerm) {
  Show show;
  const Disk before = publish_unseen(show, false);
  Disk& disk = show.machine(kA).disk;
  disk.notes.add(NoteKind::kReached, disk.segments.rbegin()->first);
  disk.segments = before.segments;
  show.start(kB);
  show.run_for(6s);
  show.start(kA);
  show.run_for(10s);
  EXPECT_TRUE(has_holes(show.machine(kB).disk));
}

TEST(Terms, OneStaysOpenThoughItsSuccessorDiedAsItWon) {
  Show show;
  publish_unseen(show, false);
  show.swap_disk(kA, {});
  show.start(kB);
  while (show.etcd.record.term == 1) show.run_for(kStep);
  show.kill(kB);
  start_both(show);
  EXPECT_TRUE(has_holes(show.machine(kB).disk));
}

TEST(Terms, AnEndedTryWithoutInputLeavesNoDoubtInNewFolders) {
  Show show;
  show.machine(kA).unfed = show.machine(kB).unfed = 1;
  start_both(show);
  for (const Host host : {kA, kB}) show.machine(host).server->partnership().member().wish_end();
  show.run_for(1s);
  for (const Host host : {kA, kB}) {
    show.kill(host);
    show.swap_disk(host, {});
    show.machine(host).unfed = 0;
  }
  start_both(show);
  EXPECT_TRUE(is_proved(show.machine(kB).disk));
}

TEST(Terms, AnEndedRehearsalIsAnotherEventInNewFoldersToo) {
  for (const bool ended : {true, false}) {
    Show show;
    show.open();
    Partnership& ender = show.machine(kA).server->partnership();
    show.machine(kA).unfed = show.machine(kB).unfed = 1;
    if (ended) ender.member().wish_end();
    show.run_for(2s);
    if (ended) show.end_event(kA);
    show.run_for(1s);
    const SegmentId last = show.machine(kA).disk.segments.rbegin()->first;
    for (const Host host : {kA, kB}) {
      show.kill(host);
      show.swap_disk(host, {});
      show.machine(host).unfed = 0;
    }
    start_both(show);
    for (const Host host : {kA, kB}) {
      EXPECT_EQ(ends_in_segments(show.machine(host).disk), ended ? std::set{last} : std::set<SegmentId>{});
    }
  }
}

TEST(Terms, AnEmptyDiskKnowsOfTheEndInItsKeysMark) {
  const standby::Member member{kStart, {.ended = 100}, standby::MemberId{1}};
  EXPECT_TRUE(member.knows_end_at(100));
  EXPECT_FALSE(member.knows_end_at(99) || member.knows_end_at(101));
}

TEST(Terms, AnOldDiskKnowsOfALaterEventsEndToo) {
  const standby::Member member{kStart, {.stored{50}, .ended = 100}, standby::MemberId{1}};
  EXPECT_TRUE(member.knows_end_at(100));
}

TEST(Terms, TheKeptDiskClosesItsTermThoughTheStreamHasAGap) {
  Show show;
  publish_unseen(show);
  start_both(show);
  for (const Host host : {kA, kB}) EXPECT_TRUE(is_proved(show.machine(host).disk));
}

TEST(Terms, ALostDiskCostsNothingIfTheStreamIsUnbrokenUntilItsServerIsBack) {
  Show show;
  show.open();
  show.restart(kA, {});
  show.run_for(15s);
  show.machine(kA).unfed = show.machine(kB).unfed = 1;
  show.run_for(2s);
  show.machine(kA).unfed = show.machine(kB).unfed = 0;
  show.run_for(5s);
  for (const Host host : {kA, kB}) EXPECT_TRUE(is_proved(show.machine(host).disk));
}

TEST(Terms, ASuccessorWithLaterInputDoesNotVouchWhileAnOriginWithLeaveMayGoOn) {
  for (const Duration lag : {0s, 4s}) {
    Show show{{.input_lag = {0s, lag}}};
    show.open();
    show.cut(kA, {kB});
    show.run_for(400ms);
    show.cut(kA, {kEtcd, kAudience});
    show.run_for(10s);
    ASSERT_TRUE(show.acts(kA) && show.acts(kB));
    EXPECT_EQ(show.machine(kB).disk.vouched_until > show.agenda.now(), lag == 0s);
  }
}

TEST(Terms, AServerWhoseDiskHangsDoesNotStand) {
  Show show;
  show.machine(kA).hung = 1;
  show.start(kA);
  show.run_for(5s);
  EXPECT_EQ(show.etcd.record.term, 0);
}

TEST(Terms, AStandbyThatHoldsOnlyATermsBacklogDeposesNobodyWhenItStarts) {
  Show show;
  show.machine(kB).hung = show.etcd.down = 1;
  show.start(kA);
  show.start(kB);
  show.run_for(3s);
  show.etcd.down = 0;
  show.run_for(3s);
  Disk disk;
  disk.segments.insert(*show.machine(kA).disk.segments.begin());
  show.machine(kB).hung = 0;
  show.restart(kB, disk);
  show.run_for(5s);
  EXPECT_EQ(show.etcd.record.term, 1);
}

// Nothing tells it from the disk of an origin that was killed at that moment.
TEST(KnownIssue, ASnapshotOfAFileSystemHidesWhatWasPublishedUnseenAfterIt) {
  Show show;
  const Disk before = publish_unseen(show, false);
  show.swap_disk(kA, before);
  show.machine(kA).disk.id = before.id;
  start_both(show);
  ASSERT_GT(show.checkers.destroyed(), 0);
  known_issue([&] { EXPECT_TRUE(has_holes(show.machine(kB).disk)); });
}

// Nothing tells it from an origin that published while etcd was down.
TEST(KnownIssue, ATryWithOneServerAndNoInputLeavesADoubtInNewFolders) {
  Show show;
  show.machine(kA).unfed = 1;
  show.start(kA);
  show.run_for(5s);
  show.kill(kA);
  show.swap_disk(kA, {});
  show.machine(kA).unfed = 0;
  start_both(show);
  ASSERT_FALSE(show.machine(kB).disk.segments.empty());
  known_issue([&] { EXPECT_FALSE(has_holes(show.machine(kB).disk)); });
}

TEST(Terms, AnEmptyDiskThatMeetsAWipedEtcdAndNobodyElseDoesNotVouch) {
  Show show;
  show.open();
  show.kill(kB);
  show.restore_etcd({});
  show.cut(kA, {kAudience});
  show.restart(kA, {});
  show.run_for(15s);
  const Disk& disk = show.machine(kA).disk;
  ASSERT_TRUE(show.acts(kA));
  EXPECT_TRUE(has_holes(disk) || disk.vouched_until < show.agenda.now());
}

TEST(Terms, ASuccessorWithLaterInputDoesNotVouchSinceTheOriginMayHaveBeenOrderedOn) {
  Show show{{.input_lag = {0s, 4s}}};
  show.open();
  show.cut(kA, {kB, kEtcd, kAudience});
  show.run_for(2s);
  show.ask(kA, standby::Request::kForce);
  show.run_for(10s);
  ASSERT_TRUE(show.acts(kB) && show.status(kA).one_disk);
  EXPECT_LT(show.machine(kB).disk.vouched_until, show.agenda.now());
}

// A is cut off from everybody, and goes on by the organizer's order. B has replaced it.
void order_on_unseen(Show& show) {
  show.cut(kA, {kB, kEtcd, kAudience});
  show.run_for(2s);
  show.ask(kA, standby::Request::kForce);
  show.run_for(10s);
  ASSERT_TRUE(show.acts(kB) && show.status(kA).one_disk);
}

TEST(Terms, AnEndOnASuccessorWithLaterInputLeavesADoubtUntilTheOriginIsBack) {
  for (const Duration lag : {0s, 4s}) {
    Show show{{.input_lag = {0s, lag}}};
    show.open();
    order_on_unseen(show);
    EXPECT_EQ(doubts_after_end(show, kB), lag > 0s);
    show.paths = {};
    show.run_for(8s);
    for (const Host host : {kA, kB}) EXPECT_TRUE(is_proved(show.machine(host).disk));
  }
}

TEST(Terms, SoDoesOneOnASuccessorWhoseInputFellSilentWithTheOrigin) {
  Show show;
  show.open();
  show.machine(kB).unfed = 1;
  order_on_unseen(show);
  EXPECT_TRUE(doubts_after_end(show, kB));
}

TEST(Terms, AnEndAfterTheEncoderHasStoppedLeavesNoHoleThoughTheOriginIsDead) {
  for (const bool dies_first : {true, false}) {
    Show show;
    show.open();
    if (dies_first) show.kill(kA);
    show.run_for(5s);
    show.stop_encoder();
    show.run_for(2s);
    if (!dies_first) show.kill(kA);
    show.run_for(8s);
    ASSERT_TRUE(show.acts(kB));
    EXPECT_FALSE(doubts_after_end(show, kB)) << dies_first;
    EXPECT_TRUE(awaits_partner(show.machine(kB).disk)) << dies_first;
  }
}

TEST(Terms, AnEndWaitsForAReplacedOriginThatWasOrderedOn) {
  Show show;
  show.open();
  order_on_unseen(show);
  show.machine(kB).unfed = 1;
  show.run_for(8s);
  EXPECT_FALSE(doubts_after_end(show, kB));
  EXPECT_TRUE(awaits_partner(show.machine(kB).disk));
}

// Nothing tells it from an origin that is cut off, and has that input.
TEST(KnownIssue, AnEndOnASuccessorWithLaterInputLeavesADoubtThoughTheOriginIsDead) {
  Show show{{.input_lag = {0s, 4s}}};
  show.open();
  show.kill(kA);
  show.run_for(12s);
  ASSERT_TRUE(show.acts(kB));
  known_issue([&] { EXPECT_FALSE(doubts_after_end(show, kB)); });
}

TEST(Terms, AnEventThatABlindServerEndsAloneStaysInDoubt) {
  Show show;
  show.open();
  show.kill(kB);
  show.restore_etcd({});
  show.cut(kA, {kAudience});
  show.restart(kA, {});
  show.run_for(15s);
  ASSERT_TRUE(show.acts(kA));
  EXPECT_TRUE(doubts_after_end(show, kA));
}

TEST(Terms, ATrackerOrAViewerShowsWhatEveryDiskAndEtcdHaveForgotten) {
  for (const bool own_trackers : {false, true}) {
    Show show{{.own_trackers = own_trackers}};
    show.open();
    const SegmentId last = show.machine(kA).disk.segments.rbegin()->first;
    for (const Host host : {kA, kB}) {
      show.kill(host);
      show.swap_disk(host, {});
    }
    show.restore_etcd({});
    start_both(show);
    // The old term alone would show a hole, but not how far it reaches.
    const auto is_witnessed = [&](const Note& note) {
      return note.kind == NoteKind::kSeen && note.number > last - 1s / kFrameTime && note.number <= last;
    };
    for (const Host host : {kA, kB}) {
      EXPECT_TRUE(has_holes(show.machine(host).disk)) << own_trackers;
      EXPECT_TRUE(std::ranges::any_of(show.machine(host).disk.notes.of_terms, is_witnessed)) << own_trackers;
    }
  }
}

// Both disks and etcd are lost in mid-event.
void forget_all(Show& show) {
  show.open();
  for (const Host host : {kA, kB}) {
    show.kill(host);
    show.swap_disk(host, {});
  }
  show.restore_etcd({});
}

TEST(Terms, AFirstTermThatWasOnlyGuessedExcusesNothingThatAWitnessShows) {
  Show show{{.own_trackers = false}};
  forget_all(show);
  show.restore_etcd({.term = 2, .revision = 1, .first_term = 2});  // B has won, and died at once.
  show.machine(kB).disk.notes.add(NoteKind::kBegan, show.machine(kB).disk.id, 2);
  start_both(show);
  for (const Host host : {kA, kB}) EXPECT_TRUE(has_holes(show.machine(host).disk));
}

TEST(Terms, AWitnesssWordOutlastsTheWitnessAndTheServerThatHeardIt) {
  Show show;
  forget_all(show);
  show.start(kA);
  show.run_for(3s);
  show.kill(kA);
  for (const Host host : {kA, kB}) show.cut(host, {kAudience});
  start_both(show);
  ASSERT_FALSE(show.machine(kB).disk.segments.empty());
  for (const Host host : {kA, kB}) EXPECT_TRUE(has_holes(show.machine(host).disk));
}

TEST(Terms, AViewerThatComesOnlyAfterANewTermHasBegunIsHeardToo) {
  Show show;
  const Disk before = publish_unseen(show);
  show.swap_disk(kA, before);
  show.machine(kA).disk.id = before.id;
  for (const Host host : {kA, kB}) show.cut(host, {kAudience});
  start_both(show);
  show.paths = {};
  show.run_for(10s);
  for (const Host host : {kA, kB}) EXPECT_TRUE(has_holes(show.machine(host).disk));
}

TEST(Terms, ADiskThatOnlyPreparedForOneDoesNotCloseItAfterARestartEither) {
  standby::Copier copier{{}, {}};
  copier.handle(kStart, standby::Stock{});
  const auto store_notes = [&] {
    while (const auto output = copier.poll(kStart, {}))
      copier.handle(kStart, standby::WasNoted{std::get<Note>(*output)});
  };
  for (const bool is_first_life : {true, false}) {
    standby::Seals seals{{0, 2}, 7, copier};
    if (is_first_life) seals.prepare(5);
    store_notes();
    seals.advance({kStart, wall_clock_at(kStart), {.highest_term = 6}, {}, {}, {}});
    store_notes();
    EXPECT_TRUE(copier.shelf().notes().find(NoteKind::kOver, 5));
    EXPECT_FALSE(copier.shelf().notes().find(NoteKind::kSeal, 5));
  }
}

TEST(Terms, ALostBeginningIsMissedThoughABlindServerWentOnInALowerTerm) {
  Show show{{.own_trackers = true}};
  show.start(kB);
  show.run_for(10s);
  show.kill(kB);
  show.swap_disk(kB, {});
  show.restore_etcd({});
  show.cut(kA, {kAudience});
  show.start(kA);
  show.run_for(5s);
  ASSERT_EQ(show.status(kA).term, 1);
  show.paths = {};
  show.run_for(10s);
  show.start(kB);
  show.run_for(10s);
  EXPECT_TRUE(has_holes(show.machine(kA).disk));
}

TEST(Terms, ASuccessorDoesNotVouchWhileItStoresInputThatHasLongStopped) {
  Show show;
  show.open();
  show.cut(kB, {kA, kEtcd, kAudience});
  show.run_for(2s);
  show.cut(kA, {kEtcd});
  show.machine(kB).unfed = 1;
  show.run_for(5s);
  show.kill(kA);
  show.paths = {};
  for (Duration time{}; time < 6s; time += kStep) {
    show.run_for(kStep);
    ASSERT_LT(show.machine(kB).disk.vouched_until, show.agenda.now());
  }
  EXPECT_TRUE(show.acts(kB));
}

// B publishes, and goes with etcd's record. A is ordered on before it is back. Returns whether a doubt stays.
bool doubts_a_missed_term(bool has_witness) {
  Show show;
  if (!has_witness) show.cut(kB, {kAudience});
  show.start(kB);
  show.run_for(5s);
  show.kill(kB);
  show.restore_etcd({});
  show.run_for(3s);
  show.start(kA);
  show.run_for(3s);
  show.ask(kA, standby::Request::kForce);
  show.run_for(7s);
  EXPECT_TRUE(show.acts(kA));
  show.start(kB);
  show.run_for(10s);
  EXPECT_EQ(show.checkers.destroyed(), 0);
  return has_holes(show.machine(kA).disk);
}

TEST(Terms, AServerThatMissedAllOfOneGoesOnFromWhatAWitnessShows) {
  EXPECT_FALSE(doubts_a_missed_term(true));
}

// Nothing tells it from a server that has lost a disk with an earlier run of its term.
TEST(KnownIssue, AServerThatMissedAllOfATermAndFindsEtcdWipedLeavesADoubtForGood) {
  const bool doubts = doubts_a_missed_term(false);
  known_issue([&] { EXPECT_FALSE(doubts); });
}

TEST(Terms, ATrackerOrAViewerShowsWhatASnapshotLacks) {
  for (const bool own_trackers : {false, true}) {
    Show show{{.own_trackers = own_trackers}};
    const Disk before = publish_unseen(show);
    show.swap_disk(kA, before);
    show.machine(kA).disk.id = before.id;
    start_both(show);
    for (const Host host : {kA, kB}) EXPECT_TRUE(has_holes(show.machine(host).disk)) << own_trackers;
  }
}

TEST(Terms, OneIsAboveThoseOfAllCopies) {
  Show show{{.own_trackers = false}};
  show.open();
  show.ask(kA, standby::Request::kHandOver);
  show.run_for(2s);
  show.cut(kA, {kB, kAudience}, Paths::kUdp);
  show.etcd.down = 1;
  show.restart(kA, {});
  show.run_for(5s);
  ASSERT_FALSE(show.machine(kA).disk.segments.empty());
  EXPECT_GE(show.status(kA).term, show.machine(kA).disk.segments.rbegin()->second.run.term);
}

}  // namespace
}  // namespace mixcast::lab::failover
