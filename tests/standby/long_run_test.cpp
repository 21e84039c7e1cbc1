// Numbers rise far slower than the clock, and nothing may take them for a time or a term.

#include "protocol/tracking/announcer/run_start.h"
#include "tests/standby/show.h"

namespace mixcast::lab::failover {
namespace {

// B acts in term 2. The input begins after `wait`.
struct LateShow : Show {
  explicit LateShow(Duration wait) : Show({.input_lag = {wait, wait}}) {
    for (const Host host : {kB, kA}) {
      start(host);
      run_for(4s);
    }
  }
  void skip_to(Duration time) { agenda.skip(kStart + time - agenda.now()); }
};

TEST(LongRun, APairThatWasStartedTheDayBeforeCanBeRestartedAndOpensNoTermThatNobodyHad) {
  for (const Duration wait : {27h, 30h}) {
    LateShow show{wait};
    show.skip_to(wait - 5s);
    show.run_for(10s);
    ASSERT_EQ(show.status(kB).term, 2);
    for (const Host host : {kA, kB}) show.kill(host);
    show.run_for(2s);
    show.heal_and_check();
    EXPECT_FALSE(show.machine(kA).disk.notes.find(NoteKind::kOpen, 1));
  }
}

TEST(LongRun, NumbersDoNotJumpInAShowAfter26Hours) {
  LateShow show{26h - 10s};
  show.skip_to(26h - 10s);
  show.run_for(8s);
  EXPECT_LT(show.pause_in(10s), 500ms);
  const auto& segments = show.machine(kB).disk.segments;
  EXPECT_EQ(segments.rbegin()->first - segments.begin()->first + 1, std::ssize(segments));
  EXPECT_TRUE(show.holds_every_frame(kA));
  show.heal_and_check();
  EXPECT_EQ(show.checkers.terms().size(), 1);
}

TEST(LongRun, AnOriginStaysAboveALowerTermThatBeganADayLater) {
  LateShow show{26h};
  show.skip_to(26h);
  show.run_for(5s);
  show.cut(kB, {kA, kEtcd, kAudience});
  show.cut(kA, {kAudience});
  show.restore_etcd({});
  show.restart(kA, {});
  show.run_for(8s);
  ASSERT_TRUE(show.acts(kA) && show.status(kA).term == 1);
  const SegmentId blind = show.machine(kA).disk.segments.rbegin()->first;
  ASSERT_GT(blind, show.machine(kB).disk.segments.rbegin()->first);
  show.kill(kA);  // So that no tracker hears of its run.
  show.paths = {};
  show.run_for(3s);
  show.heal_and_check();
  EXPECT_TRUE(is_new_term(blind, show.machine(kB).disk.segments.rbegin()->first));
}

// A sound check while etcd is down, which is back after `wait`.
bool is_published_in_one_term(Duration wait) {
  Show show;
  show.etcd.down = 1;
  for (const Host host : {kA, kB}) show.start(host);
  show.run_for(5s);
  show.machine(kA).unfed = show.machine(kB).unfed = 1;
  show.run_for(1s);
  show.agenda.skip(wait);
  show.etcd.down = 0;
  show.run_for(10s);
  return show.checkers.published() > 0 && show.checkers.terms().size() == 1;
}

TEST(LongRun, InputThatHasWaitedForHoursDeposesNobody) { EXPECT_TRUE(is_published_in_one_term(2h)); }

TEST(LongRun, InputThatHasWaitedOverThirteenHoursDeposesNobody) {
  EXPECT_TRUE(is_published_in_one_term(15h));
}

constexpr EventTime kBegan{1'800'000'000s};

TEST(LongRun, AReceiptOfSuchANumberPutsNoClockInDoubt) {
  const EventTime now = kBegan + 27h;
  const tracking::Testimony told{.at = kStart,
                                 .wall_clock = now,
                                 .beacon = Beacon{.first_segment = number_limit(kBegan, 2), .term = 2},
                                 .receipt = mixcast::Receipt{number_limit(kBegan, 2) + 100, now - 1s}};
  EXPECT_EQ(tracking::choose_run_start(kStart, {&told, 1}, {.wall_clock = now}), now + 1ms);
}

}  // namespace
}  // namespace mixcast::lab::failover
