// Random schedules of faults, and proof that their checkers notice what they should.

#include "lab/failover/schedule.h"
#include "tests/standby/show.h"
#include "tests/support/known_issue.h"

namespace mixcast::lab::failover {
namespace {

using ::testing::Contains;
using ::testing::IsEmpty;
using ::testing::Key;

TEST(Failover, TheCheckersNoticeEachSabotage) {
  for (const auto& [sabotage, promise] : {std::pair{Sabotage::kDiskDropsCopies, Promise::kNothingLost},
                                          {Sabotage::kDiskDropsNotes, Promise::kExportWhole},
                                          {Sabotage::kDiskHidesAge, Promise::kOnlyFitActs}}) {
    std::uint64_t seed = 1;
    while (seed < 100 && !run_schedule(seed, sabotage)->checkers.violations().contains(promise)) ++seed;
    EXPECT_LT(seed, 100) << name_of(promise);
  }
}

TEST(Failover, TheCheckersNoticeAMomentThatIsPlayedTwice) {
  for (const Sabotage sabotage : {Sabotage::kNone, Sabotage::kViewerTakesAll}) {
    Show show{{.input_lag = {0s, 2s}, .sabotage = sabotage}};
    show.open();
    // Both publish for a while, B from its later input.
    show.cut(kA, {kB});
    show.run_for(400ms);
    show.cut(kA, {kEtcd});
    show.run_for(8s);
    EXPECT_EQ(show.checkers.violations().contains(Promise::kMomentOnce), sabotage != Sabotage::kNone);
  }
}

TEST(Failover, TheCheckersNoticeAnEventThatDoesNotRecover) {
  Show show;
  show.open();
  show.kill(kB);
  show.conclude();
  EXPECT_THAT(show.checkers.violations(), Contains(Key(Promise::kRecovers)));
}

TEST(Failover, TheCheckersExcuseOneDiskAfterAnOrderOnlyUntilThePartnerIsBack) {
  Show show;
  show.open();
  show.etcd.down = 1;
  show.kill(kB);
  show.run_for(2s);
  show.ask(kA, standby::Request::kForce);
  show.run_for(2s);
  show.etcd.down = 0;
  show.start(kB);
  show.run_for(8s);
  show.kill(kB);
  show.run_for(1s);
  ASSERT_THAT(show.checkers.violations(), IsEmpty());
  show.etcd.down = 1;
  show.etcd.alone_from.clear();  // As if it had never asked for leave.
  show.run_for(1s);
  EXPECT_THAT(show.checkers.violations(), Contains(Key(Promise::kTwoDisks)));
}

TEST(Failover, TheCheckersJudgeTheExportOfADiskThatHasHung) {
  Show show;
  show.open();
  show.machine(kB).hung = 1;
  show.run_for(3s);
  show.machine(kB).hung = 0;
  show.run_for(8s);
  ASSERT_THAT(show.checkers.violations(), IsEmpty());
  auto& segments = show.machine(kB).disk.segments;
  segments.erase(segments.begin(), std::next(segments.begin(), 50));
  segments.begin()->second.previous = 0;  // Or the export would notice.
  show.machine(kB).disk.notes = {};
  show.run_for(2s);
  EXPECT_THAT(show.checkers.violations(), Contains(Key(Promise::kExportWhole)));
}

class RandomFaults : public ::testing::TestWithParam<int> {};

TEST_P(RandomFaults, BreakNoPromise) {
  constexpr int kEach = 25;
  for (int seed = GetParam() * kEach; seed < (GetParam() + 1) * kEach; ++seed)
    EXPECT_THAT(run_schedule(seed)->checkers.violations(), IsEmpty())
        << "mixcast-lab failover --count 1 --seed " << seed;
}

INSTANTIATE_TEST_SUITE_P(Failover, RandomFaults, ::testing::Range(0, 12));

class HarshFaults : public ::testing::TestWithParam<int> {};

TEST_P(HarshFaults, BreakNoPromise) {
  constexpr int kEach = 25;
  for (int seed = 5000 + GetParam() * kEach; seed < 5000 + (GetParam() + 1) * kEach; ++seed)
    EXPECT_THAT(run_schedule(seed, Sabotage::kNone, true)->checkers.violations(), IsEmpty())
        << "mixcast-lab failover --harsh --count 1 --seed " << seed;
}

INSTANTIATE_TEST_SUITE_P(Failover, HarshFaults, ::testing::Range(0, 12));

TEST(Failover, ASuccessorDoesNotPublishAgainWhatCameBeforeABreakInItsInput) {
  EXPECT_THAT(run_schedule(36000904)->checkers.violations(), IsEmpty());
}

// Of several, so that a change which only reshuffles the schedules does not pass for a fix.
bool any_breaks(std::initializer_list<std::uint64_t> seeds, Promise promise) {
  return std::ranges::any_of(seeds, [&](std::uint64_t seed) {
    return run_schedule(seed, Sabotage::kNone, true)->checkers.violations().contains(promise);
  });
}

// Until that input reaches a published picture, nothing tells it from another encoder's.
TEST(KnownIssue, TimestampsThatBeginAgainMisleadASuccessorWhoseInputIsLate) {
  std::vector<std::string> found;
  for (const std::uint64_t seed : {32000053, 32000789, 93001151}) {
    const auto stage = run_schedule(seed, Sabotage::kNone, true);
    for (const auto& [promise, how] : stage->checkers.violations()) found.push_back(how);
  }
  EXPECT_THAT(found, ::testing::Each(::testing::EndsWith("and fails")));
  known_issue([&] { EXPECT_THAT(found, IsEmpty()); });
}

TEST(Failover, TimestampsThatBeginAgainRepeatNothingWhereAPictureWasShared) {
  EXPECT_FALSE(
      any_breaks({911500, 32001173, 35000136, 93001935, 120000787, 120001591}, Promise::kMomentOnce));
}

TEST(Failover, ALostRunFailsTheExportAtAGapThatItsOldInputMayHaveFilled) {
  EXPECT_FALSE(any_breaks({120000571}, Promise::kExportProved));
}

TEST(Failover, ABacklogThatAHungDiskStoresAtTheTakeoverMakesNoSuccessorUnfit) {
  EXPECT_FALSE(any_breaks({93002970}, Promise::kOnlyFitActs));
}

TEST(Failover, ALostTermThatOnlyAViewerTellsOfFailsTheExport) {
  EXPECT_FALSE(any_breaks({120001083}, Promise::kExportProved));
}

TEST(Failover, TimestampsThatBeginAgainDoNotCostTheExportKeptInput) {
  EXPECT_THAT(run_schedule(6275, Sabotage::kNone, true, true)->checkers.violations(), IsEmpty());
}

TEST(Failover, SchedulesThatLoseEveryDiskOfASegmentFailTheExportIfATraceIsLeft) {
  EXPECT_FALSE(any_breaks({35000482, 35001168, 35001826, 40000737, 43001088}, Promise::kExportProved));
}

TEST(Failover, ABackupThatOnlyPreparedForATermDoesNotSealItWithCopies) {
  EXPECT_FALSE(any_breaks({92003312}, Promise::kExportProved));
}

TEST(Failover, AnEndInTheMiddleOfHarshFaultsBreaksNoPromise) {
  for (int seed = 7000; seed < 7025; ++seed)
    EXPECT_THAT(run_ending_schedule(seed)->checkers.violations(), IsEmpty())
        << "mixcast-lab failover --ends --count 1 --seed " << seed;
}

// etcd is rolled back after a server has died in several terms without storing a segment.
TEST(Failover, ATermThatADiskNotesAsReplacedIsNotWonAgain) {
  EXPECT_THAT(run_schedule(310003093)->checkers.violations(), IsEmpty());
}

// No tracker or viewer has ever heard of that segment.
TEST(KnownIssue, SchedulesThatLoseEveryDiskOfASegmentAndEtcdCanExportWithoutIt) {
  for (const std::uint64_t seed : {35001264, 35001711}) {
    const auto stage = run_schedule(seed, Sabotage::kNone, true);
    EXPECT_THAT(stage->checkers.violations(), ::testing::Each(Key(Promise::kExportProved))) << seed;
  }
  known_issue([] { EXPECT_FALSE(any_breaks({35001264, 35001711}, Promise::kExportProved)); });
}

TEST(Failover, HarshFaultsWithSnapshotsBreakNoPromise) {
  for (int seed = 6000; seed < 6025; ++seed)
    EXPECT_THAT(run_schedule(seed, Sabotage::kNone, true, true)->checkers.violations(), IsEmpty())
        << "mixcast-lab failover --harsh --snapshots --count 1 --seed " << seed;
}

}  // namespace
}  // namespace mixcast::lab::failover
