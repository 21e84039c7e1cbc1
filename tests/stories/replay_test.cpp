#include "tests/stories/harness.h"

namespace mixcast::lab {
namespace {

Json report_on(int threads) {
  Mesh mesh({.viewers = 40,
             .duration = 16s,
             .toml = R"(event = [
    {at_s = 4, over_s = 4, action = 'crash', pick = 'top_uploaders'},
    {at_s = 4, over_s = 4, action = 'pause', for_s = [1, 3]},
    {at_s = 4, over_s = 4, action = 'join'}])",
             .threads = threads});
  Json report = mesh.report();
  report.erase("schedule_p99_us");  // The one figure from a real clock.
  return report;
}

TEST(Replay, ASeedGivesTheSameReportOnAnyNumberOfThreads) {
  const Json alone = report_on(1);
  ASSERT_GT(alone.at("due"), 0);

  EXPECT_EQ(Json::diff(alone, report_on(3)), Json::array());
}

}  // namespace
}  // namespace mixcast::lab
