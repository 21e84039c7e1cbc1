#pragma once

#include <span>
#include <vector>

#include "lab/run/viewer_log.h"

namespace mixcast::lab {

// A viewer may be paused or cut off while its machine is cut off, but the checkers know of one fault at a
// time. This tells its log of both, so that it has recovered only when both have ended.
class Hindrances {
 public:
  // Keeps a reference to `log`.
  Hindrances(ViewerLog& log, Duration started, std::span<const Span> cuts) : log_(log) {
    for (const Span& cut : cuts) {
      if (cut.to > started) edges_.insert(edges_.end(), {std::max(cut.from, started), cut.to});
    }
  }

  // Before anything else at this moment.
  void advance(Duration now) {
    while (passed_ < edges_.size() && edges_[passed_] <= now) {
      const Duration at = edges_[passed_++];
      if (!has_own_fault_) log_.add_change(at, is_cut_off() ? Change::kCutOff : Change::kRecovered);
    }
  }

  void add_change(Duration at, Change change) {
    advance(at);
    has_own_fault_ = hinders(change);
    log_.add_change(at, change);
    if (change == Change::kRecovered && is_cut_off()) log_.add_change(at, Change::kCutOff);
  }

 private:
  [[nodiscard]] bool is_cut_off() const { return passed_ % 2 == 1; }

  ViewerLog& log_;
  std::vector<Duration> edges_;  // Beginnings and ends of cuts, in turn.
  std::size_t passed_ = 0;
  bool has_own_fault_ = false;
};

}  // namespace mixcast::lab
