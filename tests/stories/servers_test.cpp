#include "lab/sim/slow_loop.h"
#include "tests/stories/harness.h"

namespace mixcast::lab {
namespace {

// A packet takes less than the clock's microsecond on such a line.
TEST(Servers, ARelayOfFortyGigabitsServesItsViewers) {
  Mesh mesh({.viewers = 10, .duration = 12s, .toml = R"(
    audience.class = [{name = 'weak', share = 1, upload_kbps = [400, 400]},
                      {name = 'relay', share = 0, behavior = 'relay', upload_kbps = [4e7, 4e7]}]
    event = [{at_s = 0, action = 'join', share = 0.1, pick = 'class:relay'}])"});

  EXPECT_TRUE(mesh.kept_promises());
}

class SlowProcess final : public Process {
 public:
  SlowProcess(std::unique_ptr<Process> process, Duration per_send)
      : process_(std::move(process)), loop_(process_->node(), per_send) {}

  Node& node() override { return loop_; }
  void drain(const Tick& now) override { process_->drain(now); }

 private:
  std::unique_ptr<Process> process_;
  SlowLoop loop_;
};

// The kbit/s that the relay is told.
class SlowRelay : public testing::TestWithParam<int> {};

// Its CPU sends 4,000 datagrams a second, and a viewer takes about 260: it could serve 15 of the 30.
TEST_P(SlowRelay, ServesFourFifthsOfWhatItsCpuCan) {
  constexpr int kViewers = 30;
  const Launcher launch = [](World& world, HostId host, const Tick& now, const Seed& seed) {
    auto process = launch_mixcast(world, host, now, seed);
    if (world.hosts[host].behavior != Behavior::kRelay) return process;
    return std::unique_ptr<Process>{std::make_unique<SlowProcess>(std::move(process), 250us)};
  };
  const std::string toml = fmt::format(R"(overload_s = [0, 70]
    origin.min_upload_kbps = 4000
    audience.class = [{{upload_kbps = [300, 300]}},
                      {{name = 'relay', share = 0, behavior = 'relay', upload_kbps = [{0}, {0}]}}]
    event = [{{at_s = 0, action = 'join', share = 0.034, pick = 'class:relay'}}])",
                                       GetParam());
  Mesh mesh({.viewers = kViewers, .duration = 70s, .toml = toml, .own_delays = true, .launcher = launch});

  EXPECT_GE(mesh.figure("whole_share") * kViewers, 0.8 * 15);
  EXPECT_LE(mesh.figure("patchy_share"), 0.1);
  RecordProperty("whole_share", std::to_string(mesh.figure("whole_share")));
}

INSTANTIATE_TEST_SUITE_P(Servers, SlowRelay, testing::Values(110'000, 3'000'000));

}  // namespace
}  // namespace mixcast::lab
