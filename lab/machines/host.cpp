#include <csignal>

#include "lab/machines/machines.h"
#include "lab/machines/recorder.h"
#include "lab/machines/shared_clock.h"
#include "lab/machines/uplinks.h"
#include "lab/run/disks.h"

namespace mixcast::lab {
namespace {

// From the keeper's start to the source's.
constexpr Duration kCountdown = kWarmUp + 5s;

// No machine sees the others' traffic, and only the world outside can cut a machine off or down.
Result<> check_supported(const EventSpec& event) {
  const bool on_process = event.action == Action::kJoin || event.action == Action::kLeave ||
                          event.action == Action::kCrash || event.action == Action::kPause;
  if (on_process && event.pick.kind != Pick::kTopUploaders && event.pick.kind != Pick::kOriginFed) return {};
  return fail("across machines, events may only join, leave, crash or pause, and not pick by traffic");
}

Result<Share> find_share(const Scenario& scenario, const Options& options, const HostOptions& host) {
  for (const EventSpec& event : scenario.events) {
    if (auto supported = check_supported(event); !supported) return tl::unexpected{supported.error()};
  }
  const std::vector<Host> hosts = draw_hosts(scenario);
  const auto addresses = lay_out(scenario, hosts, host.machines);
  if (!addresses) return tl::unexpected{addresses.error()};
  std::vector<bool> mine;
  for (const Address& address : *addresses) mine.push_back(address.to_string().starts_with(host.me + ':'));
  if (std::ranges::count(mine, true) == 0) return fail("no host runs on {}", host.me);
  if (mine[kOriginHost] && (host.key.empty() || host.data.empty()))
    return fail("the origin needs --key and --data");

  const auto address_of = [all = *addresses](HostId id) { return all[id]; };
  return Commands::make(scenario, options, {host.key, host.channel, address_of, address_of})
      .map([&](Commands commands) {
        return Share{scenario,
                     hosts,
                     mine,
                     std::move(commands),
                     mine[kOriginHost] ? make_source(scenario) : SourceStream{},
                     host.data};
      });
}

std::map<int, Host> by_port(const Share& share) {
  std::map<int, Host> hosts;
  for (HostId host = 0; host < std::ssize(share.hosts); ++host) {
    if (share.mine[host]) hosts.emplace(kListenPort + host, share.hosts[host]);
  }
  return hosts;
}

Event event_of(const ClockReading& reading) {
  return {{"event", "clock"},
          {"asked_us", reading.asked.count()},
          {"told_us", reading.told.count()},
          {"wall_ms", (wall_clock().time_since_epoch() - reading.answered) / 1ms}};
}

Event summary_of(const Share& share, const Processes& processes) {
  Event summary{{"event", "finished"},
                {"cpu_percent", processes.viewer_usage().viewer_cpu_percent},
                {"rss_mb", processes.viewer_usage().viewer_rss_mb},
                {"core_wait_us", processes.viewer_core_wait().count()}};
  if (!share.mine[kOriginHost]) return summary;
  summary["archive"] = Event::array();
  for (const auto& entry : read_archive(share.commands, share.data))
    summary["archive"].push_back({entry.segment, entry.size, entry.fingerprint});
  return summary;
}

Result<> record(const Share& share, const Options& options, const Address& keeper, const Event& heading) {
  const auto clock = set_clock_by(keeper);
  if (!clock) return tl::unexpected{clock.error()};
  RecordFile machine(options.out / kMachineFile);
  RecordFile hosts(options.out / kHostsFile);
  machine.add(clock->now(), kNoHost, heading);
  const auto watch = watch_clock(keeper, *clock, [&](const ClockReading& reading) {
    machine.add(reading.answered, kNoHost, event_of(reading));
  });
  if (!watch) return tl::unexpected{watch.error()};
  Recorder recorder(share, *clock, hosts, options.out);
  if (auto ran = recorder.run(); !ran) return ran;
  if (!hosts.good()) return fail("cannot write {}", (options.out / kHostsFile).string());
  machine.add(clock->now(), kNoHost, summary_of(share, recorder.processes()));
  return {};
}

}  // namespace

Result<> record_machine(const Scenario& scenario, const Options& options, const HostOptions& host) {
  if (std::filesystem::exists(options.out / kMachineFile))
    return fail("{} holds a record already", options.out.string());
  std::signal(SIGPIPE, SIG_IGN);  // The feeder learns from its write that the origin has died.
  const auto share = find_share(scenario, options, host);
  if (!share) return tl::unexpected{share.error()};
  std::optional<Uplinks> uplinks;
  if (!host.shape.empty()) {
    if (auto limited = uplinks.emplace(host.shape).limit(by_port(*share)); !limited) return limited;
  }

  const Address keeper =
      Address::parse(fmt::format("{}:{}", host.machines.trackers.front(), kClockPort)).value();
  const bool keeps_time = host.me == host.machines.trackers.front();
  const auto keeping = keeps_time ? keep_time(keeper, RunClock(-kCountdown)) : std::jthread{};
  if (!keeping) return tl::unexpected{keeping.error()};
  return record(*share, options, keeper,
                {{"event", "began"},
                 {"machine", host.me},
                 {"keeps_time", keeps_time},
                 {"terms", terms_of(scenario, options)}});
}

}  // namespace mixcast::lab
