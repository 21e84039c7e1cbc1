#pragma once

#include <filesystem>

#include "lab/record/record.h"
#include "lab/run/clock.h"
#include "lab/run/process.h"
#include "lab/scenario/timeline.h"

namespace mixcast::lab {

// The hosts' processes, and what the viewers among them cost.
class Processes {
 public:
  struct Exit {
    HostId host;
    bool by_itself;
    std::string trouble;  // Empty if it ended as it should.
  };

  // What each writes to stderr is kept in `logs`.
  Processes(const std::vector<Host>& hosts, std::filesystem::path logs, RunClock clock);
  ~Processes();

  Result<> start(HostId host, const Command& command, Streams streams);
  [[nodiscard]] Fd open_log(HostId host) const;
  // These do nothing to a host that does not run.
  void hurt(const Step& step);  // Ignores steps that concern a link.
  void kill_and_wait(HostId host);
  // Notes the peak memory of a few processes, in turn: it cannot be read once they have exited.
  void sample_some();
  [[nodiscard]] std::optional<Exit> poll_exit();

  [[nodiscard]] bool runs(HostId host) const { return processes_[host].pid != 0; }
  [[nodiscard]] int viewers_running() const;
  [[nodiscard]] ProcessUsage viewer_usage() const;
  // How long a viewer that had work waited for a core, on average.
  [[nodiscard]] Duration viewer_core_wait() const;

 private:
  struct Process {
    pid_t pid = 0;
    Duration started{};
    std::optional<Duration> told_to_stop;
    Duration lived{};
    Duration cpu{};
    ProcessLoad load;
  };

  void signal(HostId host, int number);
  void sample(HostId host);
  std::optional<Exit> reap(pid_t pid, int flags);
  [[nodiscard]] std::filesystem::path log_of(HostId host) const;
  [[nodiscard]] std::span<const Process> viewers() const;

  const std::vector<Host>& hosts_;
  std::filesystem::path logs_;
  RunClock clock_;
  std::vector<Process> processes_;
  std::size_t sampled_ = 0;
};

}  // namespace mixcast::lab
