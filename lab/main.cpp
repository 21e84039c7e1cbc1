#include <CLI/CLI.hpp>

#include "lab/client/crowd.h"
#include "lab/failover/schedule.h"
#include "lab/machines/machines.h"
#include "lab/report/conclude.h"
#include "lab/run/peer.h"
#include "lab/run/run.h"
#include "lab/run/static_site.h"
#include "lab/scenario/scenario.h"
#include "lab/sim/sim.h"
#include "lab/strategy/ablations.h"
#include "lab/strategy/strategy.h"
#include "lab/sweep/sweep.h"
#include "protocol/mesh/rules.h"

// jemalloc's settings. A simulation walks through gigabytes, which huge pages make cheaper.
[[gnu::used]] const char* malloc_conf = "thp:always,metadata_thp:auto";

namespace mixcast::lab {
namespace {

// What all that follow a scenario take.
struct Arguments {
  std::filesystem::path scenario;
  std::optional<int> viewers;
  std::optional<std::uint64_t> seed;
  std::optional<std::int64_t> delay_ms;
  Options options;
};

CLI::App& add_mode(CLI::App& app, const char* name, const char* description, Arguments& arguments) {
  CLI::App& mode = *app.add_subcommand(name, description);
  mode.add_option("SCENARIO", arguments.scenario, "A scenario file: see docs/scenarios.md")->required();
  mode.add_option("--out", arguments.options.out, "The folder for report.json and report.html")->required();
  mode.add_option("--viewers", arguments.viewers, "Replaces audience.viewers")
      ->check(CLI::Range(1, kMaxViewers));
  mode.add_option("--seed", arguments.seed, "Replaces the scenario's seed");
  mode.add_option(
          "--delay-ms", arguments.delay_ms,
          fmt::format("One playback delay for all. By default each viewer chooses; a rival strategy takes {}",
                      kMaxDelay / 1ms))
      ->check(CLI::Range(std::int64_t{1}, std::int64_t{kMaxDelay / 1ms}));
  // The rivals gain nothing, and so are off. Turn one on only to compare. Simulated on the finals, `greedy`
  // and `unmixed` tie with mixcast, at a decode p99 of 338 and 336 ms against 337 (journal/ablations.md).
  // `gates`, `blind`, `whole` and `pull` had 583, 924, 1,872 and 1,880 against 370 (journal/strategies.md).
  mode.add_option("--strategy", arguments.options.strategy, "How viewers get their packets")
      ->check(CLI::IsMember({"mixcast", "greedy", "unmixed", "gates", "whole", "pull", "blind"}))
      ->capture_default_str();
  // Off, since a trace is large. Turn it on for the hosts that broke a promise, to find the cause, as in
  // journal/lost-time.md. There is no gain to measure.
  mode.add_option("--trace", arguments.options.traced,
                  "N,N...: writes these hosts' decisions to trace-N.jsonl; 0 is the origin")
      ->delimiter(',');
  return mode;
}

CLI::App& add_sim(CLI::App& app, Arguments& arguments, SimOptions& options) {
  CLI::App& sim = add_mode(app, "sim", "The protocol on a simulated network", arguments);
  sim.add_option("--threads", options.threads, "Changes the speed, never the result")
      ->check(CLI::Range(1, 256));
  sim.add_option("--shuffle", arguments.options.shuffle, "Gives the same hosts other keys and other luck");
  const auto switch_off = [](const std::string& name) {
    rules_off.set(std::ranges::find(kRuleNames, name) - kRuleNames.begin());
  };
  // Off, since each rule earns its place. Name one only to measure it again. Without it, simulated:
  // - standbys: the finals' decode p99 is 5 ms lower, but a flash crowd's 60 higher (journal/placement.md).
  // - headroom: that of homes is 871 ms, not 810 (journal/surplus.md).
  // - early_repair: that of the finals is 342 ms, not 331 to 334 (journal/surplus.md).
  // - pausing: 34 of 101 hard events broke, not 21 (journal/narrow-downlinks.md).
  // - rescue: 84 runs of 90 hard events lost over 2.5 s, not 59 (journal/one-way.md).
  // - seeding: 55 of 80 runs in which roots fail together broke, not 35 (journal/lost-time.md).
  // - ledger: 30 viewers' decode p99 is 285 ms, not 290, but with accomplices nobody plays
  //   (journal/hearsay.md).
  sim.add_option("--without", "Switches these rules of the mesh off")
      ->delimiter(',')
      ->expected(1, kRuleNames.size())
      ->check(CLI::IsMember(std::vector<std::string>(kRuleNames.begin(), kRuleNames.end())))
      ->each(switch_off);
  // On the finals 5% take about 13 ms off the decode p99, for 4.3 points of overhead, and bridging gains as
  // much for nothing. So there are none. Give it only to measure that again (simulated: journal/bridging.md,
  // journal/spares-curve.md).
  sim.add_option_function<double>(
         "--spares", [](double percent) { spare_share = percent / 100; },
         "The percentage of packets that the origin adds as spares while it is hedging")
      ->check(CLI::Range(0.0, 100.0));
  sim.add_option("--dump-at-s", options.dump_at_s, "Writes a table of all viewers at these seconds")
      ->delimiter(',');
  return sim;
}

CLI::App& add_host(CLI::App& app, Arguments& arguments, HostOptions& options) {
  CLI::App& host = add_mode(app, "host", "One machine's share of a run across several", arguments);
  host.get_option("--out")->description("A new folder for this machine's record");
  host.add_option("--me", options.me, "This machine's IPv4 address")->required();
  host.add_option("--origin", options.machines.origin, "The origin's machine")->required();
  host.add_option("--trackers", options.machines.trackers, "IP,IP...: one for each tracker")->delimiter(',');
  host.add_option("--edges", options.machines.edges, "IP,IP...: one for each edge")->delimiter(',');
  host.add_option("--standby", options.machines.standby, "The standby's machine");
  host.add_option("--clock", options.machines.clock,
                  "Keeps the time, runs etcd, and must stay up; by default the first tracker's machine");
  host.add_option("--region", options.machines.regions, "IP,IP...: once for each region's viewers")
      ->required()
      ->delimiter(',');
  host.add_option("--channel", options.channel, "As `mixcast keygen` printed it")->required();
  host.add_option("--key", options.key, "For the origin, and with tickets or edges for all");
  host.add_option("--data", options.data, "For the origin, its standby and etcd");
  host.add_option("--shape", options.shape, "Limits the hosts' uplinks on this network device");
  return host;
}

CLI::App& add_judge(CLI::App& app, Arguments& arguments, std::vector<std::filesystem::path>& records) {
  CLI::App& judge = add_mode(app, "judge", "Checks what `host` recorded", arguments);
  judge.add_option("RECORD", records, "Every folder that it wrote, on any machine")->required();
  return judge;
}

CLI::App& add_sweep(CLI::App& app, SweepOptions& options) {
  CLI::App& sweep = *app.add_subcommand("sweep", "Simulates random scenarios in which upload suffices");
  sweep.option_defaults()->always_capture_default();
  sweep.add_option("--out", options.out, "Gets a folder for each one that fails")->required();
  sweep.add_option("--seed", options.seed, "Of the first; the others count up from it");
  sweep.add_option("--count", options.count, "How many")->check(CLI::PositiveNumber);
  sweep.add_option("--max-viewers", options.max_viewers, "The largest audience")
      ->check(CLI::Range(1, kMaxViewers));
  sweep
      .add_option("--delay-ms", options.delay_ms,
                  "One playback delay for all. By default each viewer chooses")
      ->check(CLI::Range(std::int64_t{1}, std::int64_t{kMaxDelay / 1ms}));
  sweep.add_option("--jobs", options.jobs, "How many at once")->check(CLI::Range(1, 256));
  sweep.add_flag("--edges", options.edges, "Events with edges, most of them ladders");
  sweep.add_flag("--no-bad-days", options.no_bad_days,
                 "With --edges: no large crowds, lost regions and the like");
  return sweep;
}

CLI::App& add_draw(CLI::App& app, SweepOptions& options) {
  CLI::App& draw = *app.add_subcommand("draw", "Prints the scenario that the sweep draws from a seed");
  draw.add_option("SEED", options.seed)->required();
  draw.add_flag("--edges", options.edges, "As `sweep --edges` draws it");
  draw.add_flag("--no-bad-days", options.no_bad_days, "As `sweep --no-bad-days` draws it");
  return draw;
}

CLI::App& add_failover(CLI::App& app, failover::CampaignOptions& options) {
  CLI::App& command =
      *app.add_subcommand("failover", "Simulates an origin and its standbys under random faults");
  command.option_defaults()->always_capture_default();
  command.add_option("--seed", options.seed, "Of the first schedule; the others count up from it");
  command.add_option("--count", options.count, "How many; a single one is told in full")
      ->check(CLI::PositiveNumber);
  command.add_option("--jobs", options.jobs, "How many at once")->check(CLI::Range(1, 256));
  // Finds what milder schedules miss: at first, 47 of 300 broke. Off, so that the seeds that the journal
  // quotes keep their faults. Turn it on after any change to the standby
  // (journal/bugs/lenient-failover-checker.md).
  command.add_flag("--harsh", options.harsh, "Also disks that hang, and inputs that are up to 7 s late");
  // Finds losses that no server can see. Off, since some of those cannot be mended, and so break a promise.
  // Turn it on after a change to the account of terms (journal/bugs/lenient-failover-checker.md).
  command.add_flag("--snapshots", options.snapshots, "An old disk is a snapshot of the whole file system");
  command.add_flag("--ends", options.ends, "Harsh faults, in the middle of which the organizer presses End");
  return command;
}

CLI::App& add_clients(CLI::App& app, CrowdOptions& options) {
  CLI::App& clients =
      *app.add_subcommand("clients", "Browsers and phones that speak real HTTPS, DTLS and SCTP");
  clients.option_defaults()->always_capture_default();
  clients.add_option("LINK", options.link, "The event")->required();
  clients
      .add_option("--edge", options.edges,
                  "HOST:PORT,...: the edges' HTTPS. Without any, they join the mesh at once")
      ->delimiter(',');
  clients.add_option("--site", options.site, "HOST:PORT from which they load the page; by default an edge");
  clients.add_option("--listen", options.listen, "IP:PORT,...: they take these in turn")->delimiter(',');
  clients.add_option("--count", options.count, "How many")->check(CLI::Range(1, 100'000));
  clients.add_option("--threads", options.threads, "Over which they are dealt")->check(CLI::Range(1, 256));
  clients.add_option("--ramp-s", options.ramp_s, "They arrive evenly over this long")
      ->check(CLI::Range(0.0, 1e6));
  clients.add_option("--duration-s", options.duration_s, "When all leave")->check(CLI::Range(0.0, 1e6));
  const CLI::Range share(0.0, 1.0);
  clients.add_option("--no-upload", options.no_upload, "The share that uploads nothing")->check(share);
  clients.add_option("--rtp", options.rtp, "The share that sends to other browsers by RTP")->check(share);
  clients.add_option("--secluded", options.secluded, "The share that reaches no other browser")->check(share);
  clients.add_option("--no-udp", options.no_udp, "The share that has only TCP")
      ->check(share)
      ->needs("--edge");
  clients.add_option("--max-height", options.max_height, "They want no taller picture")
      ->check(CLI::NonNegativeNumber);
  clients.add_option("--tickets", options.tickets, "A file with a ticket for each")->check(CLI::ExistingFile);
  clients.add_option("--output", options.output, "A file for each one's video; {} stands for its number");
  clients.add_option("--events", options.events, "A file for each one's events; {} stands for its number");
  clients.add_option("--summary", options.summary, "A file for the figures of all, in JSON");
  clients.add_option("--published", options.published,
                     "The origin's events, against which all video is checked at the end");
  clients.add_option("--trace", options.trace, "A file for the decisions of the first thread's clients");
  return clients;
}

// Hidden: only `run` starts it.
CLI::App& add_peer(CLI::App& app, PeerOptions& options) {
  CLI::App& peer = *app.add_subcommand("peer")->group("");
  peer.add_option("--channel", options.channel);
  peer.add_option("--listen", options.listen);
  peer.add_option("--tracker", options.trackers);
  peer.add_option("--output", options.output);
  peer.add_option("--events", options.events);
  peer.add_option("--ticket", options.ticket);
  peer.add_option("--behavior", options.behavior);
  peer.add_option("--member", options.member);
  peer.add_option("--strategy", options.strategy);
  peer.add_option("--key", options.key);
  peer.add_option("--data", options.data);
  peer.add_option("--upload-kbps", options.upload_kbps);
  peer.add_option("--delay-ms", options.delay_ms);
  peer.add_option("--input");
  return peer;
}

Result<> make_folder(const std::filesystem::path& folder) {
  std::error_code error;
  std::filesystem::create_directories(folder, error);
  if (error) return fail("{}: {}", folder.string(), error.message());
  return {};
}

Result<Scenario> prepare(Arguments& arguments) {
  auto scenario = load_scenario(arguments.scenario);
  if (!scenario) return scenario;
  if (arguments.viewers) resize_audience(*scenario, *arguments.viewers);
  scenario->seed = arguments.seed.value_or(scenario->seed);
  const bool rival = find_rival(arguments.options.strategy) != nullptr;
  make_fair(arguments.options.strategy, *scenario);
  if (rival) arguments.options.delay = kMaxDelay;
  if (arguments.delay_ms) arguments.options.delay = *arguments.delay_ms * 1ms;
  const auto honest = [](const ViewerClass& kind) { return kind.behavior == Behavior::kHonest; };
  if (rival && !std::ranges::all_of(scenario->audience.classes, honest))
    return fail("strategy {} runs only among honest viewers", arguments.options.strategy);
  if (rival && scenario->origin.tickets)
    return fail("strategy {} knows no tickets", arguments.options.strategy);
  return make_folder(arguments.options.out).map([&] { return *scenario; });
}

Result<int> run(int argc, char** argv) {
  CLI::App app{"Checks mixcast's promises. Exits 0 if all held, 1 if one broke, 2 if it could not run."};
  app.require_subcommand(1);
  Arguments arguments;
  SimOptions sim_options;
  SweepOptions sweep_options{.jobs = available_cores()};
  const CLI::App& processes = add_mode(app, "run", "Real processes on shaped links", arguments);
  add_sim(app, arguments, sim_options);
  HostOptions host_options;
  const CLI::App& host = add_host(app, arguments, host_options);
  std::vector<std::filesystem::path> records;
  const CLI::App& judge = add_judge(app, arguments, records);
  const CLI::App& sweep = add_sweep(app, sweep_options);
  const CLI::App& draw = add_draw(app, sweep_options);
  failover::CampaignOptions campaign_options{.jobs = available_cores()};
  const CLI::App& campaign = add_failover(app, campaign_options);
  PeerOptions peer_options;
  const CLI::App& peer = add_peer(app, peer_options);
  CrowdOptions crowd_options;
  const CLI::App& clients = add_clients(app, crowd_options);
  std::array<std::string, 3> site;  // Its address, certificate and key.
  app.add_subcommand("site")->group("")->add_option("SITE", site)->required();
  try {
    app.parse(argc, argv);
  } catch (const CLI::Success& help) {
    return app.exit(help);
  } catch (const CLI::ParseError& error) {
    return fail("{}", error.what());
  }
  if (peer.parsed()) return run_peer(peer_options, argv).map([] { return 0; });
  if (clients.parsed())
    return run_crowd(crowd_options).map([](std::int64_t inexact) { return inexact > 0 ? 1 : 0; });
  if (app.got_subcommand("site")) return run_static_site(site[0], {site[1], site[2]}).map([] { return 0; });
  if (sweep.parsed()) return make_folder(sweep_options.out).map([&] { return run_sweep(sweep_options); });
  if (campaign.parsed()) return failover::run_campaign(campaign_options);
  if (draw.parsed()) {
    fmt::print("{}", sweep_options.scenario(sweep_options.seed));
    return 0;
  }
  if (ablation(arguments.options.strategy) && (processes.parsed() || host.parsed()))
    return fail("strategy {} is only simulated", arguments.options.strategy);
  const auto scenario = prepare(arguments);
  if (!scenario) return fail("{}", scenario.error());
  if (host.parsed()) return record_machine(*scenario, arguments.options, host_options).map([] { return 0; });
  if (judge.parsed()) return judge_machines(*scenario, arguments.options, records);
  if (processes.parsed()) return run_processes(*scenario, arguments.options);
  return run_simulation(*scenario, arguments.options, sim_options);
}

}  // namespace
}  // namespace mixcast::lab

int main(int argc, char** argv) {
  const auto code = mixcast::lab::run(argc, argv);
  if (!code) fmt::print(stderr, "mixcast-lab: {}\n", code.error());
  return code.value_or(mixcast::lab::kCouldNotRun);
}
