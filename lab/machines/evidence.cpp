#include "lab/machines/evidence.h"

namespace mixcast::lab {
namespace {

// Reads one record's hosts into the evidence.
class HostsReader {
 public:
  HostsReader(Evidence& evidence, const MachineLog& machine)
      : evidence_(evidence), machine_(machine), last_line_(machine.life.to) {}

  void add(Duration at, HostId host, const Event& event) {
    last_line_ = std::max(last_line_, at);
    const std::string name = event.value("event", "");
    if (name == "started" && host >= 0 && host < std::ssize(evidence_.hosts)) start(at, host);
    if (!bytes_sent_.contains(host)) return;
    if (name == "stats") count_traffic(at, host, event);
    if (name == "sent") {
      evidence_.traffic.sent(at, evidence_.hosts[host].role, false, event.value("udp", 0));
      evidence_.traffic.sent(at, evidence_.hosts[host].role, true, event.value("tcp", 0));
    }
    if (name == "trouble")
      evidence_.warnings.push_back(
          fmt::format("host {} {} at {:.2f} s", host, event.value("what", ""), to_seconds(at)));
    if (is_origin(host)) evidence_.origin_runs.back().log.add_event(at, event);
    if (is_origin(host) && name == "published") evidence_.origin_runs.back().last_published = at;
    if (!is_viewer(host)) return;

    Evidence::Viewer& viewer = evidence_.viewers.at(host);
    if (name == "changed") evidence_.pauses.add_fault(host, at, event["change"] != Change::kRecovered);
    if (name == "changed") return viewer.hindrances.add_change(at, event["change"]);
    viewer.hindrances.advance(at);
    viewer.log.add_event(at, event);
    evidence_.pauses.add_event(host, at, event);
  }

  // All that ran on the machine ended with its recorder.
  void end() {
    for (const auto& [host, sent] : bytes_sent_) {
      if (is_origin(host)) evidence_.origin_runs.back().life.to = last_line_;
      if (is_viewer(host)) evidence_.viewers.at(host).hindrances.add_change(last_line_, Change::kStopped);
    }
  }

 private:
  [[nodiscard]] bool is_viewer(HostId host) const { return evidence_.hosts[host].role == Role::kViewer; }
  [[nodiscard]] bool is_origin(HostId host) const {
    return host == kOriginHost || evidence_.hosts[host].role == Role::kStandby;
  }

  void start(Duration at, HostId host) {
    bytes_sent_[host] = 0;
    if (is_origin(host))
      evidence_.origin_runs.push_back({{at, at}, machine_.finished, OriginLog({at, Duration::max()})});
    if (is_viewer(host)) evidence_.viewers.try_emplace(host, at, machine_.cuts);
  }

  void count_traffic(Duration at, HostId host, const Event& stats) {
    if (is_viewer(host)) evidence_.links_max = std::max(evidence_.links_max, stats.value("neighbors", 0));
    if (evidence_.is_forwarded) return;
    const auto sent = stats.value("bytes_sent", std::int64_t{0});
    const auto more = std::max<std::int64_t>(sent - std::exchange(bytes_sent_[host], sent), 0);
    evidence_.traffic.sent(at, evidence_.hosts[host].role, false, static_cast<int>(more));
  }

  Evidence& evidence_;
  const MachineLog& machine_;
  Duration last_line_;
  std::map<HostId, std::int64_t> bytes_sent_;  // By each host that was started.
};

}  // namespace

Result<> Evidence::add(const std::filesystem::path& record, const MachineLog& machine) {
  HostsReader reader(*this, machine);
  return read_record_file(record / kHostsFile, std::bind_front(&HostsReader::add, &reader)).map([&] {
    reader.end();
  });
}

void Evidence::merge(Evidence& later) {
  viewers.merge(later.viewers);
  std::ranges::move(later.origin_runs, std::back_inserter(origin_runs));
  traffic.merge(later.traffic);
  links_max = std::max(links_max, later.links_max);
  std::ranges::move(later.warnings, std::back_inserter(warnings));
  pauses.merge(later.pauses);
}

}  // namespace mixcast::lab
