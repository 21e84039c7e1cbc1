#pragma once

#include <vector>

#include "lab/network/network.h"

namespace mixcast::lab {

// When one host runs: in windows of its own, end to end.
class Turns {
 public:
  Turns(Duration length, Duration one_end, Duration lag) : length_(length), one_end_(one_end), lag_(lag) {}

  // Of the window that holds this time.
  [[nodiscard]] Duration end_after(Duration time) const {
    return time + length_ - (time - one_end_) % length_;
  }
  // Simulation::now() in the round that takes the host through this time.
  [[nodiscard]] Duration round_for(Duration time) const { return end_after(time) + lag_; }
  [[nodiscard]] Duration end_in(Duration round) const { return round - lag_; }

 private:
  Duration length_;
  Duration one_end_;  // Before anything happens.
  Duration lag_;
};

// Gives each host the longest windows in which nothing from the same round can reach it.
//
// A path is its sender's access delay, the core, and its receiver's access delay. All windows of a round
// share a middle as long as the shortest way through the core, and each is wider than that by its host's
// access delay on either side. So a host with a slow line runs in few rounds, and for long: bringing it into
// the cache costs more than a few packets do.
class Rota {
 public:
  Rota(const Network& network, const std::vector<Host>& hosts);

  [[nodiscard]] Turns turns_of(HostId host) const;
  // From one round to the next.
  [[nodiscard]] Duration step() const { return step_; }
  // No host is further behind a round than this.
  [[nodiscard]] Duration longest_window() const { return least_flight() + 2 * widest_margin_; }
  // After this round, nothing that is still to be sent can be through its sender's access line and the core
  // before this.
  [[nodiscard]] Duration settled_after(Duration round) const { return round + step_ - widest_margin_; }
  // Shorter paths must be stretched to this.
  [[nodiscard]] Duration least_flight() const;

 private:
  [[nodiscard]] Duration margin_of(const Host& host) const;

  const std::vector<Host>& hosts_;
  Duration core_;
  Duration step_;
  Duration widest_margin_{};
};

}  // namespace mixcast::lab
