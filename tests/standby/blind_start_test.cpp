// A server that finds etcd empty, and hears no partner, cannot know whether the event began without it.

#include "lab/failover/schedule.h"
#include "tests/standby/show.h"

namespace mixcast::lab::failover {
namespace {

using ::testing::IsEmpty;

constexpr Host kC = 2;

bool exports(Show& show, Host host) {
  const Disk& disk = show.machine(host).disk;
  return !has_holes(disk) && disk.vouched_until > show.agenda.now();
}

// That server publishes with no witness and dies, and etcd is wiped.
void run_unseen(Show& show, Host host) {
  show.cut(host, {kAudience});
  show.start(host);
  show.run_for(5s);
  ASSERT_TRUE(show.acts(host));
  show.kill(host);
  show.run_for(1s);
  show.restore_etcd({});
}

void restart_and_act(Show& show, Host host) {
  show.kill(host);
  show.start(host);
  show.run_for(12s);
  ASSERT_TRUE(show.acts(host));
}

TEST(BlindStart, TheDoubtOutlastsARestart) {
  Show show;
  run_unseen(show, kB);
  show.machine(kA).unfed = 1;
  show.start(kA);
  show.run_for(4s);
  show.machine(kA).unfed = 0;
  restart_and_act(show, kA);
  EXPECT_FALSE(exports(show, kA));
}

TEST(BlindStart, TheDoubtPassesToASuccessorWhileAThirdServerIsAway) {
  Show show{{.servers = 3}};
  run_unseen(show, kC);
  show.open();
  show.ask(kA, standby::Request::kHandOver);
  show.run_for(5s);
  ASSERT_TRUE(show.acts(kB));
  for (const Host host : {kA, kB}) EXPECT_FALSE(exports(show, host));
}

TEST(BlindStart, AnEarlierEventOnTheDiskDoesNotSettleTheDoubt) {
  Show show;
  show.open();
  show.machine(kA).unfed = show.machine(kB).unfed = 1;
  show.run_for(1s);
  show.end_event(kA);
  standby::Member& member = show.machine(kA).server->partnership().member();
  member.copier().note_end(member.state().stored.number);
  show.run_for(1s);
  for (const Host host : {kA, kB}) show.kill(host);
  show.machine(kA).unfed = show.machine(kB).unfed = 0;
  run_unseen(show, kB);
  restart_and_act(show, kA);
  EXPECT_FALSE(exports(show, kA));
}

TEST(BlindStart, APartnerThatWasHeardOnceSettlesTheDoubtForGood) {
  Show show;
  show.machine(kA).unfed = show.machine(kB).unfed = 1;
  show.start(kA);
  show.run_for(4s);
  show.start(kB);
  show.run_for(1s);
  show.kill(kB);
  show.run_for(1s);
  show.machine(kA).unfed = 0;
  restart_and_act(show, kA);
  EXPECT_TRUE(exports(show, kA));
}

// B has read 3 s more than A when etcd is wiped. B is then elected unheard, and publishes them.
void publish_earlier_input_unheard(Show& show) {
  show.cut(kB, {kA, kEtcd, kAudience});
  show.start(kB);
  show.run_for(3s);
  show.start(kA);
  show.run_for(12s);
  ASSERT_TRUE(show.acts(kA));
  show.paths = {};
  show.cut(kB, {kA, kAudience});
  show.machine(kA).frozen = 1;
  show.run_for(100ms);
  show.restore_etcd({});
  show.run_for(3s);
  ASSERT_TRUE(show.holds_every_frame(kB));
  show.kill(kB);
  show.run_for(100ms);
  show.restore_etcd({});
  show.machine(kA).frozen = 0;
  show.run_for(3s);
}

TEST(BlindStart, EtcdThatForgetsBeforeAPartnerIsHeardPutsTheBeginningInDoubt) {
  for (const bool loses_disk : {true, false}) {
    Show show;
    publish_earlier_input_unheard(show);
    if (loses_disk) show.swap_disk(kB, {});
    show.heal_and_check();
    ASSERT_EQ(show.holds_every_frame(kA), !loses_disk);
    for (const Host host : {kA, kB}) EXPECT_EQ(exports(show, host), !loses_disk);
  }
}

TEST(EmptyDisk, WaitsForWhatAPartnersHangingDiskHasYetToStore) {
  EXPECT_THAT(run_schedule(200004232, Sabotage::kNone, true)->checkers.violations(), IsEmpty());
}

TEST(BlindStart, SchedulesThatBeginAgainWithoutAPartnerBreakNoPromise) {
  for (const int seed : {130003284, 130004532})
    EXPECT_THAT(run_schedule(seed, Sabotage::kNone, true)->checkers.violations(), IsEmpty())
        << "mixcast-lab failover --harsh --count 1 --seed " << seed;
}

}  // namespace
}  // namespace mixcast::lab::failover
