#pragma once

#include <deque>
#include <map>
#include <optional>
#include <vector>

#include "lab/scenario/victims.h"

namespace mixcast::lab {

// One thing that happens to one host.
struct Step {
  enum Kind {
    // To its process.
    kStart,
    kStop,  // SIGTERM.
    kKill,
    kPause,
    kResume,
    // To its link.
    kCut,
    kPartition,
    kReconnect,  // Ends a cut or a partition.
    kThrottle,
    kUnthrottle,
    kNarrow,
    kWiden,
    // Another program begins to send or fetch a file over its link, which must have no hiccups.
    kUpload,
    kDownload,
    kEndTransfers,
  };

  Duration at{};
  Kind kind = kStart;
  HostId host = 0;
  int side = 0;             // kPartition: from 1. Hosts of one side reach each other.
  double factor = 1;        // kThrottle.
  Disk disk = Disk::kKept;  // kKill and the next kStart of the origin.
  Rate downlink;            // kNarrow.
};

[[nodiscard]] std::vector<Duration> server_fault_times(const EventSpec& event);

// Turns a scenario into steps, from the servers' start at -kWarmUp on, and picks victims as their time comes.
class Timeline {
 public:
  // Keeps references to its arguments.
  Timeline(const Scenario& scenario, const std::vector<Host>& hosts);

  // Duration::max() when nothing is left.
  [[nodiscard]] Duration next_at() const;
  // The next step that is due by `now`. It carries the time that it was due.
  [[nodiscard]] std::optional<Step> poll(Duration now, const RecentTraffic& traffic);
  // A viewer has exited by itself, and can be nobody's victim.
  void note_exit(HostId host);

  // Victims for whom no host fitted.
  [[nodiscard]] int left_out() const { return left_out_; }

 private:
  struct Fault {
    Duration at;
    int event;
    int turn;  // Within its event.
  };

  std::optional<Step> begin(const Fault& fault, const RecentTraffic& traffic);
  Step release();
  void begin_region_cut(const Fault& fault);
  // If its region is cut off at that time.
  void cut_with_region(Duration at, HostId host);
  [[nodiscard]] Duration draw_length(const Fault& fault) const;

  const Scenario& scenario_;
  const std::vector<Host>& hosts_;
  Victims victims_;
  std::vector<Fault> region_cuts_;        // Those that have begun.
  std::vector<Fault> faults_;             // Without victims yet, the latest first.
  std::multimap<Duration, Step> starts_;  // Starts, and the ends of faults: each makes its host fair game.
  std::deque<Step> cuts_;                 // With a region. They are due at once.
  int left_out_ = 0;
};

}  // namespace mixcast::lab
