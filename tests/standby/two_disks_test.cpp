// Nothing is published before it is on two disks, unless etcd has recorded that the origin is alone.

#include "tests/standby/show.h"

namespace mixcast::lab::failover {
namespace {

using standby::Request;
using ::testing::HasSubstr;

TEST(TwoDisks, WhatWasPublishedOutlivesTheOriginsMachineThoughTheLinkForCopiesWasDown) {
  for (const Duration down : {50ms, 200ms, 3000ms}) {
    Show show{{.latency = 10ms}};
    show.open();
    show.cut(kA, {kB}, Paths::kTcp);
    EXPECT_LT(show.pause_in(down), 200ms);
    EXPECT_FALSE(show.status(kA).one_disk);
    show.kill(kA);
    show.swap_disk(kA, {});
    EXPECT_EQ(show.checkers.destroyed(), 0) << to_ms(down);
    show.run_for(3s);
    show.heal_and_check();
    for (const Host host : {kA, kB}) EXPECT_TRUE(show.holds_every_frame(host));
  }
}

TEST(TwoDisks, APartnerThatGetsOnlyNewSegmentsIsGrantedNoHandover) {
  Show show;
  show.open();
  show.cut(kA, {kB}, Paths::kTcp);
  show.run_for(2s);
  show.ask(kA, Request::kHandOver);
  EXPECT_LT(show.pause_in(4s), 2 * kFrameTime);
  EXPECT_TRUE(show.acts(kA) && !show.ready(kB));
  show.heal_and_check();
}

TEST(TwoDisks, TheLeaveIsRecordedFirstOutlastsEtcdAndIsGivenUpWhenThePartnerIsBack) {
  Show show;
  show.open();
  ASSERT_EQ(show.etcd.record.alone_from, 0);
  show.kill(kB);
  EXPECT_LT(show.pause_in(400ms), 2 * kFrameTime);
  EXPECT_NE(show.etcd.record.alone_from, 0);
  EXPECT_TRUE(show.status(kA).one_disk);

  show.etcd.down = 1;
  EXPECT_LT(show.pause_in(10s), 2 * kFrameTime);
  show.start(kB);
  show.run_for(5s);
  EXPECT_FALSE(show.status(kA).one_disk);
  show.etcd.down = 0;
  show.run_for(1s);
  EXPECT_EQ(show.etcd.record.alone_from, 0);
  show.heal_and_check();
}

TEST(TwoDisks, ALeaveThatWasGivenUpIsNotUsedAgainThoughEtcdHasNotHeardOfThat) {
  Show show;
  show.open();
  show.kill(kB);
  show.run_for(1s);
  show.etcd.down = 1;
  show.start(kB);
  show.run_for(5s);
  show.kill(kB);
  EXPECT_GT(show.pause_in(3s), 2900ms);
  show.etcd.down = 0;
  show.heal_and_check();
}

TEST(TwoDisks, WithNeitherPartnerNorEtcdTheInputIsKeptUntilOneAnswersOrTheOrganizerOrders) {
  for (const std::string_view cure : {"partner", "etcd", "order"}) {
    SCOPED_TRACE(cure);
    Show show;
    show.open();
    show.etcd.down = 1;
    show.kill(kB);
    show.run_for(100ms);
    const std::size_t published = show.checkers.published();
    show.run_for(10s);
    EXPECT_EQ(show.checkers.published(), published);
    EXPECT_THAT(show.status(kA).withheld.value_or(""), HasSubstr("--force"));

    if (cure == "partner") show.start(kB);
    if (cure == "etcd") show.etcd.down = 0;
    if (cure == "order") show.ask(kA, Request::kForce);
    show.run_for(2s);
    EXPECT_LT(show.pause_in(2s), 2 * kFrameTime);
    EXPECT_FALSE(show.status(kA).withheld);
    EXPECT_GE(show.checkers.published() + 1, show.machine(kA).disk.segments.size());
    show.etcd.down = 0;
    show.heal_and_check();
    EXPECT_TRUE(show.holds_every_frame(kA));
  }
}

TEST(TwoDisks, AnOriginThatWasCutOffPublishesNoSecondVersionWhenItsCopiesComeThrough) {
  Show show;
  show.open();
  show.cut(kA, {kB, kEtcd, kAudience});
  show.run_for(2s);
  ASSERT_TRUE(show.acts(kA) && show.acts(kB));
  const SegmentId cut_off = show.machine(kA).disk.segments.rbegin()->first;
  show.paths = {};
  show.cut(kA, {kEtcd});
  show.run_for(5s);
  EXPECT_TRUE(show.machine(kB).disk.segments.contains(cut_off));
  EXPECT_FALSE(show.checkers.was_published(cut_off));
  show.heal_and_check();
}

TEST(TwoDisks, AHandoverPublishesEveryFrame) {
  for (Duration phase = 0ms; phase < kFrameTime; phase += 2 * kStep) {
    Show show{{.latency = 10ms, .disk_time = 50ms}};
    show.open();
    show.run_for(phase);
    show.ask(kA, Request::kHandOver);
    show.run_for(3s);
    ASSERT_TRUE(show.acts(kB));
    const auto& played = show.checkers.played();
    EXPECT_EQ(played.back() - played.front() + 1, std::ssize(played));
  }
}

TEST(TwoDisks, AHandoverBetweenSlowDisksPublishesEveryFrame) {
  Show show{{.latency = 10ms, .disk_time = 200ms}};
  show.open();
  show.ask(kA, Request::kHandOver);
  show.run_for(4s);
  ASSERT_TRUE(show.acts(kB));
  const auto& segments = show.machine(kB).disk.segments;
  EXPECT_EQ(segments.rbegin()->first - segments.begin()->first + 1, std::ssize(segments));
}

TEST(TwoDisks, AWinnerFirstFetchesWhatAThirdServerConfirmed) {
  constexpr Host kC = 2;
  Show show{{.servers = 3}};
  show.open();
  show.start(kC);
  show.run_for(3s);
  show.cut(kC, {kEtcd});
  show.cut(kA, {kB}, Paths::kCopies);
  show.run_for(2s);
  show.kill(kA);
  while (!show.acts(kB)) show.run_for(kStep);
  EXPECT_TRUE(show.machine(kB).disk.segments.contains(show.machine(kC).disk.segments.rbegin()->first));
  show.heal_and_check();
}

TEST(TwoDisks, AThirdServerThatHearsOfNoTakeoverDoesNotLetTheOldOriginGoOnPublishing) {
  constexpr Host kC = 2;
  Show show{{.servers = 3}};
  show.open();
  show.start(kC);
  show.run_for(3s);
  for (const Host host : {kA, kC}) show.cut(host, {kB, kEtcd, kAudience});
  show.run_for(5s);
  const auto publishes = [&](Host host) {
    const SegmentId newest = show.machine(host).disk.segments.rbegin()->first;
    show.run_for(1s);
    return show.acts(host) && show.checkers.was_published(newest);
  };
  EXPECT_FALSE(publishes(kA));
  EXPECT_TRUE(publishes(kB));
  show.heal_and_check();
}

TEST(TwoDisks, AServerThatWasLeftOutWaitsForASilentThirdOrAnOrder) {
  constexpr Host kC = 2;
  Show show{{.servers = 3}};
  show.open();
  show.start(kC);
  show.run_for(3s);
  show.cut(kA, {kB}, Paths::kCopies);
  show.run_for(2s);
  for (const Host host : {kA, kC}) show.cut(host, {kB, kEtcd, kAudience});
  show.run_for(8s);
  EXPECT_FALSE(show.acts(kB));
  EXPECT_TRUE(show.status(kB).no_fit_server);
  show.ask(kB, Request::kForce);
  show.run_for(2s);
  EXPECT_TRUE(show.acts(kB));
  show.heal_and_check();
}

TEST(TwoDisks, OfThreeServersAnyOneMayFail) {
  for (const Host host : {0, 1, 2}) {
    Show show{{.servers = 3}};
    show.open();
    show.start(2);
    show.run_for(3s);
    show.kill(host);
    EXPECT_LT(show.pause_in(6s), host == kA ? 2500ms : 2 * kFrameTime) << host;
    for (const Host each : {0, 1, 2}) EXPECT_TRUE(each == host || !show.status(each).one_disk);
  }
}

TEST(TwoDisks, AnOldLeaveThatARollbackOfEtcdBringsBackMustBeWrittenAgain) {
  standby::Clearance clearance;
  const standby::State own{.role = standby::Role::kActing, .term = 1, .stored{.number = 9}};
  const std::array partners{standby::Partner{address_of(kB)}};
  const standby::Record current{.term = 1, .revision = 20};
  clearance.begin_term(current, own, partners);
  clearance.advance(kStart, own, current, partners);
  standby::Record restored{.term = 1, .revision = 5, .alone_from = 10, .without = clearance.without()};
  clearance.advance(kStart, own, restored, partners);
  EXPECT_TRUE(clearance.asks_leave());
  ++restored.revision;
  clearance.advance(kStart, own, restored, partners);
  EXPECT_TRUE(clearance.alone());
}

TEST(Clearance, ASegmentThatWaitsLongKeepsItsMedia) {
  standby::Clearance clearance;
  for (SegmentId id = 1; id <= 100; ++id) {
    clearance.add(kStart + id * 1s, {.id = id, .media = Bytes(1 << 20)});
    EXPECT_EQ(clearance.waiting().front().segment.media.empty(), id > 64);
  }
}

TEST(TwoDisks, AWriteFromBeforeEtcdWasWipedDoesNotTakeALeaveBack) {
  Show show;
  show.start(kA);
  show.start(kB);
  show.run_for(5s);
  show.etcd.down = 1;
  show.run_for(2s);
  show.etcd.down = 0;
  const auto is_write = [](const standby::EtcdCall& call) { return call.swap.revision > 0; };
  const auto late = std::ranges::find_if(show.etcd.unanswered, is_write);
  ASSERT_NE(late, show.etcd.unanswered.end());
  show.restore_etcd({});
  show.kill(show.acts(kA) ? kB : kA);
  while (show.etcd.record.revision < late->swap.revision) show.run_for(kStep);
  ASSERT_NE(show.etcd.record.alone_from, 0);
  EXPECT_NE(show.etcd.serve(*late).alone_from, 0);
}

}  // namespace
}  // namespace mixcast::lab::failover
