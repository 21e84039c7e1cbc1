// An export fails at a gap in which a partner may have published unheard, whatever etcd says afterwards.

#include "lab/failover/schedule.h"
#include "media/skew.h"
#include "tests/standby/show.h"

namespace mixcast::lab::failover {
namespace {

using ::testing::IsEmpty;

// B takes over and dies, and etcd is restored to what A last saw of it.
void run_forgotten_term(Show& show) {
  show.run_for(100ms);
  const standby::Record backup = show.etcd.record;
  show.run_for(5s);
  ASSERT_TRUE(show.acts(kB));
  show.kill(kB);
  show.run_for(1s);
  show.restore_etcd(backup);
}

void expect_hole_until_partner_is_back(Show& show) {
  ASSERT_TRUE(show.acts(kA));
  ASSERT_FALSE(show.holds_every_frame(kA));
  EXPECT_TRUE(has_holes(show.machine(kA).disk));
  show.etcd.down = 0;
  show.heal_and_check();
  EXPECT_TRUE(is_proved(show.machine(kA).disk));
}

TEST(CutOff, IsNotedAgainAfterThePartnersHaveMetInTheSameOutageOfEtcd) {
  Show show;
  show.open();
  show.etcd.down = 1;
  show.kill(kB);
  show.run_for(2s);
  show.start(kB);
  show.run_for(8s);
  ASSERT_THAT(show.machine(kA).disk.notes.cuts_off(), IsEmpty());
  show.cut(kA, {kB, kEtcd, kAudience});
  show.machine(kA).unfed = 1;
  show.etcd.down = 0;
  show.run_for(6s);
  ASSERT_TRUE(show.acts(kB));
  show.machine(kA).unfed = 0;
  show.run_for(3s);
  expect_hole_until_partner_is_back(show);
}

TEST(CutOff, AStandbyMayHaveWhatOurInputLacksLongAfterItsLastWord) {
  Show show;
  show.open();
  show.cut(kB, {kA, kEtcd, kAudience});
  show.run_for(20s);
  EXPECT_TRUE(only_awaits_partner(show.machine(kA).disk));
  show.machine(kA).unfed = 1;
  show.run_for(3s);
  show.machine(kA).unfed = 0;
  show.run_for(3s);
  ASSERT_FALSE(show.holds_every_frame(kA));
  EXPECT_TRUE(awaits_partner(show.machine(kA).disk));
  show.heal_and_check();
  EXPECT_TRUE(is_proved(show.machine(kA).disk));
}

TEST(CutOff, AStandbyWhoseHeartbeatsComeWithoutItsCopiesIsNotHeard) {
  for (const bool disk_hangs : {false, true}) {
    Show show;
    show.open();
    ASSERT_TRUE(is_proved(show.machine(kA).disk));
    if (disk_hangs) show.machine(kB).hung = 1;
    if (!disk_hangs) show.cut(kA, {kB}, Paths::kCopies);
    show.run_for(15s);
    EXPECT_TRUE(awaits_partner(show.machine(kA).disk)) << disk_hangs;
    show.machine(kB).hung = 0;
    show.paths = {};
    show.run_for(15s);
    EXPECT_TRUE(is_proved(show.machine(kA).disk)) << disk_hangs;
  }
}

TEST(CutOff, AServerThatRestartsAloneDoubtsTheTimeThatItWasDown) {
  Show show;
  show.open();
  show.kill(kA);
  show.cut(kB, {kAudience});  // So no viewer tells of its term.
  run_forgotten_term(show);
  show.start(kA);
  show.run_for(6s);
  expect_hole_until_partner_is_back(show);
}

TEST(CutOff, ANoteWithAnEndDoubtsNoLaterGap) {
  Show show;
  show.open();
  const EventTime since = wall_clock_at(show.agenda.now());
  show.run_for(15s);
  show.machine(kA).unfed = show.machine(kB).unfed = 1;
  show.run_for(2s);
  show.machine(kA).unfed = show.machine(kB).unfed = 0;
  show.run_for(3s);
  for (const Duration span : {2s, 16s}) {
    Note note{NoteKind::kCutOff, since.time_since_epoch() / 1ms};
    note.time = since + span;
    Disk disk = show.machine(kA).disk;
    disk.notes.add(note);
    EXPECT_EQ(has_holes(disk), span == 16s);
  }
}

TEST(CutOff, EtcdsAnswerEndsTheTimeInDoubt) {
  Show show;
  show.open();
  show.kill(kB);
  show.run_for(1s);
  show.cut(kA, {kEtcd});
  show.run_for(2s);
  ASSERT_FALSE(show.machine(kA).disk.notes.cuts_off().empty());
  show.paths = {};
  show.run_for(2s);
  EXPECT_TRUE(only_awaits_partner(show.machine(kA).disk));
  show.run_for(kMostSkew);
  show.stop_encoder();
  show.run_for(2s);
  show.machine(kA).unfed = 0;
  show.run_for(2s);
  EXPECT_TRUE(only_awaits_partner(show.machine(kA).disk));
  EXPECT_GT(show.machine(kA).disk.vouched_until, show.agenda.now());
  show.expect_proof_with_partner(kA);
}

TEST(CutOff, EtcdDoesNotSettleABreakOfAFewFrames) {
  Show show;
  show.open();
  show.cut(kA, {kB, kEtcd, kAudience});
  show.agenda.after(3s, [&] { show.machine(kA).unfed = 1; });
  show.agenda.after(3200ms, [&] { show.machine(kA).unfed = 0; });
  run_forgotten_term(show);
  show.paths = {};
  show.cut(kA, {kAudience});  // So no viewer tells of B's term.
  show.run_for(6s);
  expect_hole_until_partner_is_back(show);
}

TEST(CutOff, EtcdDoesNotSettleATimeWithoutInput) {
  Show show;
  show.open();
  show.cut(kA, {kB, kEtcd, kAudience});
  show.machine(kA).unfed = 1;
  run_forgotten_term(show);
  show.paths = {};
  show.machine(kA).unfed = 0;
  show.run_for(6s);
  expect_hole_until_partner_is_back(show);
}

TEST(CutOff, APartnerWithAnEmptyDiskSettlesNothingThatEtcdHasForgotten) {
  Show show{{.own_trackers = false}};
  show.open();
  show.kill(kA);
  show.cut(kB, {kAudience});
  run_forgotten_term(show);
  show.restore_etcd({});
  show.swap_disk(kB, {});
  show.heal_and_check();
  ASSERT_GT(show.checkers.destroyed(), 0);
  for (const Host host : {kA, kB}) EXPECT_TRUE(has_holes(show.machine(host).disk));
}

TEST(CutOff, SchedulesWithAnUnheardSuccessorBreakNoPromise) {
  for (const int seed : {6641401, 6642388, 91001194, 91005916, 91007372})
    EXPECT_THAT(run_schedule(seed)->checkers.violations(), IsEmpty())
        << "mixcast-lab failover --count 1 --seed " << seed;
}

TEST(CutOff, AStreamThatOutlivesEtcdAndTheStandbysDiskEndsWithoutADoubt) {
  for (const bool standby_returns : {false, true}) {
    Show show;
    show.open();
    show.kill(kB);
    show.swap_disk(kB, {});
    show.run_for(1s);
    show.restore_etcd({});
    show.run_for(10s);
    show.stop_encoder();
    show.run_for(3s);
    if (standby_returns) show.start(kB);
    show.run_for(10s);
    Disk disk = show.machine(kA).disk;
    disk.notes.add(end_note(disk.segments.rbegin()->first, wall_clock_at(show.agenda.now()), {}));
    ASSERT_TRUE(show.holds_every_frame(kA));
    EXPECT_TRUE(standby_returns ? is_proved(disk) : only_awaits_partner(disk)) << standby_returns;
  }
}

}  // namespace
}  // namespace mixcast::lab::failover
