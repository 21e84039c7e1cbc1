#include "lab/sim/sim.h"

#include <sched.h>
#include <sys/resource.h>

#include <set>

#include "lab/report/conclude.h"
#include "lab/report/progress.h"
#include "lab/sim/dump.h"
#include "lab/sim/launch.h"
#include "lab/sim/memory.h"

namespace mixcast::lab {
namespace {

constexpr double kGiB = 1 << 30;

int useful_threads(const Scenario& scenario) {
  constexpr int kViewersForThread = 50;
  return std::clamp(scenario.audience.viewers / kViewersForThread, 1, available_cores());
}

Result<> check_memory(const Scenario& scenario, Duration delay) {
  const auto needed = static_cast<double>(memory_estimate(scenario, delay));
  const auto available = static_cast<double>(memory_available());
  if (needed <= available) return {};
  return fail("{} viewers need about {:.1f} GiB of memory, and {:.1f} GiB is available",
              scenario.audience.viewers, needed / kGiB, available / kGiB);
}

Result<> run_to_end(Simulation& simulation, const std::filesystem::path& out, std::set<double> dump_at_s) {
  const Duration duration = simulation.world().scenario.duration;
  Progress progress(duration);
  for (Duration until{}; simulation.now() < duration; until += 100ms) {
    if (auto ran = simulation.run_until(until); !ran) return ran;
    progress.show(simulation.now(), simulation.audience());
    while (!dump_at_s.empty() && from_seconds(*dump_at_s.begin()) <= simulation.now()) {
      const auto name = fmt::format("viewers-{}.tsv", dump_at_s.extract(dump_at_s.begin()).value());
      if (auto dumped = dump_viewers(simulation, out / name); !dumped) return dumped;
    }
  }
  return {};
}

double peak_memory_gib() {
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  return static_cast<double>(usage.ru_maxrss) * 1024 / kGiB;
}

}  // namespace

int available_cores() {
  cpu_set_t cores;
  return sched_getaffinity(0, sizeof cores, &cores) == 0 ? CPU_COUNT(&cores) : 1;
}

Result<int> run_simulation(const Scenario& scenario, const Options& options, const SimOptions& sim) {
  if (scenario.origin.standbys > 0) return fail("a standby runs only with real processes");
  if (const auto fits = check_memory(scenario, options.delay.value_or(kMaxDelay)); !fits)
    return fail("{}", fits.error());
  const auto began = std::chrono::steady_clock::now();
  const int threads = sim.threads > 0 ? sim.threads : useful_threads(scenario);
  Simulation simulation(scenario, options, threads, launch_mixcast);
  const auto ran = run_to_end(simulation, options.out, {sim.dump_at_s.begin(), sim.dump_at_s.end()});
  if (!ran) return fail("{}", ran.error());
  Record& record = simulation.finish();
  record.driver_figures = {
      {"wall_s", std::chrono::duration<double>(std::chrono::steady_clock::now() - began).count()},
      {"threads", threads},
      {"packets", simulation.packets()},
      {"memory_gib", peak_memory_gib()}};
  return conclude(record, options.out);
}

}  // namespace mixcast::lab
