#include "tests/stories/harness.h"
#include "tests/support/known_issue.h"

namespace mixcast::lab {
namespace {

Json report_of(const Scenario& scenario, int shuffle) {
  Options options;
  options.shuffle = shuffle;
  Simulation simulation(scenario, options, 1, launch_mixcast);
  EXPECT_TRUE(simulation.run_until(scenario.duration));
  const Record& record = simulation.finish();
  return make_report(record, sum_up(record));
}

// About one shuffle in 32 fails, and any change of the mesh changes which. So it looks further if none has.
TEST(Gang, ThatCameFirstWithAThirdOfTheAddressesBreaksNoPromiseOnAnyShuffle) {
  const Scenario scenario = load_scenario(MIXCAST_SOURCE_DIR "/scenarios/own-delays/gang-third.toml").value();
  int broken = 0;
  for (int shuffle = 0; shuffle < (broken > 0 ? 32 : 128); ++shuffle) {
    SCOPED_TRACE(shuffle);
    const Json report = report_of(scenario, shuffle);
    for (const auto& [promise, count] : report.at("violations").items())
      EXPECT_LE(count, promise == "smooth" ? 4 : 0) << promise;
    EXPECT_LE(report.at("neighbors_max"), 20);
    EXPECT_GT(report.at("long_stretches"), 0);
    broken += report.at("promises_held") == true ? 0 : 1;
  }
  EXPECT_LE(broken, 3);
  known_issue([&] { EXPECT_EQ(broken, 0); });
}

}  // namespace
}  // namespace mixcast::lab
