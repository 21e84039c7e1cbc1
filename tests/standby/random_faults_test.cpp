// Random schedules of faults, and proof that their checkers notice what they should.

#include "lab/failover/schedule.h"
#include "tests/standby/show.h"

namespace mixcast::lab::failover {
namespace {

using ::testing::Contains;
using ::testing::IsEmpty;
using ::testing::Key;

TEST(Failover, TheCheckersNoticeEachSabotage) {
  for (const auto& [sabotage, promise] : {std::pair{Sabotage::kDiskDropsCopies, Promise::kNothingLost},
                                          {Sabotage::kDiskDropsMarks, Promise::kExportWhole},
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

class RandomFaults : public ::testing::TestWithParam<int> {};

TEST_P(RandomFaults, BreakNoPromise) {
  constexpr int kEach = 25;
  for (int seed = GetParam() * kEach; seed < (GetParam() + 1) * kEach; ++seed)
    EXPECT_THAT(run_schedule(seed)->checkers.violations(), IsEmpty())
        << "mixcast-lab failover --count 1 --seed " << seed;
}

INSTANTIATE_TEST_SUITE_P(Failover, RandomFaults, ::testing::Range(0, 12));

}  // namespace
}  // namespace mixcast::lab::failover
