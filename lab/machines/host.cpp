#include <csignal>

#include "lab/machines/links.h"
#include "lab/machines/machines.h"
#include "lab/machines/recorder.h"
#include "lab/machines/shared_clock.h"
#include "lab/machines/uplinks.h"
#include "lab/run/disks.h"
#include "lab/run/pair_judge.h"

namespace mixcast::lab {
namespace {

// From the keeper's start to the source's.
constexpr Duration kCountdown = kWarmUp + 5s;

// No machine sees the others' traffic, and only the world outside can cut a machine off or down.
Result<> check_supported(const Scenario& scenario) {
  const bool is_forwarded = scenario.edges.count > 0;
  if (scenario.origin.standbys > 0 && !is_forwarded) return fail("across machines, a standby needs edges");
  for (const EventSpec& event : scenario.events) {
    const bool on_process = event.action == Action::kJoin || event.action == Action::kLeave ||
                            event.action == Action::kCrash || event.action == Action::kPause ||
                            concerns_edges(event.action);
    const bool on_link =
        event.action == Action::kCut || event.action == Action::kThrottle || event.action == Action::kNarrow;
    if (!on_process && !(on_link && is_forwarded))
      return fail("across machines, this scenario cannot have a {}",
                  kAllActionNames[static_cast<std::size_t>(event.action)]);
    if (event.pick.kind == Pick::kTopUploaders || event.pick.kind == Pick::kOriginFed)
      return fail("across machines, events cannot pick by traffic");
  }
  return {};
}

Result<Venue> find_venue(const Scenario& scenario, const Options& options, const HostOptions& host,
                         const std::vector<Address>& addresses) {
  const auto address_of = [addresses](HostId id) { return addresses[id]; };
  if (scenario.edges.count == 0) return Venue{host.key, host.channel, address_of, address_of};
  auto venue = make_forwarded_venue(scenario, options.out, host.key, host.channel);
  if (venue) venue->standby_has_tracker = scenario.origin.standbys > 0;
  return venue;
}

Result<Share> find_share(const Scenario& scenario, const Options& options, const HostOptions& host) {
  Share share{.scenario = scenario,
              .hosts = draw_hosts(scenario),
              .data = host.data,
              .keeps_time = host.me == host.machines.clock};
  const auto addresses = check_supported(scenario).and_then(
      [&] { return lay_out(scenario, share.hosts, host.machines, host.me); });
  if (!addresses) return tl::unexpected{addresses.error()};
  share.addresses = *addresses;
  for (const Address& address : *addresses)
    share.mine.push_back(address.to_string().starts_with(host.me + ':'));
  if (std::ranges::count(share.mine, true) == 0) return fail("no host runs on {}", host.me);
  if ((share.origin() || (share.has_pair() && share.keeps_time)) && (host.key.empty() || host.data.empty()))
    return fail("the machines of the origin and of etcd need --key and --data");
  if (share.origin()) share.source = make_source(scenario);
  return find_venue(scenario, options, host, *addresses)
      .and_then([&](const Venue& venue) { return Commands::make(scenario, options, venue); })
      .map([&](Commands commands) {
        share.commands = std::move(commands);
        return std::move(share);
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
  if (share.origin() && share.has_pair())
    summary["pair_archive"] = read_pair_archive(share.commands, *share.origin(), share.data);
  if (!share.origin() || share.has_pair()) return summary;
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
  const auto links = share.scenario.edges.count > 0 ? ForwardedLinks::open(share, *clock) : nullptr;
  if (!links) return tl::unexpected{links.error()};
  Recorder recorder(share, *clock, hosts, options.out, *links ? &(*links)->forwarder() : nullptr);
  if (auto ran = recorder.run(); !ran) return ran;
  if (*links) machine.add(clock->now(), kNoHost, (*links)->stop());
  if (!hosts.good()) return fail("cannot write {}", (options.out / kHostsFile).string());
  machine.add(clock->now(), kNoHost, summary_of(share, recorder.processes()));
  return {};
}

}  // namespace

Result<> record_machine(const Scenario& scenario, const Options& options, HostOptions host) {
  if (host.machines.clock.empty() && !host.machines.trackers.empty())
    host.machines.clock = host.machines.trackers.front();
  const auto keeper = Address::parse(fmt::format("{}:{}", host.machines.clock, kClockPort));
  if (!keeper) return fail("--clock or --trackers must name the machine that keeps the time");
  if (std::filesystem::exists(options.out / kMachineFile))
    return fail("{} holds a record already", options.out.string());
  std::signal(SIGPIPE, SIG_IGN);  // The feeder learns from its write that the origin has died.
  const auto share = find_share(scenario, options, host);
  if (!share) return tl::unexpected{share.error()};
  std::optional<Uplinks> uplinks;
  if (!host.shape.empty()) {
    if (auto limited = uplinks.emplace(host.shape).limit(by_port(*share)); !limited) return limited;
  }

  const auto keeping = share->keeps_time ? keep_time(*keeper, RunClock(-kCountdown)) : std::jthread{};
  if (!keeping) return tl::unexpected{keeping.error()};
  return record(*share, options, *keeper,
                {{"event", "began"},
                 {"machine", host.me},
                 {"keeps_time", share->keeps_time},
                 {"terms", terms_of(scenario, options)}});
}

}  // namespace mixcast::lab
