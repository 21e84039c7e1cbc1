#include "lab/sweep/sweep.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <spawn.h>
#include <sys/wait.h>
#include <unistd.h>

#include <atomic>
#include <fstream>
#include <mutex>
#include <thread>

#include "base/result.h"
#include "lab/report/conclude.h"
#include "lab/report/report.h"
#include "lab/sweep/random_scenario.h"

namespace mixcast::lab {
namespace {

namespace fs = std::filesystem;

// Runs this program again. Returns its wait status.
Result<int> run_self(std::vector<std::string> words, const fs::path& log) {
  std::vector<char*> argv;
  for (std::string& word : words) argv.push_back(word.data());
  argv.push_back(nullptr);
  posix_spawn_file_actions_t files;
  posix_spawn_file_actions_init(&files);
  posix_spawn_file_actions_addopen(&files, STDOUT_FILENO, log.c_str(), O_WRONLY | O_CREAT | O_TRUNC, 0644);
  posix_spawn_file_actions_adddup2(&files, STDOUT_FILENO, STDERR_FILENO);
  pid_t child = 0;
  const int error = posix_spawn(&child, "/proc/self/exe", &files, nullptr, argv.data(), environ);
  posix_spawn_file_actions_destroy(&files);
  if (error != 0) return fail("could not start: {}", std::generic_category().message(error));
  int status = 0;
  waitpid(child, &status, 0);
  return status;
}

std::vector<std::string> command_for(const SweepOptions& options, const fs::path& folder) {
  std::vector<std::string> words{"mixcast-lab", "sim", folder / "scenario.toml", "--out", folder,
                                 "--threads",   "1"};
  if (options.delay_ms) words.insert(words.end(), {"--delay-ms", std::to_string(*options.delay_ms)});
  return words;
}

// Over all viewers of all events, whether those kept their promises or not.
class Totals {
 public:
  void add(const Json& report) {
    const std::scoped_lock lock(mutex_);
    viewers_ += report["viewers_started"].get<std::int64_t>();
    for (const Json& count : report["violations"]) violations_ += count.get<std::int64_t>();
    left_out_ += report["victims_left_out"].get<std::int64_t>();
    minutes_ += report["viewer_minutes"].get<double>();
    bad_minutes_ += report["viewer_minutes"].get<double>() * report["bad_minutes_share"].get<double>();
  }

  void print() const {
    fmt::print("{} faults found no viewer that was free of another, and were left out\n", left_out_);
    fmt::print("{} viewers had {} violations, and {:.2f}% of their {:.0f} minutes were bad\n", viewers_,
               violations_, minutes_ > 0 ? 100 * bad_minutes_ / minutes_ : 0, minutes_);
  }

 private:
  std::mutex mutex_;
  std::int64_t viewers_ = 0;
  std::int64_t violations_ = 0;
  std::int64_t left_out_ = 0;
  double minutes_ = 0;
  double bad_minutes_ = 0;
};

Result<> simulate(const SweepOptions& options, const fs::path& folder, Totals& totals) {
  const auto status = run_self(command_for(options, folder), folder / "log.txt");
  if (!status) return fail("{}", status.error());
  if (WIFSIGNALED(*status)) return fail("died of signal {}: see log.txt", WTERMSIG(*status));
  const bool held = WEXITSTATUS(*status) == kPromisesHeld;
  if (!held && WEXITSTATUS(*status) != kPromiseBroken) return fail("could not run: see log.txt");
  const Json report = Json::parse(std::ifstream(folder / "report.json"));
  totals.add(report);
  if (held && report["waited_with_room_s"] == 0) return {};
  return fail("{} viewers, violations {}, {} s waited with room, rule breaches {}", report["viewers"].dump(),
              report["violations"].dump(), report["waited_with_room_s"].dump(),
              report["rule_breaches_s"].dump());
}

bool passes(const SweepOptions& options, std::uint64_t seed, Totals& totals) {
  const fs::path folder = options.out / fmt::format("seed-{}", seed);
  std::error_code shows_in_the_run;
  fs::create_directory(folder, shows_in_the_run);
  std::ofstream(folder / "scenario.toml") << options.scenario(seed);
  const Result<> outcome = simulate(options, folder, totals);
  if (outcome) {
    fs::remove_all(folder, shows_in_the_run);
  } else {
    fmt::print("seed {}: {}\n  replay: {}\n", seed, outcome.error(),
               fmt::join(command_for(options, folder), " "));
    std::fflush(stdout);
  }
  return outcome.has_value();
}

}  // namespace

std::string SweepOptions::scenario(std::uint64_t its_seed) const {
  if (!edges) return random_scenario(its_seed, max_viewers);
  return random_edge_scenario(its_seed, max_viewers, no_bad_days ? BadDay{} : draw_bad_day(its_seed));
}

int run_sweep(const SweepOptions& options) {
  constexpr int kProgressEvery = 25;
  std::atomic<int> started = 0;
  std::atomic<int> done = 0;
  std::atomic<int> failed = 0;
  Totals totals;
  const auto work = [&] {
    for (int index = started++; index < options.count; index = started++) {
      if (!passes(options, options.seed + index, totals)) ++failed;
      if (const int count = ++done; count % kProgressEvery == 0) {
        fmt::print(stderr, "{} of {} done, {} failed\n", count, options.count, failed.load());
      }
    }
  };
  std::vector<std::jthread> jobs(options.jobs);
  for (std::jthread& job : jobs) job = std::jthread(work);
  jobs.clear();
  totals.print();
  fmt::print("{} of {} scenarios kept every promise\n", options.count - failed, options.count);
  return failed == 0 ? kPromisesHeld : kPromiseBroken;
}

}  // namespace mixcast::lab
