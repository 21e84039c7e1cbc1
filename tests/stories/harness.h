#pragma once

#include <gtest/gtest.h>

#include "lab/report/report.h"
#include "lab/sim/launch.h"
#include "lab/sim/simulation.h"

namespace mixcast::lab {

struct MeshSetup {
  int viewers = 30;
  std::uint64_t seed = 1;
  // Promise 3 binds only in a stretch of 30 s, so leave that much after the last fault.
  Duration duration = 45s;
  // Uplinks, downlinks and the origin scale with it, so that upload is what it is in finals.toml.
  double bitrate_kbps = 2500;
  std::string_view toml;  // Any other keys of a scenario, at that file's scale.
  int threads = 1;
  Options options;
  // Otherwise all play in step: at `options.delay`, or at 1,800 ms.
  bool own_delays = false;
  Launcher launcher = launch_mixcast;
};

// The real protocol in the simulator, with every checker watching. Viewers arrive over the first two seconds.
class Mesh {
 public:
  explicit Mesh(const MeshSetup& setup);

  void run_for(Duration span);
  // Viewers are numbered from 0, in the order of their arrival.
  void apply(Step::Kind kind, int viewer);
  void throttle(int viewer, double factor);
  void apply_to_origin(Step::Kind kind, double factor = 1);

  [[nodiscard]] ViewerStats stats(int viewer);
  // The viewer that has pushed the most.
  [[nodiscard]] int top_uploader();

  // These first run the story to its end.
  // A story in which nothing was due fails. One too short for promise 3 must miss nothing.
  [[nodiscard]] testing::AssertionResult kept_promises(int most_neighbors = 20);
  [[nodiscard]] double figure(const char* key_in_report);
  [[nodiscard]] const Json& report();

 private:
  [[nodiscard]] HostId host_of(int viewer) const {
    return first_viewer(simulation_.world().scenario) + viewer;
  }

  Simulation simulation_;
  Json report_;
};

// Every viewer's decisions. Read them once the Mesh is gone.
class Traces {
 public:
  explicit Traces(int viewers);
  Traces(const Traces&) = delete;
  ~Traces() { std::filesystem::remove_all(options_.out); }

  [[nodiscard]] const Options& options() const { return options_; }
  // When the viewer made this decision, each time that it did.
  [[nodiscard]] std::vector<Duration> times(int viewer, std::string_view what) const;

 private:
  Options options_;
};

}  // namespace mixcast::lab
