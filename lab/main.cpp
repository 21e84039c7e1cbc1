#include <CLI/CLI.hpp>

#include "lab/report/conclude.h"
#include "lab/scenario/scenario.h"
#include "lab/sim/sim.h"

namespace mixcast::lab {
namespace {

// What `run` and `sim` both take.
struct Arguments {
  std::filesystem::path scenario;
  std::optional<int> viewers;
  std::optional<std::uint64_t> seed;
  std::int64_t delay_ms = kDefaultDelay / 1ms;
  Options options;
};

CLI::App& add_mode(CLI::App& app, const char* name, const char* description, Arguments& arguments) {
  CLI::App& mode = *app.add_subcommand(name, description);
  mode.add_option("SCENARIO", arguments.scenario, "A scenario file: see docs/scenarios.md")->required();
  mode.add_option("--out", arguments.options.out, "The folder for report.json and report.html")->required();
  mode.add_option("--viewers", arguments.viewers, "Replaces audience.viewers")
      ->check(CLI::Range(1, kMaxViewers));
  mode.add_option("--seed", arguments.seed, "Replaces the scenario's seed");
  mode.add_option("--delay-ms", arguments.delay_ms, "The playback delay")
      ->check(CLI::Range(std::int64_t{1}, std::int64_t{kMaxDelay / 1ms}))
      ->capture_default_str();
  mode.add_option("--strategy", arguments.options.strategy, "How viewers get their packets")
      ->check(CLI::IsMember({"mixcast"}))
      ->capture_default_str();
  return mode;
}

Result<Scenario> prepare(Arguments& arguments) {
  auto scenario = load_scenario(arguments.scenario);
  if (!scenario) return scenario;
  scenario->audience.viewers = arguments.viewers.value_or(scenario->audience.viewers);
  scenario->seed = arguments.seed.value_or(scenario->seed);
  arguments.options.delay = arguments.delay_ms * 1ms;
  for (const ViewerClass& kind : scenario->audience.classes) {
    if (kind.behavior != Behavior::kHonest)
      return fail("class {}: only behavior = \"honest\" can run yet", kind.name);
  }
  std::error_code error;
  std::filesystem::create_directories(arguments.options.out, error);
  if (error) return fail("{}: {}", arguments.options.out.string(), error.message());
  return scenario;
}

Result<int> run(int argc, char** argv) {
  CLI::App app{
      "Runs a scenario and checks mixcast's promises. Exits 0 if all held, 1 if one broke, 2 if it could not "
      "run."};
  app.require_subcommand(1);
  Arguments arguments;
  SimOptions sim_options;
  CLI::App& sim = add_mode(app, "sim", "The protocol on a simulated network", arguments);
  sim.add_option("--threads", sim_options.threads, "Changes the speed, never the result")
      ->check(CLI::Range(1, 256));
  sim.add_option("--dump-at-s", sim_options.dump_at_s, "Writes a table of all viewers at these seconds")
      ->delimiter(',');
  try {
    app.parse(argc, argv);
  } catch (const CLI::Success& help) {
    return app.exit(help);
  } catch (const CLI::ParseError& error) {
    return fail("{}", error.what());
  }
  return prepare(arguments).and_then(
      [&](const Scenario& scenario) { return run_simulation(scenario, arguments.options, sim_options); });
}

}  // namespace
}  // namespace mixcast::lab

int main(int argc, char** argv) {
  const auto code = mixcast::lab::run(argc, argv);
  if (!code) fmt::print(stderr, "mixcast-lab: {}\n", code.error());
  return code.value_or(mixcast::lab::kCouldNotRun);
}
