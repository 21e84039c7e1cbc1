#include "lab/run/processes.h"

#include <fcntl.h>
#include <sys/resource.h>
#include <sys/wait.h>

#include <csignal>
#include <cstring>

namespace mixcast::lab {
namespace {

constexpr Duration kMaxStopTime = 2s;

Duration length_of(timeval time) { return 1s * time.tv_sec + 1us * time.tv_usec; }

std::string trouble_in(int status, Duration stop_time) {
  if (WIFSIGNALED(status)) return fmt::format("died ({})", strsignal(WTERMSIG(status)));
  if (status != 0) return fmt::format("exited with {}", WEXITSTATUS(status));
  return stop_time > kMaxStopTime ? fmt::format("took {} ms to stop", stop_time / 1ms) : "";
}

}  // namespace

Processes::Processes(const std::vector<Host>& hosts, std::filesystem::path logs, RunClock clock)
    : hosts_(hosts), logs_(std::move(logs)), clock_(clock), processes_(hosts.size()) {}

Processes::~Processes() {
  for (HostId host = 0; host < std::ssize(processes_); ++host) kill_and_wait(host);
}

Fd Processes::open_log(HostId host) const {
  return Fd{open(log_of(host).c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0644)};
}

Result<> Processes::start(HostId host, const Command& command, Streams streams) {
  streams.errors = open_log(host);
  const Duration now = clock_.now();
  return spawn(command, streams).map([&](pid_t pid) { processes_[host] = {.pid = pid, .started = now}; });
}

void Processes::hurt(const Step& step) {
  if (step.kind == Step::kStop) signal(step.host, SIGTERM);
  if (step.kind == Step::kPause) signal(step.host, SIGSTOP);
  if (step.kind == Step::kResume) signal(step.host, SIGCONT);
  if (step.kind == Step::kKill) kill_and_wait(step.host);
}

void Processes::signal(HostId host, int number) {
  if (!runs(host)) return;
  if (number == SIGTERM) {
    sample(host);
    processes_[host].told_to_stop = clock_.now();
  }
  kill(processes_[host].pid, number);
}

void Processes::kill_and_wait(HostId host) {
  if (!runs(host)) return;
  sample(host);
  kill(processes_[host].pid, SIGKILL);
  reap(processes_[host].pid, 0);
}

void Processes::sample_some() {
  for (std::size_t i = 0; i <= processes_.size() / 200; ++i) sample(sampled_++ % processes_.size());
}

void Processes::sample(HostId host) {
  if (!runs(host)) return;
  const ProcessLoad load = load_of(processes_[host].pid);
  if (load.peak_rss_mb > 0) processes_[host].load = load;
}

std::optional<Processes::Exit> Processes::poll_exit() { return reap(-1, WNOHANG); }

std::optional<Processes::Exit> Processes::reap(pid_t pid, int flags) {
  int status = 0;
  rusage usage{};
  pid = wait4(pid, &status, flags, &usage);
  const auto process = std::ranges::find(processes_, pid, &Process::pid);
  if (pid <= 0 || process == processes_.end()) return std::nullopt;

  const HostId host = process - processes_.begin();
  const Duration now = clock_.now();
  process->pid = 0;
  process->lived = now - process->started;
  process->cpu = length_of(usage.ru_utime) + length_of(usage.ru_stime);
  std::error_code no_log;
  if (std::filesystem::file_size(log_of(host), no_log) == 0) std::filesystem::remove(log_of(host), no_log);
  return Exit{.host = host,
              .by_itself = !process->told_to_stop,
              .trouble = trouble_in(status, now - process->told_to_stop.value_or(now))};
}

int Processes::viewers_running() const {
  return std::ranges::count_if(viewers(), [](const Process& viewer) { return viewer.pid != 0; });
}

ProcessUsage Processes::viewer_usage() const {
  Duration cpu{};
  Duration lived = 1us;
  double rss_mb = 0;
  for (const Process& viewer : viewers()) {
    cpu += viewer.cpu;
    lived += viewer.lived;
    rss_mb = std::max(rss_mb, viewer.load.peak_rss_mb);
  }
  return {.viewer_cpu_percent = 100 * to_seconds(cpu) / to_seconds(lived), .viewer_rss_mb = rss_mb};
}

Duration Processes::viewer_core_wait() const {
  Duration waited{};
  std::int64_t turns = 1;
  for (const Process& viewer : viewers()) {
    waited += viewer.load.waited;
    turns += viewer.load.turns;
  }
  return waited / turns;
}

std::filesystem::path Processes::log_of(HostId host) const {
  return logs_ / fmt::format("host-{}.log", host);
}

std::span<const Processes::Process> Processes::viewers() const {
  const auto first = std::ranges::find(hosts_, Role::kViewer, &Host::role) - hosts_.begin();
  return std::span{processes_}.subspan(first);
}

}  // namespace mixcast::lab
