#pragma once

#include <map>

#include "lab/record/facts.h"
#include "lab/record/publications.h"
#include "lab/record/site_traffic.h"
#include "lab/record/tally.h"

namespace mixcast::lab {

// What a disk held when a run of the origin ended.
struct ArchiveListing {
  struct Entry {
    SegmentId segment = 0;
    std::size_t size = 0;
    Fingerprint fingerprint = 0;
  };

  Duration started{};                     // When that run began,
  Duration disk_as_of = Duration::max();  // on a disk that had lost what was published after this.
  Duration listed{};
  std::vector<Entry> entries;
};

// What only real processes show.
struct ProcessUsage {
  double viewer_cpu_percent = 0;
  double viewer_rss_mb = 0;
};

// What a change of the acting origin cost the viewers that had no trouble of their own.
struct TakeoverCost {
  Duration at{};
  std::string cause;
  int viewers = 0;
  Duration median_pause{};
  Duration worst_pause{};
  int skipping = 0;
};

// The one record that both modes feed. A driver makes it, adds to `publications` and each thread's
// `traffic`, shows each viewer's life to a ViewerJudge (lab/check), and hands it to conclude() (lab/report).
struct Record {
  Record(RunFacts run, int threads)
      : facts(std::move(run)), publications(facts.duration), tallies(threads, Tally{facts}) {}

  const RunFacts facts;
  Publications publications;
  // What a replaced origin went on to publish. It is owed to nobody, but a viewer may get some.
  std::map<SegmentId, Publication> superseded;
  // What both archives of a pair hold just after an origin's last `published` line, and is the input there.
  std::map<SegmentId, Publication> unannounced;
  std::vector<Tally> tallies;  // One for each thread.
  std::vector<ArchiveListing> archives;
  std::vector<std::string> archive_faults;  // Of an origin and its standby.
  std::vector<TakeoverCost> takeovers;
  std::vector<SiteTraffic> sites;
  std::optional<ProcessUsage> usage;
  std::vector<std::pair<std::string, double>> driver_figures;  // About the run itself, such as wall_s.
  std::vector<std::string> warnings;                           // Printed with the verdict.
  int victims_left_out = 0;
};

}  // namespace mixcast::lab
