#pragma once

#include <algorithm>

#include "base/units.h"

namespace mixcast {

// Says when a loop that batches takes its next turn.
//
// A wakeup costs more than the datagram that causes it, so while datagrams flow the loop wakes at a steady
// pace, and handles all that has come. When it gets its turns late, the machine is short of cores, and fewer
// turns are the one thing that it can do about that. journal/cpu.md has what both cost in delay.
class Batcher {
 public:
  static constexpr Duration kPeriod = 4ms;
  // How much sooner than next_turn() the kernel may wake us, to share an interrupt with other timers.
  static constexpr Duration kSlack = 500us;

  void note_turn(Instant now, bool received) {
    if (flowing())
      lateness_ += (std::clamp<Duration>(now - next_turn(), 0ms, kLongestPeriod) - lateness_) / 32;
    turned_ = now;
    if (received) received_ = now;
  }

  // If not, the loop should wait for the socket.
  [[nodiscard]] bool flowing() const { return turned_ - received_ < kQuiet; }
  [[nodiscard]] Instant next_turn() const {
    return turned_ + std::min(kPeriod + 6 * lateness_, kLongestPeriod);
  }

 private:
  // With longer between turns than the pacer may send ahead, the uplink would stand idle.
  static constexpr Duration kLongestPeriod = 16ms;
  static constexpr Duration kQuiet = 100ms;

  Instant turned_ = kLongAgo + kQuiet;
  Instant received_ = kLongAgo;
  Duration lateness_{};
};

}  // namespace mixcast
