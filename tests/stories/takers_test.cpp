#include "tests/stories/harness.h"

namespace mixcast::lab {
namespace {

constexpr int kHonest = 60;
constexpr int kHostile = 7;

// The packets that the viewers from `first` on have received, on average.
double received(Mesh& mesh, int first, int count) {
  std::uint64_t sum = 0;
  for (int viewer = first; viewer < first + count; ++viewer) sum += mesh.stats(viewer).coded_received;
  return static_cast<double>(sum) / count;
}

class OneInTen : public testing::TestWithParam<const char*> {};

TEST_P(OneInTen, GetsLittleMoreThanOneStreamAndHonestViewersPlay) {
  const std::string toml = fmt::format(R"(
    audience.class = [{{upload_kbps = [2000, 8000]}}, {{name = 'bad', share = 0, behavior = '{}'}}]
    event = [{{at_s = 6, over_s = 3, action = 'join', share = {}, pick = 'class:bad'}}])",
                                       GetParam(), double{kHostile} / kHonest);
  Mesh mesh({.viewers = kHonest, .duration = 38s, .toml = toml, .own_delays = true});
  mesh.run_for(20s);
  const double honest = received(mesh, 0, kHonest);
  const double hostile = received(mesh, kHonest, kHostile);

  mesh.run_for(15s);

  EXPECT_GT(hostile, 0);
  EXPECT_LT(received(mesh, kHonest, kHostile) - hostile, 2 * (received(mesh, 0, kHonest) - honest));
  EXPECT_TRUE(mesh.kept_promises());
  EXPECT_EQ(mesh.figure("honest_banned"), 0);
}

INSTANTIATE_TEST_SUITE_P(Takers, OneInTen,
                         testing::Values("glutton", "sly_glutton", "boaster", "accomplice", "slanderer"),
                         [](const auto& info) { return std::string{info.param}; });

class Alarmists : public testing::TestWithParam<int> {};

// Seals cost about 6% of the stream, so they show in what honest viewers send.
TEST_P(Alarmists, DoNotTurnMixingOff) {
  const auto sent = [](std::string_view behavior) {
    const std::string toml = fmt::format(R"(
      audience.class = [{{}}, {{name = 'bad', share = 0, behavior = '{}'}}]
      event = [{{at_s = 4, action = 'join', share = 0.1, pick = 'class:bad'}}])",
                                         behavior);
    Mesh mesh({.viewers = GetParam(), .duration = 20s, .toml = toml});
    return mesh.figure("overhead");
  };

  EXPECT_LT(sent("alarmist"), sent("honest") + 0.02);
}

// Only in the larger audience are there enough of them to be most of one viewer's neighbors.
INSTANTIATE_TEST_SUITE_P(Viewers, Alarmists, testing::Values(40, 200), testing::PrintToStringParamName());

}  // namespace
}  // namespace mixcast::lab
