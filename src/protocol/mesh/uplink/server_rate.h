#pragma once

#include "protocol/mesh/uplink/queue_gauge.h"
#include "protocol/mesh/uplink/send_history.h"

namespace mixcast {

// What a server believes of its uplink: the rate that it was told, unless its line turns out to carry less.
//
// When two echoes from one receiver both show a queue, or heavy loss, the line was busy from the one datagram
// to the other:
//
//   the line's rate = the bytes sent in between, less those lost / the time between their leaving the queue
//
// That is the receiver's vote, and it takes three quarters of the receivers to cut the rate. QueueGauge would
// not do: it hears whoever speaks most often, so a few strangers could throttle a whole event. The first few
// receivers may all have slow downlinks, so the rate grows back along a cubic curve, as in CUBIC: within
// seconds at first, and more slowly each time that this was a mistake.
//
// Delay and loss beyond the line look the same, but no cut mends them, so cuts would go on to the bottom.
// Hence what a third of the receivers saw the line carry is *proven*, and lower votes count for nothing.
// Proof halves in six minutes, for a line may shrink.
//
// A line that drops without queueing is noticed only when it drops a quarter.
class ServerRate {
 public:
  explicit ServerRate(Rate told) : told_(told), rate_(told), cut_to_(told) {}

  [[nodiscard]] Rate rate() const { return rate_; }

  void note_sent(Instant now, std::size_t bytes) { history_.note_sent(now, bytes); }
  // Only a neighbor that is being served has a vote.
  void note_echo(Instant now, const QueueGauge::Feedback& feedback, bool served);
  // After a cut: how long to pause, so that the queue drains.
  [[nodiscard]] std::optional<Duration> tick(Instant now);

 private:
  struct Path {
    NeighborId id;
    Instant opened = kLongAgo;
    BaseDelay base;
    Instant served = kLongAgo;
    Instant calm_since = kLongAgo;
    // Of the last echo that was used.
    Instant sent = kLongAgo;
    Duration queue{};
    Duration noise{};  // The most by which the queue has lately fallen.
    std::uint16_t counter = 0;
    std::uint8_t lost = 0;
    double loss = 0;  // Since the one before.
    std::optional<Rate> vote;
  };

  void cut(Instant now, Rate line);

  static constexpr Duration kFirstDoubling = 2s;

  Rate told_;
  Rate rate_;
  Rate cut_to_;
  Rate proven_;
  Instant cut_ = kLongAgo;
  Duration doubling_ = kFirstDoubling;  // After a cut, the rate takes this long to double.
  Instant counted_ = kLongAgo;
  SendHistory history_;
  std::vector<Path> paths_;  // By link.
};

}  // namespace mixcast
