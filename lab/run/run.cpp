#include "lab/run/run.h"

#include <sys/resource.h>

#include <csignal>

#include "lab/report/conclude.h"
#include "lab/report/progress.h"
#include "lab/run/addresses.h"
#include "lab/run/forwarder.h"
#include "lab/run/namespace.h"
#include "lab/run/stage.h"
#include "lab/scenario/facts_of.h"

namespace mixcast::lab {
namespace {

namespace fs = std::filesystem;

constexpr Duration kTendPeriod = 10ms;
// Beyond these, the lab's own delays are a noticeable part of a hop.
constexpr Duration kMaxForwarderError = 5ms;
constexpr Duration kMaxCoreWait = 1ms;

Result<> check_supported(const std::vector<Host>& hosts) {
  if (std::ranges::count(hosts, Behavior::kRelay, &Host::behavior) > 0)
    return fail("relays run only in the simulator");
  rlimit files{};
  getrlimit(RLIMIT_NOFILE, &files);
  files.rlim_cur = files.rlim_max;
  setrlimit(RLIMIT_NOFILE, &files);
  if (hosts.size() > kMaxHosts || 2 * hosts.size() + 100 > files.rlim_max) {
    return fail("{} hosts are too many for real processes here: use `mixcast-lab sim`", hosts.size());
  }
  return {};
}

Result<> make_empty_folder(const fs::path& folder) {
  std::error_code error;
  fs::remove_all(folder, error);
  if (!error) fs::create_directories(folder, error);
  if (error) return fail("cannot make {}: {}", folder.string(), error.message());
  return {};
}

// A power of two, so that the blocks are dealt evenly. One thread carries 40 viewers of 2.5 Mbit/s with room
// for bursts.
int forwarder_threads(const Scenario& scenario) {
  const double wanted =
      scenario.audience.viewers * std::max(1.0, scenario.stream.bitrate.to_kbps() / 2500) / 40;
  const unsigned most = std::clamp<unsigned>(std::thread::hardware_concurrency() / 2, 1, kBlocks);
  return std::min(std::bit_ceil(static_cast<unsigned>(std::ceil(wanted))), std::bit_floor(most));
}

Result<> perform(const Step& step, Stage& stage, Forwarder& forwarder) {
  forwarder.apply(step);
  return stage.perform(step);
}

Result<> hurt_pair(Duration now, Stage& stage, Forwarder& forwarder) {
  if (stage.pair() == nullptr) return {};
  return stage.pair()->poll(now).and_then(
      [&](const std::optional<Step>& step) { return step ? perform(*step, stage, forwarder) : Result<>{}; });
}

Result<> play(Timeline& timeline, Stage& stage, Forwarder& forwarder, RunClock clock, Duration duration) {
  make_thread_urgent();
  Progress progress(duration);
  for (Duration now = clock.now(); now < duration; now = clock.now()) {
    if (auto tended = stage.tend(timeline); !tended) return tended;
    while (const auto step = timeline.poll(now, forwarder)) {
      if (auto performed = perform(*step, stage, forwarder); !performed) return performed;
    }
    if (auto hurt = hurt_pair(now, stage, forwarder); !hurt) return hurt;
    progress.show(now, stage.processes().viewers_running());
    clock.sleep_until(std::min(timeline.next_at(), now + kTendPeriod));
  }
  return {};
}

void note_machine(Record& record, const Forwarder::Outcome& carried, Duration core_wait) {
  const Duration error = carried.unread.percentile(0.99) + carried.late.percentile(0.99);
  const std::int64_t drops = device_drops();
  record.driver_figures = {{"packets", carried.unread.count()},
                           {"forwarder_unread_p99_ms", to_ms(carried.unread.percentile(0.99))},
                           {"forwarder_late_p99_ms", to_ms(carried.late.percentile(0.99))},
                           {"forwarder_late_max_ms", to_ms(carried.late.percentile(1))},
                           {"forwarder_drops", drops},
                           {"core_wait_mean_ms", to_ms(core_wait)}};
  if (error <= kMaxForwarderError && drops == 0 && core_wait <= kMaxCoreWait) return;
  record.warnings.push_back(fmt::format(
      "this machine, not the mesh, was a limit: packets up to {:.1f} ms late (p99), {} dropped, and a viewer "
      "waited {:.2f} ms for a core",
      to_ms(error), drops, to_ms(core_wait)));
}

Result<> run_in(const fs::path& work, const Scenario& scenario, const Options& options, Record& record) {
  const std::vector<Host> hosts = draw_hosts(scenario);
  auto devices = check_supported(hosts)
                     .and_then([&] { return make_empty_folder(work); })
                     .and_then([&] { return make_empty_folder(options.out / "logs"); })
                     .and_then([&] { return enter_namespace(forwarder_threads(scenario)); });
  if (!devices) return tl::unexpected{devices.error()};
  const auto commands = make_local_venue(scenario, work).and_then([&](const Venue& venue) {
    return Commands::make(scenario, options, venue);
  });
  if (!commands) return tl::unexpected{commands.error()};
  const SourceStream source = make_source(scenario);

  const RunClock clock(-kWarmUp);
  Timeline timeline(scenario, hosts);
  Forwarder forwarder(scenario, hosts, std::move(*devices), clock);
  Stage stage(scenario, hosts, source, *commands, work, options.out / "logs", clock, record);
  if (auto started = stage.open(); !started) return started;
  return play(timeline, stage, forwarder, clock, scenario.duration).map([&] {
    stage.close(timeline);
    const Forwarder::Outcome carried = forwarder.stop();
    record.tallies.front().traffic = carried.traffic;
    record.sites = carried.sites;
    record.victims_left_out = timeline.left_out();
    note_machine(record, carried, stage.processes().viewer_core_wait());
  });
}

}  // namespace

Result<int> run_processes(const Scenario& scenario, const Options& options) {
  std::signal(SIGPIPE, SIG_IGN);  // A feeder learns from its write that the origin has died.
  Record record(facts_of(scenario, options, Mode::kProcesses), 1);
  const fs::path work = options.out / "origin-disks";
  const Result<> ran = run_in(work, scenario, options, record);
  std::error_code ignored;
  fs::remove_all(work, ignored);
  return ran.map([&] { return conclude(record, options.out); });
}

}  // namespace mixcast::lab
