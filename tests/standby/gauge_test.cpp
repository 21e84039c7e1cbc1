// What a standby tells its monitoring, on the simulator's stage.

#include "origin/status/gauges.h"
#include "tests/standby/show.h"
#include "tests/support/scratch.h"

namespace mixcast::lab::failover {
namespace {

class StandbyGauge : public ::testing::Test {
 protected:
  StandbyGauge() { show.open(); }

  // A second later.
  double read(std::string_view name) {
    show.run_for(1s);
    gauge.note(show.status(kB));
    const std::vector<Metric> metrics = gauge.vitals(show.agenda.now(), {}).metrics;
    const auto found = std::ranges::find(metrics, name, &Metric::name);
    return found == metrics.end() ? -1 : found->value;
  }

  Show show;
  mixcast::testing::Scratch scratch;
  OriginGauge gauge{{.data = scratch / ""}, {}};
};

TEST_F(StandbyGauge, ItsDiskFillsAtTheRateOfTheCopies) {
  while (read("disk_free_bytes") < 0) std::this_thread::sleep_for(10ms);  // A thread asks the disk.
  const auto stored = [&] {
    double sum = 0;
    for (const auto& [id, segment] : show.machine(kB).disk.segments) sum += segment.size;
    return sum;
  };
  const double before = stored();
  for (int second = 0; second < 6; ++second) read("disk_free_bytes");
  const double rate = (stored() - before) / 6;
  EXPECT_NEAR(gauge.disk_free() / to_seconds(gauge.disk_lasts(show.agenda.now()).value_or(0s)), rate,
              rate / 3);
}

TEST_F(StandbyGauge, TheGaugeOfAnyOriginTellsOfItsRoleAndOfFailover) {
  EXPECT_EQ(read("origin_acting"), 0);
  EXPECT_EQ(read("failover_missing"), 0);
  show.kill(kA);
  show.run_for(10s);
  EXPECT_EQ(read("origin_acting"), 1);
  EXPECT_EQ(read("failover_missing"), 1);
}

// Some network file systems report 8 EiB.
TEST(DiskWatch, AHugeDiskLastsLong) {
  EXPECT_EQ(time_to_fill(1'000'000, Rate::kbps(800)), 10s);
  for (const int kbps : {1, 300, 2100, 2500}) EXPECT_GT(time_to_fill(INT64_MAX, Rate::kbps(kbps)), 24h);
}

}  // namespace
}  // namespace mixcast::lab::failover
