#pragma once

#include <map>

#include "lab/machines/hindrances.h"
#include "lab/machines/machine_log.h"
#include "lab/run/origin_log.h"
#include "lab/run/pauses.h"

namespace mixcast::lab {

// What the hosts of all records said, in the form that a run on one machine leaves it in.
struct Evidence {
  struct Viewer {
    Viewer(Duration started, std::span<const Span> cuts) : log(started), hindrances(log, started, cuts) {}

    ViewerLog log;
    Hindrances hindrances;
  };
  struct OriginRun {
    Span life;
    bool finished = false;
    OriginLog log;
    Duration last_published = Duration::min();
  };

  Result<> add(const std::filesystem::path& record, const MachineLog& machine);
  // Takes over that of a record which began later.
  void merge(Evidence& later);

  std::map<HostId, Viewer> viewers;
  std::vector<OriginRun> origin_runs;
  Traffic traffic;  // By the forwarders, or else by the hosts' own word.
  int links_max = 0;
  std::vector<std::string> warnings;
  Pauses pauses;
  const std::vector<Host>& hosts;
  bool is_forwarded = false;
};

}  // namespace mixcast::lab
