#include "lab/run/pair.h"

#include "lab/network/nat.h"
#include "lab/run/addresses.h"
#include "lab/run/pair_judge.h"

namespace mixcast::lab {
namespace {

Address address_of(HostId id) { return Address::v4(private_ip(id), kListenPort); }

std::string ip_of(HostId id) { return dotted(private_ip(id)); }

Result<> route(const std::string& script) {
  return output_of({"sh", "-c", fmt::format("ip -batch - <<END\n{}END", script)}).map([](const std::string&) {
  });
}

}  // namespace

Pair::Pair(const Scenario& scenario, const Commands& commands, const std::filesystem::path& work)
    : commands_(commands), work_(work), standby_(first_viewer(scenario) - 1), etcd_(work) {
  Random random = random_for(scenario, "origins");
  for (const EventSpec& event : scenario.events) {
    if (!concerns_pair(event.action)) continue;
    for (const Duration at : server_fault_times(event))
      faults_.emplace(at, Fault{event.action, random.between(event.lasts.low, event.lasts.high)});
  }
}

Result<> Pair::start() {
  const std::string direct =
      fmt::format("rule add pref 4 to {} table local\nrule add pref 4 to {} table local\n",
                  ip_of(kOriginHost), ip_of(standby_));
  return route(direct).and_then([&] { return etcd_.start(); });
}

Command Pair::command(HostId id, const Host& host) const {
  Command command = commands_.origin(host, data(id), id);
  command.insert(command.end(),
                 {"--partner", address_of(id == standby_ ? kOriginHost : standby_).to_string()});
  for (int member = 0; member < EtcdCluster::kMembers; ++member)
    command.insert(command.end(), {"--etcd", EtcdCluster::url(number_of(id), member)});
  return command;
}

void Pair::note_origin(HostId id, const Event& event) {
  const std::lock_guard lock{mutex_};
  newest_ = std::max(newest_, {event.value("segment", SegmentId{0}), id});
}

Result<std::optional<Step>> Pair::poll(Duration now) {
  if (faults_.empty() || faults_.begin()->first > now) return std::nullopt;
  const auto due = faults_.extract(faults_.begin());
  const Fault& fault = due.mapped();
  if (!fault.ends) return begin(due.key(), fault);
  if (fault.action == Action::kEtcdLeaderCrash)
    return etcd_.start().map([] { return std::optional<Step>{}; });
  return (fault.action == Action::kOriginCut ? set_cut(fault.ends->host, false) : Result<>{}).map([&] {
    return fault.ends;
  });
}

Result<std::optional<Step>> Pair::begin(Duration at, const Fault& fault) {
  const HostId acting = (std::lock_guard{mutex_}, newest_.second);
  const auto lasting = [&](Step::Kind begins, Step::Kind ends) {
    faults_.emplace(at + fault.lasts, Fault{fault.action, {}, Step{at + fault.lasts, ends, acting}});
    return std::optional{Step{at, begins, acting}};
  };
  if (fault.action == Action::kEtcdLeaderCrash) {
    faults_.emplace(at + fault.lasts, Fault{fault.action, {}, Step{}});
    return etcd_.kill_leader().map([] { return std::optional<Step>{}; });
  }
  changes_.emplace_back(at, fault.action);
  if (fault.action == Action::kOriginCrash) return lasting(Step::kKill, Step::kStart);
  if (fault.action == Action::kOriginPause) return lasting(Step::kPause, Step::kResume);
  if (fault.action == Action::kOriginCut)
    return set_cut(acting, true).map([&] { return lasting(Step::kCut, Step::kReconnect); });
  return spawn(commands_.handover(acting), {}).map([](pid_t) { return std::optional<Step>{}; });
}

Result<> Pair::set_cut(HostId id, bool cut) const {
  return route(fmt::format(
      "rule {0} pref 1 to 127.0.{1}.0/24 blackhole\nrule {0} pref 1 from 10.1.0.0/16 to {2} blackhole\n"
      "rule {0} pref 1 from 10.1.0.0/16 to {3} blackhole\n",
      cut ? "add" : "del", number_of(id), ip_of(kOriginHost), ip_of(standby_)));
}

void Pair::judge(const std::deque<OriginLog>& logs, const SourceStream& source, Record& record) const {
  judge_pair(logs,
             {read_pair_archive(commands_, kOriginHost, data(kOriginHost)),
              read_pair_archive(commands_, standby_, data(standby_))},
             source, record);
  for (const auto& [at, action] : changes_) {
    const Pauses::Summary pause = pauses_.after(at);
    record.takeovers.push_back({at, std::string{kAllActionNames[static_cast<std::size_t>(action)]},
                                pause.viewers, pause.median, pause.worst, pause.skipping});
  }
}

}  // namespace mixcast::lab
