#include "protocol/mesh/rules.h"
#include "tests/stories/harness.h"

namespace mixcast::lab {
namespace {

using Attack = StufferSpec;

// Viewers, seed and attack.
class Stuffing : public testing::TestWithParam<std::tuple<int, int, Attack>> {};

TEST_P(Stuffing, BreaksNoPromise) {
  const int viewers = std::get<0>(GetParam());
  const auto& attack = std::get<Attack>(GetParam());
  const std::string toml = fmt::format(R"(
    audience.class = [{{}}, {{name = 'late', share = 0}},
                      {{name = 'bad', share = 0, behavior = 'boaster', upload_kbps = [20000, 20000], loss = 0.0}}]
    event = [{{at_s = 10, action = 'join', share = {}, pick = 'class:bad'}},
             {{at_s = 12, over_s = 4, action = 'join', share = 0.1, pick = 'class:late'}}])",
                                       6.0 / viewers);
  int heard = 0;
  const auto launch = [&](World& world, HostId host, const Tick& now, const Seed& seed) {
    auto process = launch_mixcast(world, host, now, seed);
    if (world.hosts[host].role != Role::kTracker) return process;
    return with_stuffers(world, attack, now, std::move(process), &heard);
  };
  Mesh mesh({.viewers = viewers,
             .seed = static_cast<std::uint64_t>(std::get<1>(GetParam())),
             .duration = 50s,
             .toml = toml,
             .own_delays = true,
             .launcher = launch});

  EXPECT_TRUE(mesh.kept_promises());
  EXPECT_GT(heard, 10 * attack.ids);
}

// Everybody is slandered, and the made-up sites are thirty times the audience.
TEST(Stuffers, DoNoMoreHarmThanHavingNoLedger) {
  const auto decode_p50 = [](bool without_ledger) {
    rules_off[static_cast<std::size_t>(Rule::kLedger)] = without_ledger;
    double sum = 0;
    for (const std::uint64_t seed : {1, 2, 3}) {
      Mesh mesh({.seed = seed, .toml = "stuffers = {sites = 1000, ids = 1000}", .own_delays = true});
      sum += mesh.figure("decode_p50_ms");
    }
    return sum;
  };

  const double without = decode_p50(true);

  EXPECT_LT(decode_p50(false), 1.05 * without);
}

std::string name_of(const testing::TestParamInfo<Stuffing::ParamType>& info) {
  const auto& [viewers, seed, attack] = info.param;
  return fmt::format("{}_viewers_{}_sites_{}_ports_seed_{}", viewers, attack.sites, attack.ports, seed);
}

using testing::Combine;
using testing::Values;

INSTANTIATE_TEST_SUITE_P(Small, Stuffing,
                         Combine(Values(100), Values(1), Values(Attack{1, 1, 1000}, Attack{16, 100, 3200})),
                         name_of);
// Half an hour of one core: run them with --gtest_also_run_disabled_tests.
INSTANTIATE_TEST_SUITE_P(DISABLED_Large, Stuffing,
                         Combine(Values(300, 1000), Values(1, 2, 3),
                                 Values(Attack{1, 1, 100'000}, Attack{1, 1000, 100'000},
                                        Attack{16, 1, 100'000}, Attack{16, 625, 100'000})),
                         name_of);

}  // namespace
}  // namespace mixcast::lab
