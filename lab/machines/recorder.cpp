#include "lab/machines/recorder.h"

#include "lab/run/stage.h"

#include "lab/scenario/facts_of.h"

namespace mixcast::lab {
namespace {

constexpr Duration kTendPeriod = 10ms;

Event changed(Change change) { return {{"event", "changed"}, {"change", change}}; }

}  // namespace

Recorder::Recorder(const Share& share, RunClock clock, RecordFile& file, const std::filesystem::path& logs)
    : share_(share),
      clock_(clock),
      file_(file),
      taps_(clock, std::ranges::count(share.mine, true)),
      processes_(share.hosts, logs, clock) {}

// A recorder that is started again after its machine went down brings back the servers. A viewer runs only
// once.
Result<> Recorder::run() {
  Timeline timeline(share_.scenario, share_.hosts);
  const Duration began = clock_.now();
  const Duration end = share_.scenario.duration + share_.commands.delay() + kEndGrace;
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
  const auto record = [this, host](Duration at, const Event& event) { file_.add(at, host, event); };
  Streams streams = taps_.open(record);
  if (what.role == Role::kViewer)
    return processes_.start(host, share_.commands.viewer(host, what), std::move(streams));

  Pipe input = Pipe::open();
  streams.input = std::move(input.reading);
  feeder_ =
      feed(share_.source, std::move(input.writing), clock_, clock_.now(), share_.scenario.duration, record);
  return processes_.start(host, share_.commands.origin(what, share_.data), std::move(streams));
}

void Recorder::tend() {
  processes_.sample_some();
  while (const auto exit = processes_.poll_exit()) {
    const bool early = exit->by_itself && clock_.now() < share_.scenario.duration;
    if (early) note(exit->host, changed(Change::kExited));
    if (early || !exit->trouble.empty())
      note(exit->host,
           {{"event", "trouble"}, {"what", exit->trouble.empty() ? "exited before the end" : exit->trouble}});
  }
}

}  // namespace mixcast::lab
