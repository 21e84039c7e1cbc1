#pragma once

#include "protocol/mesh/neighbors/neighbor.h"

namespace mixcast {

// Reads the length of the queue in our own modem from what neighbors echo.
//
//   one-way delay = the path's base delay + our queue + noise
//
// Noise is jitter, reordering, the neighbor's own queue, or its lie. It differs from path to path, and honest
// noise only adds. Our queue is what all paths have in common. So echoes are gathered in rounds, one from
// each of several neighbors, and a round's reading is its second lowest delay above base (LEDBAT's queuing
// delay). No single neighbor can raise that, nor hide a queue. Loss is pooled without the neighbor that lost
// most, and without what was lost to a neighbor while its downlink was full, or while it was silent itself: a
// full buffer of ours stops no echoes, and several neighbors can be away at once.
//
// What noise is left grows with jitter, which is measured for each path as in RFC 3550. The threshold for a
// queue adapts to it, as in WebRTC's GCC.
class QueueGauge {
 public:
  static constexpr Duration kLongQueue = 50ms;

  struct Feedback {
    NeighborId from;
    wire::Echo echo;
    Instant sent;               // Of the datagram that is echoed.
    std::uint16_t counter = 0;  // Of all that we have sent over this link.
    bool full = false;          // The neighbor says that its own downlink is.
  };

  struct Reading {
    Instant sent;      // A datagram that we sent then
    Duration queue{};  // waited this long.
    double loss = 0;   // The share of datagrams lost since the last reading.
  };

  // A reading, if this completes a round.
  [[nodiscard]] std::optional<Reading> add(Instant now, const Feedback& feedback, int neighbors);
  // Delays of datagrams sent before this are of no interest.
  void skip_until(Instant time);
  // The buffer could not hold a probe.
  void note_overflow() { seems_short_ = true; }
  [[nodiscard]] bool seems_short() const { return seems_short_; }

  // The mean change of delay between two echoes, on a typical path.
  [[nodiscard]] Duration jitter() const { return jitter_; }
  // The share of the last few hundred datagrams that was lost with no long queue to explain it.
  [[nodiscard]] double loss() const { return loss_; }
  // Whether that may be a short buffer overflowing. A bad radio looks the same.
  [[nodiscard]] bool overflowing() const;

 private:
  struct Path {
    NeighborId id;
    BaseDelay base;
    std::optional<Duration> excess;
    Duration jitter{};
    int samples = 0;
    double loss = 0;
    std::uint8_t lost = 0;
    std::uint16_t counter = 0;
    Instant echoed = kLongAgo;
    Instant returned = kLongAgo;  // From a gap in its echoes.
  };

  struct Sample {
    NeighborId from;
    Instant sent;
    Duration excess{};
    Duration jitter{};
    double usual_loss = 0;
    int datagrams = 0;
    int lost = 0;
  };

  static constexpr int kQuorum = 5;

  [[nodiscard]] Sample measure(Instant now, const Feedback& feedback);
  [[nodiscard]] Reading close_round();
  [[nodiscard]] const Sample* outlier() const;
  [[nodiscard]] double pool_loss(bool explained);

  std::vector<Path> paths_;  // By link.
  wire::Few<Sample, kQuorum> round_;
  Instant round_from_ = kLongAgo;
  Duration jitter_{};
  double loss_ = 0;
  bool seems_short_ = false;  // Until it holds a long queue.
};

}  // namespace mixcast
