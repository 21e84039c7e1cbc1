#pragma once

#include <optional>

#include "base/node.h"

namespace mixcast::lab::webrtc {

// What the mesh costs a browser, in all of its processes. In percent of a core, as measured in Chromium:
//
//   1.1 x sqrt(wakeups a second) + 2.05 x Mbit/s in and out + 0.05 x connections, and 19 ms to open one
//
// A wakeup is a millisecond in which it sends, or a burst from one neighbor. Decoding and drawing are not
// counted.
//
// The work is spread over several threads, so a burst of it delays nothing. But a tab that needs more than
// its budget for long stands still until it is back within that. It then takes its input in batches, which
// cost less.
class TabCpu {
 public:
  // In cores.
  explicit TabCpu(double budget) : budget_(budget) {}

  // For a packet of a simulated data channel. `size` includes what is omitted.
  void note_sent(Duration now, ByteView packet, std::size_t size);
  void note_received(Duration now, int from, ByteView packet, std::size_t size);

  // When it may go on. That is past unless it is over its budget.
  [[nodiscard]] Duration free_at() const { return paid_off_ - kBurst; }
  // What it has worked since the last call.
  [[nodiscard]] Duration take_worked() { return std::exchange(worked_, {}); }

 private:
  static constexpr Duration kBurst = 400ms;

  // Whether it carries a message.
  bool charge_for(Duration now, ByteView packet, std::size_t size);
  void wake(Duration now);
  void charge(Duration now, Duration work);

  double budget_;
  Duration paid_off_{};
  Duration worked_{};
  double wakeups_ = 0;  // In about the last second.
  Duration woke_{};
  Duration sent_{};      // When the last wakeup to send began,
  Duration received_{};  // and the last burst.
  int sender_ = -1;
};

}  // namespace mixcast::lab::webrtc
