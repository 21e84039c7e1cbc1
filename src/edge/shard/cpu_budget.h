#pragma once

#include <algorithm>
#include <deque>

#include "base/units.h"

namespace mixcast {

// For how many more whole streams a thread has time (journal/edge-overload.md, journal/edge-rush.md).
//
// All of the thread's time is put down to the streams that it sends, since any joiner may need a whole one.
// While many join, the time is also theirs, and gives only bounds for a stream's cost. The last known cost
// then holds as far as the bounds allow. It counts as no less than its mean of ten seconds. Otherwise each
// lull would let more viewers in, and nobody leaves when the lull ends.
class CpuBudget {
 public:
  // Shares of a core for 2.5 Mbit/s, by data channel and by HTTPS.
  static constexpr double kChannelCost = 0.0018;
  static constexpr double kHttpsCost = 0.0004;

  struct Sample {
    double busy = 0;  // Over about the last second.
    double streams = 0;
    std::uint64_t joins = 0;  // Since the start.
    int unserved = 0;         // Members that get no video.
    double busy_beside = 0;   // What other threads on the core add to `busy`.
    double worked = 0;        // All that was sent in that second, in streams, if joiners' backlogs add to it.
  };

  // The usual cost stands in for a measurement while there are few streams.
  explicit CpuBudget(double usual_cost)
      : usual_cost_(usual_cost), cost_(usual_cost), mean_cost_(usual_cost) {}

  void update(Instant now, const Sample& sample);

  // Until the core is `most_busy`. It is negative beyond that.
  [[nodiscard]] double room(double most_busy) const;
  // The same, less the places that are held for joiners.
  [[nodiscard]] double room_for_joiners(double most_busy) const { return room(most_busy) - awaited_; }
  // Joiners whose cost is yet to show.
  [[nodiscard]] double pending() const { return pending_; }
  // How busy the present streams will keep the thread.
  [[nodiscard]] double claim() const;

 private:
  struct Mark {
    Instant time;
    std::uint64_t joins = 0;
    double streams = 0;
  };

  void count_joiners(Instant now, const Sample& sample);
  [[nodiscard]] double cost() const { return std::max(cost_, mean_cost_); }

  double usual_cost_;
  double cost_;
  double mean_cost_;
  double streams_ = 0;
  double recent_streams_ = 0;
  double busy_beside_ = 0;
  double pending_ = 0;
  double awaited_ = 0;      // Of those, the ones who are not among the streams yet.
  std::deque<Mark> marks_;  // Of the recent updates.
};

// What another thread's share of a core adds to this one's busy time, which has its waits for that core.
[[nodiscard]] inline double not_waited_for(double other, double waiting) {
  return std::max(other - std::max(waiting, 0.0), 0.0);
}

}  // namespace mixcast
