#include <future>
#include <set>

#include "lab/machines/evidence.h"
#include "lab/machines/machines.h"
#include "lab/report/conclude.h"
#include "lab/run/addresses.h"
#include "lab/scenario/facts_of.h"

namespace mixcast::lab {
namespace {

constexpr Duration kMaxCoreWait = 1ms;

struct Source {
  std::filesystem::path record;
  MachineLog machine;
};

Result<std::vector<Source>> read_machines(const std::vector<std::filesystem::path>& records,
                                          const Event& terms) {
  std::vector<Source> sources;
  for (const auto& record : records) {
    const auto machine = read_machine_log(record);
    if (!machine) return tl::unexpected{machine.error()};
    if (machine->terms != terms)
      return fail("{} is of another run: {}", record.string(), machine->terms.dump());
    sources.push_back({record, *machine});
  }
  std::ranges::sort(sources, {}, [](const Source& source) { return source.machine.life.from; });
  return sources;
}

// A thread for each record, since 10,000 viewers leave 90 million lines.
Result<> read_hosts(const std::vector<Source>& sources, Evidence& all) {
  std::vector<std::unique_ptr<Evidence>> parts;
  std::vector<std::future<Result<>>> outcomes;
  for (const Source& source : sources) {
    parts.emplace_back(new Evidence{.hosts = all.hosts, .is_forwarded = all.is_forwarded});
    outcomes.push_back(std::async(std::launch::async, &Evidence::add, parts.back().get(), source.record,
                                  std::cref(source.machine)));
  }
  for (std::size_t i = 0; i < parts.size(); ++i) {
    if (auto added = outcomes[i].get(); !added) return added;
    all.merge(*parts[i]);
  }
  return {};
}

std::vector<PairArchive> pair_archives(const std::vector<Source>& sources) {
  std::vector<PairArchive> archives;
  for (const Source& source : sources) {
    if (source.machine.pair_archive) archives.push_back(*source.machine.pair_archive);
  }
  return archives;
}

// What is missing would be excused: without a keeper of time, all others seem cut off.
Result<> check_complete(const std::vector<Source>& sources, const Evidence& evidence,
                        const Scenario& scenario) {
  const auto viewers = std::ssize(evidence.hosts) - first_viewer(scenario);
  if (std::ranges::none_of(sources,
                           [](const Source& s) { return s.machine.keeps_time && s.machine.finished; }))
    return fail("the record of the machine that keeps the time is missing or unfinished");
  if (evidence.origin_runs.empty() || !evidence.origin_runs.back().finished)
    return fail("no record has the origin's archive at the end");
  if (scenario.origin.standbys > 0 && pair_archives(sources).size() != 2)
    return fail("the records lack the archive of the origin or of its standby");
  if (std::ssize(evidence.viewers) != viewers)
    return fail("the records have {} of {} viewers", evidence.viewers.size(), viewers);
  return {};
}

template <typename Figure>
auto most(const std::vector<Source>& sources, Figure figure) {
  auto most = std::invoke(figure, sources.front().machine);
  for (const Source& source : sources) most = std::max(most, std::invoke(figure, source.machine));
  return most;
}

std::vector<Mark> faults_of(const MachineLog& machine, Duration duration) {
  std::vector<Mark> faults = machine.wall_jumps;
  for (const Span& cut : machine.cuts) {
    if (cut.from < duration) faults.push_back({cut, "cut off"});
  }
  if (!machine.finished) faults.push_back({{machine.life.to, machine.life.to}, "went down"});
  for (Mark& fault : faults) fault.label = fmt::format("{} {}", machine.name, fault.label);
  return faults;
}

RunFacts with_faults(RunFacts facts, const std::vector<Source>& sources, const Evidence& evidence) {
  const bool has_pair = !pair_archives(sources).empty();
  for (const auto& run : evidence.origin_runs) {
    if (has_pair && !run.finished && run.last_published > run.life.to - 1s)
      facts.failovers.push_back(run.life.to);
  }
  for (std::size_t run = 1; !has_pair && run < evidence.origin_runs.size(); ++run)
    facts.origin_outages.push_back(
        {evidence.origin_runs[run - 1].life.to, evidence.origin_runs[run].life.from});
  // An age is the difference between two machines' clocks.
  facts.clock_error = 2 * most(sources, &MachineLog::clock_error);
  for (const Source& source : sources) {
    for (const Mark& fault : faults_of(source.machine, facts.duration)) {
      fmt::print("{:7.2f} to {:7.2f} s  {}\n", to_seconds(fault.span.from), to_seconds(fault.span.to),
                 fault.label);
      facts.marks.push_back(fault);
    }
  }
  return facts;
}

void note_machines(Record& record, const std::vector<Source>& sources) {
  std::set<std::string> names;
  for (const auto& [folder, machine] : sources) {
    names.insert(machine.name);
    if (machine.archive)
      record.archives = {
          {.started = Duration::min(), .listed = Duration::max(), .entries = *machine.archive}};
    if (machine.core_wait > kMaxCoreWait)
      record.warnings.push_back(fmt::format("{} was a limit: a viewer waited {:.2f} ms for a core",
                                            machine.name, to_ms(machine.core_wait)));
  }
  record.usage = {most(sources, [](const MachineLog& machine) { return machine.usage.viewer_cpu_percent; }),
                  most(sources, [](const MachineLog& machine) { return machine.usage.viewer_rss_mb; })};
  record.driver_figures = {{"machines", names.size()},
                           {"clock_error_ms", to_ms(record.facts.clock_error)},
                           {"clock_round_trip_ms", to_ms(most(sources, &MachineLog::round_trip))},
                           {"core_wait_mean_ms", to_ms(most(sources, &MachineLog::core_wait))}};
}

void note_forwarders(Record& record, const std::vector<Source>& sources) {
  std::int64_t sent = 0;
  std::int64_t received = 0;
  for (const Source& source : sources) {
    sent += source.machine.tunnel_sent;
    received += source.machine.tunnel_received;
  }
  record.tallies.front().traffic.neighbors_max = most(sources, &MachineLog::neighbors_max);
  record.driver_figures.insert(record.driver_figures.end(),
                               {{"forwarder_late_p99_ms", to_ms(most(sources, &MachineLog::forwarder_late))},
                                {"tunnel_late_p99_ms", to_ms(most(sources, &MachineLog::tunnel_late))},
                                {"tunnel_sent", sent},
                                {"tunnel_received", received}});
}

void judge_origins(Record& record, const std::vector<Source>& sources, const Evidence& evidence,
                   const SourceStream& stream) {
  for (const Duration at : record.facts.failovers) {
    const Pauses::Summary pause = evidence.pauses.after(at);
    record.takeovers.push_back(
        {at, "origin_crash", pause.viewers, pause.median, pause.worst, pause.skipping});
  }
  std::deque<OriginLog> logs;
  for (const auto& run : evidence.origin_runs) logs.push_back(run.log);
  if (const auto pair = pair_archives(sources); !pair.empty())
    return judge_pair(logs, {pair[0], pair[1]}, stream, record);
  for (const OriginLog& log : logs) log.publish_into(record.publications, stream);
}

void judge_viewers(Record& record, Evidence& evidence) {
  const std::function<int(const Address&)> find_host =
      [&, plan = AddressPlan{evidence.hosts}](const Address& address) {
        return evidence.is_forwarded ? host_behind(plan, address) : host_at(address);
      };
  for (auto& [host, viewer] : evidence.viewers)
    viewer.log.judge(record, facts_of(host, evidence.hosts[host]), find_host);
}

}  // namespace

Result<int> judge_machines(const Scenario& scenario, const Options& options,
                           const std::vector<std::filesystem::path>& records) {
  const auto sources = read_machines(records, terms_of(scenario, options));
  if (!sources) return tl::unexpected{sources.error()};
  const std::vector<Host> hosts = draw_hosts(scenario);
  Evidence evidence{.hosts = hosts, .is_forwarded = scenario.edges.count > 0};
  if (auto read = read_hosts(*sources, evidence); !read) return tl::unexpected{read.error()};
  return check_complete(*sources, evidence, scenario).map([&] {
    Record record(with_faults(facts_of(scenario, options, Mode::kProcesses), *sources, evidence), 1);
    record.tallies.front().traffic = evidence.traffic;
    record.warnings = evidence.warnings;
    note_machines(record, *sources);
    record.driver_figures.emplace_back("links_max", evidence.links_max);
    if (evidence.is_forwarded) note_forwarders(record, *sources);
    record.warnings.push_back(fmt::format("{}uplink queues are not measured across machines",
                                          evidence.is_forwarded ? "" : "neighbors and "));
    judge_origins(record, *sources, evidence, make_source(scenario));
    judge_viewers(record, evidence);
    return conclude(record, options.out);
  });
}

}  // namespace mixcast::lab
