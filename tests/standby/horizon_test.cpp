// How much of its archive each server lets the audience rewind into.

#include "tests/standby/show.h"

namespace mixcast::lab::failover {
namespace {

class HorizonOfAPair : public ::testing::Test, protected Show {
 protected:
  HorizonOfAPair() : Show({.length = 4min}) { open(); }

  Horizon horizon(Host host) { return machine(host).server->partnership().member().horizon(); }
  Duration age(EventTime time) { return wall_clock_at(agenda.now()) - time; }
  void expect_both_live() {
    for (const Host host : {kA, kB}) {
      EXPECT_LT(age(horizon(host).published.born), 300ms) << host;
      EXPECT_LT(age(horizon(host).settled), 300ms) << host;
      EXPECT_FALSE(horizon(host).may_lack_event) << host;
    }
  }
};

TEST_F(HorizonOfAPair, StandsStillWhileThePrimaryMayNotPublish) {
  expect_both_live();
  etcd.down = 1;
  cut(kA, {kB});
  run_for(8s);
  ASSERT_LT(age(machine(kA).server->state().stored.born), 1s);
  for (const Host host : {kA, kB}) EXPECT_GT(age(horizon(host).published.born), 7900ms) << host;
  etcd.down = 0;
  paths = {};
  run_for(15s);
  expect_both_live();
}

TEST_F(HorizonOfAPair, WhatIsOnOneDiskSettlesOnceNoSuccessorCouldHaveItsInput) {
  kill(kB);
  run_for(1min);
  EXPECT_LT(age(horizon(kA).published.born), 300ms);
  EXPECT_GT(age(horizon(kA).settled), 59s);
  run_for(2min);
  EXPECT_GT(age(horizon(kA).settled), 2min);
  EXPECT_LT(age(horizon(kA).settled), 150s);

  etcd.down = 1;
  run_for(1s);
  const EventTime settled = horizon(kA).settled;
  run_for(5s);
  EXPECT_EQ(horizon(kA).settled, settled) << "it may have been replaced";
}

TEST_F(HorizonOfAPair, IsUnknownAtARestartedServerUntilThatHasCaughtUp) {
  kill(kA);
  run_for(20s);
  cut(kA, {kB}, Paths::kTcp);
  start(kA);
  for (Duration waited{}; waited < 5s; waited += 1ms) {
    run_for(1ms);
    ASSERT_TRUE(horizon(kA).may_lack_event) << waited.count();
  }
  EXPECT_EQ(horizon(kA).published.number, 0);
  paths = {};
  run_for(30s);
  expect_both_live();
}

}  // namespace
}  // namespace mixcast::lab::failover
