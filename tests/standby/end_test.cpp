// When an event is over for all its servers, and when it is not.

#include "tests/standby/show.h"
#include "tests/support/known_issue.h"

namespace mixcast::lab::failover {
namespace {

Partnership& at(Show& show, Host host) { return show.machine(host).server->partnership(); }

// Does for that long what run_origin does about the end. Returns whether the event has been ended there.
bool tend_end(Show& show, Host host, Duration span) {
  for (Duration time{}; time < span; time += kStep) {
    show.run_for(kStep);
    if (!at(show, host).may_end()) continue;
    show.end_event(host);
    return true;
  }
  return false;
}

void close_input(Show& show, Host host) {
  show.machine(host).unfed = 1;
  at(show, host).end_input();
}

void press_end(Show& show, Host host) {
  at(show, host).member().wish_end();
  close_input(show, host);
}

TEST(End, AStandbyThatWasCutOffDoesNotGoOnWithTheEvent) {
  Show show;
  show.open();
  show.cut(kB, {kA, kEtcd, kAudience});
  show.run_for(1s);
  press_end(show, kA);
  ASSERT_TRUE(tend_end(show, kA, 1s));
  show.run_for(6s);
  show.kill(kA);
  const std::size_t published = show.checkers.published();
  show.paths = {};
  show.run_for(10s);
  EXPECT_EQ(show.checkers.published(), published);
  EXPECT_TRUE(at(show, kB).ends_elsewhere(show.agenda.now()));
  close_input(show, kB);
  show.run_for(4s);
  EXPECT_TRUE(at(show, kB).dismissal());

  show.machine(kB).unfed = 0;
  show.start(kA);
  show.machine(kA).unfed = 0;
  show.kill(kB);
  show.run_for(5s);
  EXPECT_GT(show.checkers.published(), published) << "one that is started later begins the next event";
  EXPECT_FALSE(at(show, kA).ends_elsewhere(show.agenda.now()));
}

TEST(End, ReachesTheOriginThroughEtcdFromAStandbyThatHasLostItsUdp) {
  Show show;
  show.open();
  show.cut(kB, {kA, kAudience}, Paths::kUdp);
  show.run_for(500ms);
  press_end(show, kB);
  show.run_for(1s);
  EXPECT_TRUE(show.acts(kA) && at(show, kA).ends_elsewhere(show.agenda.now()));
}

TEST(End, IsNotAnnouncedWhileNeitherEtcdNorThePartnerKnowsOfIt) {
  Show show;
  show.open();
  show.machine(kA).unfed = show.machine(kB).unfed = 1;
  show.run_for(200ms);
  show.etcd.down = 1;
  show.cut(kA, {kB});
  press_end(show, kA);
  EXPECT_FALSE(tend_end(show, kA, 5s));
  EXPECT_TRUE(show.status(kA).withheld);
  show.paths = {};
  EXPECT_TRUE(tend_end(show, kA, 1s));
}

TEST(End, OfTheLastEventIsNotThatOfAServerWhichHasStartedSince) {
  Show show;
  show.open();
  press_end(show, kA);
  ASSERT_TRUE(tend_end(show, kA, 1s));
  show.run_for(1s);
  show.restart(kB, show.machine(kB).disk);
  show.run_for(4s);
  EXPECT_FALSE(at(show, kB).ends_elsewhere(show.agenda.now()) || at(show, kB).dismissal());
  show.kill(kA);
  show.run_for(5s);
  EXPECT_TRUE(show.acts(kB));
}

TEST(End, OfOneServersInputEndsNothingWhileItsPartnerHasInputAndIsNotYetReady) {
  Show show;
  show.open();
  show.etcd.down = 1;
  show.run_for(3s);
  close_input(show, kA);
  EXPECT_FALSE(tend_end(show, kA, 4s));
  show.etcd.down = 0;
  EXPECT_FALSE(tend_end(show, kA, 4s));
  EXPECT_TRUE(show.acts(kB));
}

TEST(End, OfItsInputEndsNothingAtAnOriginThatMayHaveBeenReplaced) {
  for (const bool has_leave : {false, true}) {
    Show show;
    show.open();
    close_input(show, kA);
    show.run_for(100ms);
    show.cut(kA, {kB, kAudience});
    if (has_leave) show.run_for(550ms);
    show.cut(kA, {kEtcd});
    EXPECT_FALSE(tend_end(show, kA, 8s));
    EXPECT_TRUE(show.acts(kB));
    show.paths = {};
    EXPECT_FALSE(tend_end(show, kA, 5s));
    EXPECT_FALSE(at(show, kB).ends_elsewhere(show.agenda.now()));
  }
}

TEST(End, OfTheInputIsNotRepeatedByAStandbyThatWasAway) {
  Show show;
  show.open();
  show.cut(kB, {kA, kEtcd, kAudience});
  show.run_for(6s);
  for (const Host host : {kA, kB}) close_input(show, host);
  ASSERT_TRUE(tend_end(show, kA, 1s));
  show.kill(kA);
  show.run_for(5s);
  show.paths = {};
  EXPECT_FALSE(tend_end(show, kB, 10s));
  EXPECT_EQ(show.checkers.terms().size(), 1);
  EXPECT_TRUE(at(show, kB).dismissal());
}

TEST(End, OfTheInputNeedsNoEtcdWhileThePartnerAnswers) {
  Show show;
  show.open();
  show.etcd.down = 1;
  for (const Host host : {kA, kB}) close_input(show, host);
  EXPECT_TRUE(tend_end(show, kA, 1s));
}

TEST(End, ThatWasPressedOnACutOffStandbyIsNotThatOfTheNextEvent) {
  Show show;
  show.open();
  show.cut(kB, {kA, kEtcd, kAudience});
  show.run_for(1s);
  for (const Host host : {kA, kB}) press_end(show, host);
  ASSERT_TRUE(tend_end(show, kA, 1s));
  show.kill(kA);
  show.machine(kA).unfed = 0;
  show.start(kA);
  show.run_for(5s);
  show.paths = {};
  show.run_for(3s);
  EXPECT_TRUE(show.acts(kA) && !at(show, kA).ends_elsewhere(show.agenda.now()));
  EXPECT_TRUE(at(show, kB).dismissal());
}

TEST(End, AnOriginThatWasPausedMeanwhileStoresNothingFromAfterIt) {
  Show show;
  show.open();
  show.machine(kA).frozen = 1;
  show.cut(kA, {kB, kAudience});
  show.run_for(2s);
  press_end(show, kB);
  ASSERT_TRUE(tend_end(show, kB, 1s));
  show.kill(kB);
  show.run_for(5s);
  const std::size_t stored = show.machine(kA).disk.segments.size();
  show.machine(kA).frozen = 0;
  show.run_for(2s);
  EXPECT_LE(show.machine(kA).disk.segments.size(), stored + 1);
}

TEST(End, OfOneServersInputDoesNotStopAPausedStandbyWhoseInputGoesOn) {
  Show show;
  show.open();
  show.machine(kB).frozen = 1;
  close_input(show, kA);
  ASSERT_TRUE(tend_end(show, kA, 5s));
  show.kill(kA);
  show.machine(kB).frozen = 0;
  show.run_for(8s);
  EXPECT_TRUE(show.acts(kB) && !at(show, kB).ends_elsewhere(show.agenda.now()));
  EXPECT_TRUE(show.holds_every_frame(kB));
}

// The encoder goes on, so the next process has the very next packet.
TEST(End, OfTheInputIsTakenBackByAnExactSpliceButNotTheOrganizers) {
  for (const Duration keyframe_interval : {1s, 5s}) {
    for (const bool ordered : {false, true}) {
      Show show{{.input_lag = {0s, 7s}, .keyframe_interval = keyframe_interval}};
      show.start(kA);
      show.run_for(12s);
      ordered ? press_end(show, kA) : close_input(show, kA);
      ASSERT_TRUE(tend_end(show, kA, 1s));
      Disk disk = show.machine(kA).disk;
      disk.notes.add(NoteKind::kEnd, disk.segments.rbegin()->first);
      disk.notes.add(NoteKind::kTime, wall_clock_at(show.agenda.now()).time_since_epoch() / 1ms);
      show.run_for(1s);
      show.kill(kA);
      show.restart(kB, disk);
      show.run_for(10s);
      ASSERT_TRUE(show.acts(kB) && show.holds_every_frame(kB, 50));
      EXPECT_EQ(catalog_of(show.machine(kB).disk).events().size(), ordered ? 2 : 1);
    }
  }
}

// As run_origin does, which stays for its viewers after the end.
bool closes_its_input(Show& show, Host host, Duration span) {
  for (Duration time{}; time < span && !at(show, host).ends_elsewhere(show.agenda.now()); time += kStep)
    show.run_for(kStep);
  return at(show, host).ends_elsewhere(show.agenda.now());
}

TEST(End, OfOneServersInputDoesNotCloseThatOfAStandbyWhichWasAwayAndFindsItStillThere) {
  for (const Duration pause : {0s, 15s}) {
    Show show;
    show.open();
    show.cut(kB, {kA, kEtcd, kAudience});
    show.machine(kB).frozen = pause > 0s ? 1 : 0;
    close_input(show, kA);
    ASSERT_TRUE(tend_end(show, kA, 5s));
    show.run_for(pause);
    show.paths = {};
    show.machine(kB).frozen = 0;
    EXPECT_FALSE(closes_its_input(show, kB, 8s));
    show.kill(kA);
    EXPECT_FALSE(closes_its_input(show, kB, 8s));
    EXPECT_TRUE(show.acts(kB) && show.holds_every_frame(kB));
  }
}

TEST(End, OfOneServersInputWaitsOutAHiccupOfItsPartners) {
  for (const bool comes_back : {false, true}) {
    Show show;
    show.open();
    show.machine(kB).unfed = 1;
    close_input(show, kA);
    EXPECT_FALSE(tend_end(show, kA, 5s) || at(show, kB).ends_elsewhere(show.agenda.now()));
    show.machine(kB).unfed = comes_back ? 0 : 1;
    EXPECT_NE(tend_end(show, kA, 8s), comes_back);
    EXPECT_NE(closes_its_input(show, kB, 1s), comes_back);
    EXPECT_EQ(show.acts(kB), comes_back);
  }
}

TEST(End, ThatOnlyAStandbyHasWrittenDoesNotAccountForTheOriginsTerm) {
  Show show;
  show.open();
  show.kill(kA);
  press_end(show, kB);
  ASSERT_TRUE(tend_end(show, kB, 5s));
  show.run_for(1s);
  EXPECT_TRUE(show.machine(kB).disk.notes.find(NoteKind::kOpen, 1));
}

TEST(End, IsWrittenByTheOriginTooIfItsStandbyWasFirst) {
  Show show{{.latency = 40ms}};
  show.open();
  press_end(show, kB);
  while (!at(show, kA).ends_elsewhere(show.agenda.now())) show.run_for(kStep);
  close_input(show, kA);
  ASSERT_TRUE(tend_end(show, kA, 1s));
  show.run_for(1s);
  EXPECT_TRUE(show.etcd.record.ended && show.etcd.record.ending == standby::Ending::kStored);
}

TEST(End, ThatTheOriginHasStoredIsNotRepeatedByAStandbyWhichReachesOnlyEtcd) {
  Show show;
  show.open();
  show.cut(kA, {kB});
  show.run_for(5s);
  for (const Host host : {kA, kB}) press_end(show, host);
  ASSERT_TRUE(tend_end(show, kB, 1s));
  EXPECT_FALSE(tend_end(show, kA, 10s));
  EXPECT_EQ(show.checkers.terms().size(), 2);
  ASSERT_TRUE(at(show, kA).dismissal());
  show.paths = {};
  show.run_for(300ms);
  EXPECT_FALSE(at(show, kA).dismissal()) << "it stays for the copies";
  show.run_for(5s);
  EXPECT_TRUE(at(show, kA).dismissal());
}

TEST(End, AStandbyHasItsTimeOnDiskBeforeItLeaves) {
  for (const bool has_link : {true, false}) {
    Show show{{.disk_time = 50ms}};
    show.open();
    for (const Host host : {kA, kB}) close_input(show, host);
    show.run_for(500ms);
    if (!has_link) show.cut(kA, {kB}, Paths::kTcp);
    ASSERT_TRUE(tend_end(show, kA, 1s));
    const EventTime ended = wall_clock_at(show.agenda.now());
    at(show, kA).member().copier().note_term({NoteKind::kTime, ended.time_since_epoch() / 1ms});
    for (int i = 0; i < 1000 && !at(show, kB).dismissal(); ++i) show.run_for(kStep);
    ASSERT_TRUE(at(show, kB).dismissal());
    EXPECT_EQ(show.machine(kB).disk.notes.times_of_ends(), std::set{ended}) << has_link;
  }
}

TEST(End, LeavesTheNextEventUnmarkedThoughOnlyOneServerIsStartedForIt) {
  Show show;
  show.open();
  for (const Host host : {kA, kB}) press_end(show, host);
  show.run_for(500ms);
  ASSERT_TRUE(tend_end(show, kA, 1s));
  at(show, kA).member().copier().note_end(show.machine(kA).disk.segments.rbegin()->first);
  show.run_for(3s);
  for (const Host host : {kA, kB}) show.kill(host);
  show.start(kA);
  show.run_for(5s);
  const std::size_t published = show.checkers.published();
  show.machine(kA).unfed = 0;
  show.run_for(10s);
  ASSERT_GT(show.checkers.published(), published);
  EXPECT_TRUE(only_awaits_partner(show.machine(kA).disk));
  show.expect_proof_with_partner(kA);
}

// B has replaced A, and is down too. End is pressed at A, which is back but lacks B's part.
SegmentId end_at_an_unfit_server(Show& show) {
  show.open();
  show.kill(kA);
  show.run_for(5s);
  show.kill(kB);
  show.machine(kA).unfed = 1;
  show.start(kA);
  show.run_for(3s);
  press_end(show, kA);
  EXPECT_FALSE(tend_end(show, kA, 3s));
  return show.machine(kB).disk.segments.rbegin()->first;
}

TEST(End, ThatNobodyCouldStoreIsStoredByTheServerThatBeginsTheNextEvent) {
  for (const Host first : {kA, kB}) {
    Show show;
    const SegmentId last = end_at_an_unfit_server(show);
    show.kill(kA);
    show.machine(kA).unfed = 0;
    show.machine(1 - first).unfed = 1;
    for (const Host host : {kA, kB}) show.start(host);
    show.run_for(15s);
    ASSERT_TRUE(show.acts(first));
    for (const Host host : {kA, kB}) {
      const Disk& disk = show.machine(host).disk;
      EXPECT_EQ(disk.notes.ends, std::set{last});
      EXPECT_EQ(disk.segments.upper_bound(last)->second.joint, Joint::kFollowsEnd);
      EXPECT_TRUE(is_proved(disk));
    }
  }
}

TEST(End, ThatIsOwedOutlastsAWinnerThatDiesAndIsNotThatOfTheNextEvent) {
  for (const Duration life : {0ms, 100ms, 300ms, 1000ms, 5000ms}) {
    Show show;
    const SegmentId last = end_at_an_unfit_server(show);
    const EventTime pressed = show.etcd.record.end_time;
    show.kill(kA);
    show.machine(kA).unfed = 0;
    show.start(kB);
    for (int i = 0; i < 10'000 && show.etcd.record.ended; ++i) show.run_for(kStep);
    show.run_for(life);
    show.restart(kB, show.machine(kB).disk);
    show.start(kA);
    show.run_for(15s);
    for (const Host host : {kA, kB}) {
      EXPECT_EQ(show.machine(host).disk.notes.ends, std::set{last});
      EXPECT_EQ(show.machine(host).disk.notes.times_of_ends(), std::set{pressed});
    }
  }
}

TEST(End, ThatTheOriginWroteToEtcdAsItDiedIsStoredAtItsNextStart) {
  Show show;
  show.open();
  press_end(show, kA);
  show.run_for(500ms);
  for (const Host host : {kA, kB}) show.kill(host);
  const SegmentId last = show.machine(kA).disk.segments.rbegin()->first;
  show.start(kA);
  show.run_for(10s);
  EXPECT_EQ(show.machine(kA).disk.notes.ends, std::set{last});
  EXPECT_TRUE(only_awaits_partner(show.machine(kA).disk));
  show.expect_proof_with_partner(kA);
}

TEST(End, ThatIsStoredSoLateDoubtsAnOriginThatIsStillAway) {
  Show show;
  show.open();
  show.kill(kA);
  show.run_for(5s);
  show.kill(kB);
  standby::Record record = show.etcd.record;
  record.ended = true;
  record.ending = standby::Ending::kUnseen;
  show.restore_etcd(record);
  show.start(kB);
  show.run_for(10s);
  ASSERT_EQ(show.machine(kB).disk.notes.ends.size(), 1);
  EXPECT_TRUE(has_holes(show.machine(kB).disk));
  show.start(kA);
  show.run_for(10s);
  EXPECT_TRUE(is_proved(show.machine(kB).disk));
}

// B begins the next show without its partner, in the last term's numbers, and is then restarted with it.
Disk after_a_lone_start(Duration later) {
  Show show;
  end_at_an_unfit_server(show);
  show.kill(kA);
  show.run_for(later);
  Disk disk = show.machine(kB).disk;
  const Segment last = disk.segments.rbegin()->second;
  Segment lone = last;
  lone.born = show.etcd.record.end_time + later;
  lone.id = number_limit(lone.born, last.run.term);
  lone.previous = last.id;
  lone.joint = Joint::kRestarts;
  disk.segments.emplace(lone.id, lone);
  show.swap_disk(kB, disk);
  show.start(kB);
  show.run_for(10s);
  EXPECT_TRUE(show.acts(kB));
  return show.machine(kB).disk;
}

TEST(End, ThatIsOwedIsNotStoredInsideALaterShow) {
  const Disk disk = after_a_lone_start(70s);
  const auto lone =
      std::ranges::find(disk.segments, Joint::kRestarts, [](const auto& each) { return each.second.joint; });
  ASSERT_NE(lone, disk.segments.end());
  EXPECT_EQ(disk.notes.ends.lower_bound(lone->first), disk.notes.ends.end());
  EXPECT_EQ(disk.notes.ends.size(), 1);
  const Catalog catalog = catalog_of(disk);
  EXPECT_EQ(catalog.holder_of(lone->second.previous)->event + 1, catalog.holder_of(lone->first)->event);
}

TEST(End, ThatIsOwedPartsAShowThatBeganWithinSeconds) {
  EXPECT_EQ(catalog_of(after_a_lone_start(5s)).events().size(), 2);
}

TEST(End, IsStoredAfterTheNotesThatItIsJudgedBy) {
  standby::Copier copier{{}, {}};
  copier.note_end(100);
  copier.note_term({NoteKind::kOpen, 90, 1});
  EXPECT_EQ(std::get<Note>(copier.poll(kStart, {}).value()).kind, NoteKind::kOpen);
}

TEST(End, ViewersAreNotSentHomeWhileAStandbyThatCannotTakeOverHasInput) {
  for (const bool recovers : {true, false}) {
    Show show;
    show.open();
    show.cut(kB, {kEtcd});
    show.run_for(3s);
    close_input(show, kA);
    ASSERT_FALSE(tend_end(show, kA, 70s) || at(show, kA).gives_up(show.agenda.now()));
    EXPECT_THAT(show.diary(), ::testing::Contains(::testing::HasSubstr("cannot reach etcd")));
    recovers ? void(show.paths = {}) : close_input(show, kB);
    EXPECT_NE(tend_end(show, kA, 5s), recovers);
    EXPECT_EQ(show.acts(kB) && show.holds_every_frame(kB), recovers);
  }
}

// Nothing tells it from a standby that is dead, and then the end of the input must end the event.
TEST(KnownIssue, ViewersAreSentHomeThoughAStandbyThatIsAwayHasInput) {
  Show show;
  show.open();
  show.cut(kB, {kA, kEtcd, kAudience});
  show.run_for(3s);
  close_input(show, kA);
  known_issue([&] { EXPECT_FALSE(tend_end(show, kA, 40s)); });
}

TEST(End, IsPublishedByTheStandbyIfTheOriginsDiskHangsJustBefore) {
  Show show;
  show.open();
  show.machine(kA).hung = 1;
  show.run_for(200ms);
  for (const Host host : {kA, kB}) close_input(show, host);
  EXPECT_TRUE(tend_end(show, kB, 5s));
}

}  // namespace
}  // namespace mixcast::lab::failover
