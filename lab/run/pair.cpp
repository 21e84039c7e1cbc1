#include "lab/run/pair.h"

#include <sstream>

#include "base/term.h"
#include "lab/network/nat.h"
#include "lab/record/fingerprint.h"
#include "lab/run/addresses.h"

namespace mixcast::lab {
namespace {

// What a replaced origin published this long into its successor's time is not owed to viewers.
constexpr Duration kInFlight = 500ms;

Address address_of(HostId id) { return Address::v4(private_ip(id), kListenPort); }

std::string ip_of(HostId id) {
  const std::string address = address_of(id).to_string();
  return address.substr(0, address.find(':'));
}

Result<> route(const std::string& script) {
  return output_of({"sh", "-c", fmt::format("ip -batch - <<END\n{}END", script)}).map([](const std::string&) {
  });
}

std::vector<Publication> merge(const std::deque<OriginLog>& logs, const SourceStream& source,
                               Duration duration) {
  std::vector<Publication> all;
  for (const OriginLog& log : logs) {
    Publications own{duration};
    log.publish_into(own, source);
    std::ranges::copy(own.all(), std::back_inserter(all));
  }
  std::ranges::stable_sort(all, {}, &Publication::segment);
  return all;
}

std::map<SegmentId, Publication> take_superseded(std::vector<Publication>& all) {
  std::map<SegmentId, Publication> superseded;
  Duration superseded_from = Duration::max();
  for (std::size_t i = all.size(); i-- > 1;) {
    if (is_new_term(all[i - 1].segment, all[i].segment)) superseded_from = all[i].born + kInFlight;
    if (all[i - 1].born <= superseded_from) continue;
    superseded.emplace(all[i - 1].segment, all[i - 1]);
    all.erase(all.begin() + std::ptrdiff_t(i) - 1);
  }
  return superseded;
}

Listing parse_listing(const std::string& text) {
  Listing listing;
  std::istringstream lines{text};
  for (std::string line; std::getline(lines, line);) {
    const auto entry = Event::parse(line, nullptr, false);
    if (entry.is_object())
      listing[entry.value("segment", SegmentId{-1})] = {entry.value("bytes", std::size_t{0}),
                                                        entry.value("sha256", "")};
  }
  return listing;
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
  std::vector<Publication> published = merge(logs, source, record.facts.duration);
  record.superseded = take_superseded(published);
  for (const Publication& segment : published) record.publications.add(segment);
  judge_archives(logs, source, record);
  for (const auto& [at, action] : changes_) {
    const Pauses::Summary pause = pauses_.after(at);
    record.takeovers.push_back({at, std::string{kAllActionNames[static_cast<std::size_t>(action)]},
                                pause.viewers, pause.median, pause.worst, pause.skipping});
  }
}

// Each holds all that either published, and exports the source.
void Pair::judge_archives(const std::deque<OriginLog>& logs, const SourceStream& source,
                          Record& record) const {
  const auto archive = [&](const char* verb, HostId id) {
    return output_of(commands_.archive(verb, data(id))).value_or("");
  };
  std::vector<Listing> listings;
  for (const HostId id : {kOriginHost, standby_}) {
    const Listing& listing = listings.emplace_back(parse_listing(archive("list", id)));
    for (const OriginLog& log : logs) {
      if (const auto lost = log.first_missing_from(listing))
        record.archive_faults.push_back(fmt::format("the archive of host {} lacks segment {}", id, *lost));
    }
  }
  record.unannounced = find_unannounced(record.publications.all(), listings[0], listings[1], source);
  const std::string exported = archive("export", kOriginHost);
  if (exported != archive("export", standby_))
    record.archive_faults.emplace_back("the two archives export different streams");
  if (exported.empty() || !std::ranges::equal(as_bytes(exported), ByteView{source.bytes}.last(std::min(
                                                                      exported.size(), source.bytes.size()))))
    record.archive_faults.emplace_back("the export is not the source, with every byte once");
}

}  // namespace mixcast::lab
