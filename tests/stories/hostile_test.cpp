#include <gmock/gmock.h>

#include "tests/stories/harness.h"
#include "tests/support/known_issue.h"

namespace mixcast::lab {
namespace {

// Once the mesh stands, hostile viewers arrive at once, as a rule with strong uplinks.
std::string invasion(std::string_view behavior, double share, int upload_kbps = 8000) {
  return fmt::format(R"(
    audience.class = [{{}}, {{name = 'bad', share = 0, behavior = '{0}', upload_kbps = [{2}, {2}]}}]
    event = [{{at_s = 6, action = 'join', share = {1}, pick = 'class:bad'}}])",
                     behavior, share, upload_kbps);
}

std::string name_of(const testing::TestParamInfo<const char*>& info) { return info.param; }

class Poison : public testing::TestWithParam<const char*> {};

TEST_P(Poison, IsFoundOutAndNobodyHonestIsBlamed) {
  const std::string toml = invasion(GetParam(), 0.1);
  Mesh mesh({.viewers = 40, .toml = toml});

  EXPECT_TRUE(mesh.kept_promises());
  EXPECT_GT(mesh.figure("poisoned"), 0);
  EXPECT_EQ(mesh.figure("honest_banned"), 0);
  if (GetParam() != std::string_view{"early_polluter"}) {
    EXPECT_GT(mesh.figure("banned"), 0);
  }
}

INSTANTIATE_TEST_SUITE_P(Hostile, Poison,
                         testing::Values("steady_polluter", "fitful_polluter", "early_polluter",
                                         "returning_polluter", "header_forger"),
                         name_of);

TEST(Hostile, PoisonWouldBePlayedAndSeenIfViewersCheckedNoSignatures) {
  const std::string toml = invasion("steady_polluter", 0.1);
  Mesh mesh({.viewers = 40, .duration = 16s, .toml = toml, .options = {.gullible = true}});

  EXPECT_THAT(make_verdict(mesh.report()), testing::HasSubstr("played wrong bytes"));
}

// What the first 40 viewers have sent. A run replays exactly, so this differs only if something reached them.
std::uint64_t honest_bytes_sent(Mesh& mesh) {
  std::uint64_t sum = 0;
  for (int viewer = 0; viewer < 40; ++viewer) sum += mesh.stats(viewer).bytes_sent;
  return sum;
}

class Deceit : public testing::TestWithParam<const char*> {};

TEST_P(Deceit, LeavesHonestViewersPlaying) {
  const std::string toml = invasion(GetParam(), 0.05);
  Mesh mesh({.viewers = 40, .toml = toml});
  const std::string peaceful = invasion("honest", 0.05);
  Mesh control({.viewers = 40, .toml = peaceful});
  mesh.run_for(12s);
  control.run_for(12s);

  // The attack took place: both attackers are in the mesh, and honest viewers felt that they are not honest.
  for (const int attacker : {40, 41}) EXPECT_GT(mesh.stats(attacker).coded_received, 0U);
  EXPECT_NE(honest_bytes_sent(mesh), honest_bytes_sent(control));
  EXPECT_TRUE(mesh.kept_promises());
  EXPECT_EQ(mesh.figure("long_stretches"), 40);
  EXPECT_EQ(mesh.figure("banned"), 0);
}

INSTANTIATE_TEST_SUITE_P(Hostile, Deceit,
                         testing::Values("free_rider", "liar", "boaster", "advert_forger", "glutton",
                                         "false_witness"),
                         name_of);

TEST(Hostile, PoisonThatCannotBeTracedStopsOnceTheAlarmHasSpread) {
  const std::string toml = invasion("early_polluter", 0.1);
  Mesh mesh({.viewers = 40, .toml = toml});
  const auto poisoned = [&] {
    std::uint64_t sum = 0;
    for (int viewer = 0; viewer < 40; ++viewer) sum += mesh.stats(viewer).poisoned;
    return sum;
  };
  mesh.run_for(15s);
  const std::uint64_t at_first = poisoned();

  mesh.run_for(20s);

  EXPECT_GT(at_first, 0U);
  EXPECT_EQ(poisoned(), at_first);
}

// When somebody was last poisoned. Nobody is, later than a second after its own alarm.
Duration last_poison(const std::string& toml, std::uint32_t shuffle) {
  constexpr int kHonest = 40;
  const Traces traces{kHonest};
  std::array<std::uint64_t, kHonest> poisoned{};
  std::array<Duration, kHonest> last_poisoned{};
  {
    Options options = traces.options();
    options.shuffle = shuffle;
    Mesh mesh({.viewers = kHonest, .toml = toml, .options = options});
    mesh.run_for(5s);
    for (Duration now = 5s + 100ms; now <= 35s; now += 100ms) {
      mesh.run_for(100ms);
      for (int viewer = 0; viewer < kHonest; ++viewer) {
        const std::uint64_t count = mesh.stats(viewer).poisoned;
        if (std::exchange(poisoned[viewer], count) != count) last_poisoned[viewer] = now;
      }
    }
  }

  for (int viewer = 0; viewer < kHonest; ++viewer) {
    const std::vector<Duration> raised = traces.times(viewer, "alarm.raised");
    EXPECT_LE(to_ms(last_poisoned[viewer]), raised.empty() ? 0 : to_ms(raised[0] + 1s)) << viewer;
  }
  return std::ranges::max(last_poisoned);
}

TEST(Hostile, PoisonThatCannotBeTracedSparesEachViewerFromASecondAfterItsAlarm) {
  for (const std::uint32_t shuffle : {0, 100})
    EXPECT_GT(last_poison(invasion("early_polluter", 0.1), shuffle), 0ms);
}

// Its first victims are too few to be believed. That is rare in the stories above, and usual with one weak
// polluter.
TEST(KnownIssue, PoisonThatCannotBeTracedStopsWithinNineSecondsWhateverItsLuck) {
  Duration last{};
  for (std::uint32_t shuffle = 0; shuffle < 20 && last <= 15s; ++shuffle)
    last = last_poison(invasion("early_polluter", 0.025, 2500), shuffle);
  known_issue([&] { EXPECT_LE(to_ms(last), 15'000); });
}

TEST(Hostile, TheOriginReplacesReceiversThatPassNothingOn) {
  // The liars come first and take all of the origin's places, with bids that no newcomer can beat.
  Mesh mesh({.viewers = 24, .duration = 55s, .toml = R"(
    audience.class = [{behavior = 'liar', upload_kbps = [9000, 9000]}, {name = 'good', share = 0, upload_kbps = [5000, 8000]}]
    event = [{at_s = 8, action = 'join', share = 2, over_s = 4, pick = 'class:good'}])"});

  EXPECT_TRUE(mesh.kept_promises());
}

class FirstAtTheOrigin : public testing::TestWithParam<const char*> {};

TEST_P(FirstAtTheOrigin, KeepsNoPlaceThatItHasNotEarned) {
  const std::string toml = fmt::format(R"(
    audience.class = [{{behavior = '{}', upload_kbps = [9000, 9000]}},
                      {{name = 'good', share = 0, upload_kbps = [5000, 8000]}}]
    event = [{{at_s = 8, action = 'join', share = 8, over_s = 4, pick = 'class:good'}}])",
                                       GetParam());
  Mesh mesh({.viewers = 6, .duration = 25s, .toml = toml});
  const auto places = [&] {
    std::ptrdiff_t count = 0;
    for (int viewer = 0; viewer < 6; ++viewer)
      count += std::ranges::count(mesh.stats(viewer).lanes, 1, &LaneStats::hops);
    return count;
  };
  mesh.run_for(7s);
  const auto at_first = places();

  mesh.run_for(15s);

  EXPECT_GE(at_first, wire::kLanes);
  EXPECT_EQ(places(), 0);
}

INSTANTIATE_TEST_SUITE_P(Hostile, FirstAtTheOrigin, testing::Values("squatter", "impostor"), name_of);

TEST(Gang, WithAThirdOfTheAddressesItKeepsNobodyOutThoughItCameFirst) {
  Mesh mesh({.viewers = 120,
             .duration = 33s,
             .toml = R"(
    audience.initial_share = 0
    audience.class = [{name = 'honest'},
                      {name = 'gang', share = 0, behavior = 'clique', nat = 'port_restricted', per_address = 1}]
    event = [{at_s = 0, over_s = 2, action = 'join', share = 0.3333, pick = 'class:gang'},
             {at_s = 8, over_s = 10, action = 'join', share = 0.6667, pick = 'class:honest'}])",
             .own_delays = true});

  EXPECT_LT(mesh.figure("start_max_ms"), 15'000);
}

}  // namespace
}  // namespace mixcast::lab
