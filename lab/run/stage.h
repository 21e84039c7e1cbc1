#pragma once

#include <deque>
#include <map>

#include "lab/run/disks.h"
#include "lab/run/origin_log.h"
#include "lab/run/pair.h"
#include "lab/run/processes.h"
#include "lab/run/taps.h"
#include "lab/run/viewer_log.h"
#include "lab/scenario/timeline.h"

namespace mixcast::lab {

// After the source has ended and the delay has passed, processes get this long to exit.
inline constexpr Duration kEndGrace = 4s;

// Starts and hurts the hosts' processes, and takes down all that they say.
class Stage {
 public:
  // Keeps references to its arguments. `work` is a folder for the origin's disks.
  Stage(const Scenario& scenario, const std::vector<Host>& hosts, const SourceStream& source,
        const Commands& commands, const std::filesystem::path& work, const std::filesystem::path& logs,
        RunClock clock, Record& record);

  // Starts what is no host of its own.
  Result<> open();
  Result<> perform(const Step& step);
  // Every few milliseconds. Fails if a server could not start.
  Result<> tend(Timeline& timeline);
  // After the source has ended: lets the viewers play what is left, ends every process and fills the record.
  void close(Timeline& timeline);

  // Null without a standby.
  [[nodiscard]] Pair* pair() { return pair_ ? &*pair_ : nullptr; }
  [[nodiscard]] const Processes& processes() const { return processes_; }

 private:
  Result<> start_origin(HostId host, Duration at);
  Result<> start_viewer(HostId host);
  void note(HostId host, Change change);
  void complain(HostId host, std::string_view trouble);
  [[nodiscard]] bool origin_runs() const;
  void await_end(Timeline& timeline);

  const std::vector<Host>& hosts_;
  const SourceStream& source_;
  const Commands& commands_;
  RunClock clock_;
  Record& record_;
  Disks disks_;
  std::optional<Pair> pair_;
  std::deque<OriginLog> origin_logs_;
  std::map<HostId, ViewerLog> viewer_logs_;
  std::vector<bool> hindered_;
  pid_t own_tracker_ = 0;
  int complaints_ = 0;
  // These two end once the processes have, so those come last.
  Taps taps_;
  std::vector<std::jthread> feeders_;
  Processes processes_;
};

}  // namespace mixcast::lab
