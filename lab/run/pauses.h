#pragma once

#include <map>
#include <mutex>

#include "lab/run/transcript.h"
#include "lab/scenario/hosts.h"

namespace mixcast::lab {

// What a change of origin costs each viewer: the longest time between two played segments, in the seconds
// after it. A viewer that has a fault of its own then, or had not begun to play, is left out.
class Pauses {
 public:
  // Those of a viewer, from any thread.
  void add_event(HostId viewer, Duration at, const Event& event);
  void add_fault(HostId viewer, Duration at, bool begins);
  // Takes over other viewers, once nothing is added any more.
  void merge(Pauses& other) { lives_.merge(other.lives_); }

  struct Summary {
    int viewers = 0;
    Duration median{};
    Duration worst{};
    int skipping = 0;  // Viewers that skipped anything.
  };
  [[nodiscard]] Summary after(Duration change) const;

 private:
  struct Life {
    std::vector<Duration> plays;
    std::vector<Duration> skips;
    std::vector<Range<Duration>> faults;
  };

  std::mutex mutex_;
  std::map<HostId, Life> lives_;
};

}  // namespace mixcast::lab
