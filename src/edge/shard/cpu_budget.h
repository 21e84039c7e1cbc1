#pragma once

#include <deque>

#include "base/units.h"

namespace mixcast {

// For how many more whole streams a shard's thread has time (journal/edge-overload.md).
//
// All of the thread's time is put down to the streams that it pushes, since any joiner may need a whole one.
// A stream's cost is the higher of the last second's and the last ten's. Otherwise each lull would let more
// viewers in, and nobody leaves when the lull ends.
class CpuBudget {
 public:
  struct Sample {
    double busy = 0;  // Over about the last second.
    double streams = 0;
    std::uint64_t joins = 0;  // Since the start.
    int unserved = 0;         // Members that get no video.
  };

  void update(Instant now, const Sample& sample);

  // Until the thread is `most_busy`. It is negative beyond that.
  [[nodiscard]] double room(double most_busy) const;
  // Joiners whose cost is yet to show.
  [[nodiscard]] double pending() const { return pending_; }

 private:
  struct Mean {
    double busy = 0;
    double streams = 0;

    [[nodiscard]] double cost() const;
  };

  Mean short_;
  Mean long_;
  double streams_ = 0;
  double pending_ = 0;
  std::deque<std::pair<Instant, std::uint64_t>> joins_;  // At the recent updates.
};

}  // namespace mixcast
