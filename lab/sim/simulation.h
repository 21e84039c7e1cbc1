#pragma once

#include <vector>

#include "lab/sim/crew.h"
#include "lab/sim/shard.h"

namespace mixcast::lab {

// Runs a scenario's hosts on a simulated network, packet by packet.
//
// Time advances in windows no longer than the shortest path, so nothing that a host does in a window can
// reach another within it. Each host therefore runs through the window alone, on any thread. Its inputs are
// sorted, and it draws from generators of its own, so a seed gives the same run on any number of threads.
class Simulation {
 public:
  Simulation(Scenario scenario, const Options& options, int threads, Launcher launch);

  // Stops at the first window's edge from `until` on, or at the scenario's end. Fails if a node is stuck.
  [[nodiscard]] Result<> run_until(Duration until);
  // Something that the scenario does not hold, to a viewer that has started. It happens now(), and the
  // scenario's own events spare that viewer from then on.
  void inject(Step step);
  // Once, last.
  [[nodiscard]] Record& finish();

  [[nodiscard]] Duration now() const { return now_; }
  [[nodiscard]] const World& world() const { return world_; }
  [[nodiscard]] int audience() const { return audience_; }
  [[nodiscard]] std::int64_t packets() const;
  // Nothing unless it is a running viewer.
  [[nodiscard]] std::optional<ViewerStats> viewer_stats(HostId host);

 private:
  Shard& shard_of(HostId host) { return shards_[host % shards_.size()]; }
  void schedule(const Step& step);
  Result<> close_window();

  World world_;
  Launcher launch_;
  Timeline timeline_;
  Duration window_;
  int shards_each_;
  Post post_;
  std::vector<Desk> desks_;
  std::vector<Shard> shards_;
  Duration now_ = -kWarmUp;  // While a window runs: its end.
  int audience_ = 0;
  Crew crew_;
};

}  // namespace mixcast::lab
