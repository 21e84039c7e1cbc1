#include "lab/run/stage.h"

#include <sys/wait.h>

#include "lab/network/address_plan.h"
#include "lab/run/addresses.h"
#include "lab/scenario/facts_of.h"

namespace mixcast::lab {
namespace {

constexpr int kMaxComplaints = 5;

}  // namespace

Stage::Stage(const Scenario& scenario, const std::vector<Host>& hosts, const SourceStream& source,
             const Commands& commands, const std::filesystem::path& work, const std::filesystem::path& logs,
             RunClock clock, Record& record)
    : hosts_(hosts),
      source_(source),
      commands_(commands),
      clock_(clock),
      record_(record),
      disks_(scenario, work),
      hindered_(hosts.size()),
      taps_(clock, scenario.audience.viewers),
      processes_(hosts, logs, clock) {
  if (scenario.origin.standbys > 0) pair_.emplace(scenario, commands, work);
}

Result<> Stage::open() {
  if (const auto command = commands_.own_tracker()) {
    const auto pid = spawn(*command, {.errors = processes_.open_log(kOriginHost)});
    if (!pid) return fail("{}", pid.error());
    own_tracker_ = *pid;
  }
  return pair_ ? pair_->start() : Result<>{};
}

Result<> Stage::perform(const Step& step) {
  if (const auto change = change_of(step.kind)) note(step.host, *change);
  processes_.hurt(step);
  if (step.kind == Step::kKill && step.host == kOriginHost && !pair_) disks_.end_run(step.at, step.disk);
  if (step.kind != Step::kStart) return {};

  const Role role = hosts_[step.host].role;
  if (role == Role::kTracker) return processes_.start(step.host, commands_.tracker(step.host), {});
  if (role == Role::kEdge)
    return processes_.start(step.host, commands_.edge(step.host, hosts_[step.host]), {});
  if (role == Role::kStaticHost) return processes_.start(step.host, commands_.static_site(step.host), {});
  return role == Role::kViewer ? start_viewer(step.host) : start_origin(step.host, step.at);
}

Result<> Stage::start_origin(HostId host, Duration at) {
  const auto& outages = record_.facts.origin_outages;
  const Duration killed =
      origin_logs_.size() < outages.size() ? outages[origin_logs_.size()].from : Duration::max();
  OriginLog& log = origin_logs_.emplace_back(Span{at, killed});
  Pipe input = Pipe::open();
  Streams streams = taps_.open([this, &log, host](Duration when, const Event& event) {
    log.add_event(when, event);
    if (pair_) pair_->note_origin(host, event);
  });
  streams.input = std::move(input.reading);
  feeders_.push_back(feed(source_, std::move(input.writing), clock_, at, record_.facts.duration,
                          std::bind_front(&OriginLog::add_event, &log)));
  disks_.begin_run(at);
  return processes_.start(
      host, pair_ ? pair_->command(host, hosts_[host]) : commands_.origin(hosts_[host], disks_.data()),
      std::move(streams));
}

Result<> Stage::start_viewer(HostId host) {
  ViewerLog& log = viewer_logs_.try_emplace(host, clock_.now()).first->second;
  return processes_.start(host, commands_.viewer(host, hosts_[host]),
                          taps_.open([this, &log, host](Duration when, const Event& event) {
                            log.add_event(when, event);
                            if (pair_) pair_->pauses().add_event(host, when, event);
                          }));
}

Result<> Stage::tend(Timeline& timeline) {
  disks_.back_up(clock_.now());
  processes_.sample_some();
  while (const auto exit = processes_.poll_exit()) {
    const bool early = exit->by_itself && clock_.now() < record_.facts.duration;
    const std::string trouble = early && exit->trouble.empty() ? "exited before the end" : exit->trouble;
    if (clock_.now() < 0s) return fail("host {} {} at its start: see its log", exit->host, trouble);
    if (!trouble.empty()) complain(exit->host, trouble);
    if (!early || hosts_[exit->host].role != Role::kViewer) continue;
    note(exit->host, Change::kExited);
    timeline.note_exit(exit->host);
  }
  return {};
}

void Stage::close(Timeline& timeline) {
  await_end(timeline);
  for (HostId host = 0; host < std::ssize(hosts_); ++host) {
    const Role role = hosts_[host].role;
    const bool may_stay = role == Role::kTracker || role == Role::kEdge || role == Role::kStaticHost;
    if (processes_.runs(host) && !may_stay) complain(host, "outlived the event");
    processes_.kill_and_wait(host);
  }
  if (own_tracker_ != 0 && waitpid(own_tracker_, nullptr, WNOHANG) == 0) kill(own_tracker_, SIGKILL);
  taps_.stop();
  feeders_.clear();
  if (complaints_ > kMaxComplaints)
    record_.warnings.push_back(fmt::format("and {} more", complaints_ - kMaxComplaints));

  if (pair_) {
    pair_->judge(origin_logs_, source_, record_);
  } else {
    for (const OriginLog& log : origin_logs_) log.publish_into(record_.publications, source_);
    record_.archives = disks_.list(commands_);
  }
  const auto find_host = std::bind_front(host_behind, AddressPlan{hosts_});
  for (auto& [host, log] : viewer_logs_) log.judge(record_, facts_of(host, hosts_[host]), find_host);
  record_.usage = processes_.viewer_usage();
}

bool Stage::origin_runs() const {
  const HostId standby = std::ranges::find(hosts_, Role::kStandby, &Host::role) - hosts_.begin();
  return processes_.runs(kOriginHost) || (pair_ && processes_.runs(standby));
}

// Those who are paused or cut off cannot learn of the end.
void Stage::await_end(Timeline& timeline) {
  for (HostId host = 0; host < std::ssize(hosts_); ++host) {
    if (hindered_[host]) processes_.kill_and_wait(host);
  }
  const Duration deadline = record_.facts.duration + record_.facts.delay + kEndGrace;
  while ((processes_.viewers_running() > 0 || origin_runs()) && clock_.now() < deadline) {
    std::ignore = tend(timeline);
    std::this_thread::sleep_for(10ms);
  }
}

void Stage::note(HostId host, Change change) {
  if (hosts_[host].role != Role::kViewer) return;
  hindered_[host] = hinders(change);
  if (pair_) pair_->pauses().add_fault(host, clock_.now(), change != Change::kRecovered);
  viewer_logs_.at(host).add_change(clock_.now(), change);
}

void Stage::complain(HostId host, std::string_view trouble) {
  if (++complaints_ > kMaxComplaints) return;
  const std::string who = host == kOriginHost ? "the origin" : fmt::format("host {}", host);
  record_.warnings.push_back(fmt::format("{} {} at {:.2f} s", who, trouble, to_seconds(clock_.now())));
}

}  // namespace mixcast::lab
