#pragma once

#include "protocol/mesh/uplink/queue_gauge.h"
#include "protocol/mesh/uplink/send_history.h"

namespace mixcast {

// What a host with a windowed transport believes of its uplink. It cannot probe as others do: windows swallow
// a burst, so that a probe finds no queue at any pace. Nor need it yield to other programs, since the
// transport does that. So it learns from the stream's own bursts. If a datagram waited `queue` in the modem,
// then for every span that ended with it
//
//   the line's rate >= the bytes sent in the span / (the span + queue)
//
// and for one of them the two are equal, unless there was no queue. Noise only adds to the queue, so the
// highest bound of the last seconds is *proven*, as in BBR. Then:
//
//   a burst met no queue:   go somewhat beyond what is proven
//   a burst met a queue:    go no further than what is proven, for a while
//   a long queue stands:    older proof fades
//   and we fall behind:     the line has shrunk to what it delivers, and older proof is void
//
// One late echo while there was little to send lowers nothing: it shows what was asked, not what the line
// carries. A rate that is too low to win receivers would never be tested, so an idle host pads at that
// rate for a moment, and at twice what is proven until it first meets a queue.
class RateRamp {
 public:
  // A tab's CPU is borrowed too. Beside its own stream, this much takes it about three quarters of a core.
  static constexpr Rate kMost = Rate::kbps(20'000);

  [[nodiscard]] Rate rate() const { return rate_; }

  void note_sent(Instant now, std::size_t bytes);
  // So many of all those bytes still wait for a window. Call it every few milliseconds.
  void note_held_back(Instant now, std::int64_t bytes);
  void note_reading(Instant now, const QueueGauge::Reading& reading, Duration jitter);

  // `enough`: a rate beyond which padding buys nothing.
  [[nodiscard]] bool probe_due(Instant now, Rate enough) const;
  void start_probe(Instant now);
  void end_probe() { padding_ = 0; }
  // Whether to send at the full rate, with padding if there is nothing else.
  [[nodiscard]] bool probing() const { return padding_ > 0; }

 private:
  void follow_overload(Instant now, const QueueGauge::Reading& reading, bool queued);
  [[nodiscard]] std::optional<Rate> delivery_rate(const QueueGauge::Reading& first,
                                                  const QueueGauge::Reading& last) const;
  void keep_to_proven(Instant now, const QueueGauge::Reading& reading);
  // Whether it had enough to send to test the rate, just before the datagram that was echoed.
  [[nodiscard]] bool was_busy(const QueueGauge::Reading& reading) const;
  [[nodiscard]] Rate lower_bound(const QueueGauge::Reading& reading) const;

  Rate rate_ = Rate::kbps(2'000);  // Three lanes of a usual stream.
  Rate proven_;
  Rate probed_at_;
  std::int64_t waiting_ = 0;
  SendHistory handed_;  // To the transport.
  SendHistory left_;    // Out of it. These are known only once a channel has run empty, and so come in lumps.
  Duration last_queue_{};
  std::optional<QueueGauge::Reading> anchor_;  // While a queue stands: where the next sample begins,
  std::optional<Rate> delivered_;              // and the last one.
  Instant shrunk_ = kLongAgo;
  Instant limited_ = kLongAgo;  // When a burst last met a queue.
  Instant tested_ = kLongAgo;   // When it last sent at about its rate.
  std::int64_t padding_ = 0;    // The bytes that the probe has yet to send.
  Instant read_ = kLongAgo;
};

}  // namespace mixcast
