#include <benchmark/benchmark.h>

#include "lab/sim/simulation.h"

namespace mixcast::lab {
namespace {

// Sends as many packets as a viewer does, to a dozen hosts, and thinks about none: all the cost is the
// simulator's.
class Sender final : public Process, public Node {
 public:
  Sender(const World& world, const Tick& now, const Seed& seed)
      : next_(now.local), random_(Reader{seed}.u64()) {
    for (Address& address : neighbors_)
      address = address_of({static_cast<HostId>(random_.below(world.hosts.size()))});
  }

  Node& node() override { return *this; }
  void handle_datagram(Instant, const Datagram&) override {}
  void handle_wakeup(Instant now) override {
    owed_ = 2;
    next_ = now + 5ms;
  }
  void handle_stop(Instant) override {}
  std::optional<Transmit> poll_transmit(Instant, ByteSpan) override {
    if (owed_ == 0) return std::nullopt;
    --owed_;
    return Transmit{.to = neighbors_[random_.below(neighbors_.size())], .size = 64, .omitted = 200};
  }
  [[nodiscard]] Instant next_wakeup() const override { return next_; }
  [[nodiscard]] bool finished() const override { return false; }

 private:
  Instant next_;
  int owed_ = 0;
  Random random_;
  std::array<Address, 12> neighbors_;
};

// One iteration is 100 ms of simulated time.
void simulator(benchmark::State& state) {
  const Scenario scenario{.duration = 10min,
                          .audience{.viewers = static_cast<int>(state.range(0)), .ramp = 100ms}};
  Simulation simulation(scenario, {}, static_cast<int>(state.range(1)),
                        [](World& world, HostId, const Tick& now, const Seed& seed) {
                          return std::make_unique<Sender>(world, now, seed);
                        });
  MIXCAST_CHECK(simulation.run_until(300ms));
  const std::int64_t before = simulation.packets();
  for (auto _ : state) MIXCAST_CHECK(simulation.run_until(simulation.now() + 100ms));
  state.SetItemsProcessed(simulation.packets() - before);
}
BENCHMARK(simulator)
    ->ArgNames({"viewers", "threads"})
    ->ArgsProduct({{1000, 200'000}, {1, 4}})
    ->UseRealTime()
    ->Unit(benchmark::kMillisecond);

}  // namespace
}  // namespace mixcast::lab
