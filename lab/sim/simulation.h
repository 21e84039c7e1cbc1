#pragma once

#include <vector>

#include "lab/sim/crew.h"
#include "lab/sim/routers.h"
#include "lab/sim/shard.h"

namespace mixcast::lab {

// Runs a scenario's hosts on a simulated network, packet by packet.
//
// Time advances in rounds. In each, some hosts run through a window so short that nothing sent in that round
// can reach them within it: see Rota. Each therefore runs alone, on any thread. Its inputs are
// sorted, and it draws from generators of its own, so a seed gives the same run on any number of threads.
class Simulation {
 public:
  Simulation(Scenario scenario, const Options& options, int threads, Launcher launch);

  // Stops at the first round from `until` on, or at the scenario's end. Fails if a node is stuck.
  [[nodiscard]] Result<> run_until(Duration until);
  // Something that the scenario does not hold, to a viewer that has started. It happens now(), and the
  // scenario's own events spare that viewer from then on.
  void inject(Step step);
  // Once, last.
  [[nodiscard]] Record& finish();

  // No host is past it, and until the end, most are a few milliseconds short of it.
  [[nodiscard]] Duration now() const { return std::min(round_, world_.scenario.duration); }
  [[nodiscard]] const World& world() const { return world_; }
  [[nodiscard]] int audience() const { return audience_; }
  [[nodiscard]] std::int64_t packets() const;
  // Nothing unless it is a running viewer.
  [[nodiscard]] std::optional<ViewerStats> viewer_stats(HostId host);

 private:
  Shard& shard_of(HostId host) { return shards_[host % shards_.size()]; }
  void schedule(const Step& step);
  Result<> close_round();

  World world_;
  Launcher launch_;
  Timeline timeline_;
  Rota rota_;
  int shards_each_;
  Post post_;
  Routers routers_;
  std::vector<Desk> desks_;
  std::vector<Shard> shards_;
  Duration round_ = -kWarmUp;
  int audience_ = 0;
  Crew crew_;
};

}  // namespace mixcast::lab
