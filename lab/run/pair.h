#pragma once

#include <deque>

#include "lab/record/record.h"
#include "lab/run/commands.h"
#include "lab/run/etcd_cluster.h"
#include "lab/run/origin_log.h"
#include "lab/run/pauses.h"
#include "lab/scenario/timeline.h"

namespace mixcast::lab {

// An origin, its standby and their etcd. The source feeds both, and the faults hit whichever is acting then.
// The three talk over loopback, as within one data center; the mesh and the trackers are behind the
// forwarder.
class Pair {
 public:
  // Keeps references to its arguments.
  Pair(const Scenario& scenario, const Commands& commands, const std::filesystem::path& work);

  Result<> start();
  [[nodiscard]] Command command(HostId id, const Host& host) const;
  // From any thread.
  void note_origin(HostId id, const Event& event);
  [[nodiscard]] Pauses& pauses() { return pauses_; }

  // Does its own part of the next fault that is due, and returns the part for a process or the forwarder.
  [[nodiscard]] Result<std::optional<Step>> poll(Duration now);
  // After every process has ended.
  void judge(const std::deque<OriginLog>& logs, const SourceStream& source, Record& record) const;

 private:
  struct Fault {
    Action action;
    Duration lasts{};
    std::optional<Step> ends;  // Set for the end of one.
  };

  Result<std::optional<Step>> begin(Duration at, const Fault& fault);
  Result<> set_cut(HostId id, bool cut) const;
  void judge_archives(const std::deque<OriginLog>& logs, const SourceStream& source, Record& record) const;
  [[nodiscard]] std::filesystem::path data(HostId id) const { return work_ / fmt::format("data-{}", id); }
  [[nodiscard]] int number_of(HostId id) const { return id == kOriginHost ? 1 : 2; }

  const Commands& commands_;
  std::filesystem::path work_;
  HostId standby_;
  EtcdCluster etcd_;
  std::multimap<Duration, Fault> faults_;
  std::vector<std::pair<Duration, Action>> changes_;
  Pauses pauses_;
  std::mutex mutex_;
  std::pair<SegmentId, HostId> newest_{0, kOriginHost};
};

}  // namespace mixcast::lab
