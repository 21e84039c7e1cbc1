#include "lab/machines/recorder.h"

#include "lab/run/addresses.h"
#include "lab/run/stage.h"
#include "lab/scenario/facts_of.h"

namespace mixcast::lab {
namespace {

constexpr Duration kTendPeriod = 10ms;

Event changed(Change change) { return {{"event", "changed"}, {"change", change}}; }

// It has the address of the first static host, which servers find on the machine that keeps the time.
std::string etcd_url(std::uint32_t ip) { return fmt::format("http://{}:2379", dotted(ip)); }

}  // namespace

Recorder::Recorder(const Share& share, RunClock clock, RecordFile& file, const std::filesystem::path& logs,
                   Forwarder* forwarder)
    : share_(share),
      clock_(clock),
      file_(file),
      forwarder_(forwarder),
      taps_(clock, std::ranges::count(share.mine, true)),
      processes_(share.hosts, logs, clock) {}

// A recorder that is started again after its machine went down brings back the servers. A viewer runs only
// once.
Result<> Recorder::run() {
  Timeline timeline(share_.scenario, share_.hosts);
  const Duration began = clock_.now();
  const Duration end = share_.scenario.duration + share_.commands.delay() + kEndGrace;
  if (share_.has_pair() && share_.keeps_time) {
    if (auto started = start_etcd(); !started) return started;
  }
  for (Duration now = began; now < end; now = clock_.now()) {
    tend();
    while (const auto step = timeline.poll(now, NoTraffic{})) {
      const bool bygone = step->at < began && share_.hosts[step->host].role == Role::kViewer;
      if (!share_.mine[step->host] || bygone) continue;
      if (auto performed = perform(*step); !performed) return performed;
    }
    clock_.sleep_until(std::min(timeline.next_at(), now + kTendPeriod));
  }
  for (HostId host = 0; host < std::ssize(share_.hosts); ++host) processes_.kill_and_wait(host);
  taps_.stop();
  return {};
}

Result<> Recorder::perform(const Step& step) {
  if (forwarder_ != nullptr) forwarder_->apply(step);
  if (step.kind == Step::kStart) return start(step.host);
  if (!processes_.runs(step.host)) return {};
  note(step.host, changed(*change_of(step.kind)));
  processes_.hurt(step);
  return {};
}

Result<> Recorder::start(HostId host) {
  note(host, {{"event", "started"}});
  const Host& what = share_.hosts[host];
  if (what.role == Role::kTracker) return processes_.start(host, share_.commands.tracker(host), {});
  if (what.role == Role::kEdge) return processes_.start(host, share_.commands.edge(host, what), {});
  if (what.role == Role::kStaticHost) return processes_.start(host, share_.commands.static_site(host), {});
  Streams streams = taps_.open([this, host](Duration at, const Event& event) { file_.add(at, host, event); });
  if (what.role != Role::kViewer) return start_origin(host, std::move(streams));
  return processes_.start(host, share_.commands.viewer(host, what), std::move(streams));
}

Result<> Recorder::start_origin(HostId host, Streams streams) {
  if (const auto tracker = share_.commands.own_tracker(host)) {
    if (const auto pid = spawn(*tracker, {.errors = processes_.open_log(host)}); !pid)
      return fail("{}", pid.error());
  }
  Command command = share_.commands.origin(share_.hosts[host], share_.data, host);
  if (share_.has_pair()) {
    const Address partner =
        Address::v4(public_ip(host == kOriginHost ? share_.standby() : kOriginHost), kListenPort);
    command.insert(command.end(), {"--partner", partner.to_string(), "--etcd",
                                   etcd_url(public_ip(static_host(share_.scenario, 0)))});
  }
  const auto record = [this, host](Duration at, const Event& event) { file_.add(at, host, event); };
  Pipe input = Pipe::open();
  streams.input = std::move(input.reading);
  feeder_ =
      feed(share_.source, std::move(input.writing), clock_, clock_.now(), share_.scenario.duration, record);
  return processes_.start(host, command, std::move(streams));
}

Result<> Recorder::start_etcd() {
  const HostId host = static_host(share_.scenario, 0);
  return spawn({"etcd", "--data-dir", share_.data / "etcd", "--listen-client-urls", etcd_url(0),
                "--advertise-client-urls", etcd_url(public_ip(host))},
               {.errors = processes_.open_log(host)})
      .map([](pid_t) {});
}

void Recorder::note_traffic() {
  traffic_noted_ = clock_.now();
  for (HostId host = 0; host < std::ssize(share_.hosts); ++host) {
    if (!share_.mine[host]) continue;
    const auto [udp, tcp] = forwarder_->take_bytes_sent(host);
    if (udp + tcp > 0) note(host, {{"event", "sent"}, {"udp", udp}, {"tcp", tcp}});
  }
}

void Recorder::tend() {
  processes_.sample_some();
  if (forwarder_ != nullptr && clock_.now() / 1s != traffic_noted_ / 1s) note_traffic();
  while (const auto exit = processes_.poll_exit()) {
    const bool early = exit->by_itself && clock_.now() < share_.scenario.duration;
    if (early) note(exit->host, changed(Change::kExited));
    if (early || !exit->trouble.empty())
      note(exit->host,
           {{"event", "trouble"}, {"what", exit->trouble.empty() ? "exited before the end" : exit->trouble}});
  }
}

}  // namespace mixcast::lab
