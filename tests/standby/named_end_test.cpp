// Servers that know their events' numbers, as those of `mixcast broadcast` do.

#include "tests/standby/show.h"

namespace mixcast::lab::failover {
namespace {

struct NamedEnd : ::testing::Test, Show {
  Partnership& at(Host host) { return machine(host).server->partnership(); }
  void start_for(Host host, EventNumber event) {
    machine(host).unfed = 0;
    start(host);
    at(host).member().serve({.head{event, event - 1}});
  }
  void open_first() {
    start_for(kA, 1);
    run_for(2s);
    start_for(kB, 1);
    run_for(10s);
  }
  void press_end(Host host) {
    at(host).member().wish_end();
    machine(host).unfed = 1;
    at(host).end_input();
  }
  bool stores_end(std::initializer_list<Host> hosts) {
    for (Duration time{}; time < 10s; time += kStep) {
      run_for(kStep);
      for (const Host host : hosts) {
        if (!at(host).may_end()) continue;
        end_event(host);
        at(host).member().copier().note_end(at(host).member().state().stored.number);
        run_for(1s);
        return true;
      }
    }
    return false;
  }
};

TEST_F(NamedEnd, DoesNotEndTheNextEvent) {
  open_first();
  cut(kB, {kA, kEtcd, kAudience});
  run_for(1s);
  press_end(kA);
  ASSERT_TRUE(stores_end({kA}));
  kill(kA);
  start_for(kA, 2);
  paths = {};
  cut(kB, {kEtcd});
  run_for(5s);
  press_end(kB);
  run_for(3s);
  EXPECT_TRUE(acts(kA));
  EXPECT_FALSE(at(kA).member().wants_end());
}

TEST_F(NamedEnd, BindsAServerThatNeverSawItsEventRun) {
  start_for(kA, 1);
  run_for(8s);
  cut(kB, {kA, kEtcd, kAudience});
  start_for(kB, 1);
  run_for(5s);
  press_end(kA);
  ASSERT_TRUE(stores_end({kA}));
  kill(kA);
  const std::size_t published = checkers.published();
  paths = {};
  run_for(10s);
  EXPECT_EQ(checkers.published(), published);
  EXPECT_TRUE(at(kB).member().end_is_ordered());
}

TEST_F(NamedEnd, IsStoredThoughItComesBeforeAnyElection) {
  open_first();
  for (const Host host : {kA, kB}) kill(host);
  for (const Host host : {kA, kB}) {
    start_for(host, 1);
    press_end(host);
  }
  EXPECT_TRUE(stores_end({kA, kB}));
}

TEST_F(NamedEnd, AServerThatRestsHoldsNoOfficeAndCopiesTheNextEvent) {
  open_first();
  press_end(kA);
  ASSERT_TRUE(stores_end({kA}));
  at(kA).member().rest();
  const SegmentId last = at(kA).member().state().stored.number;
  kill(kB);
  start_for(kB, 2);
  run_for(10s);
  EXPECT_TRUE(acts(kB));
  EXPECT_FALSE(at(kB).member().wants_end());
  EXPECT_GT(at(kA).member().state().stored.number, last);
  EXPECT_THAT(ends_in_segments(machine(kA).disk), ::testing::ElementsAre(last));
}

}  // namespace
}  // namespace mixcast::lab::failover
