#pragma once

#include "mesh/neighbors/neighbor.h"
#include "mesh/uplink/overflow.h"

namespace mixcast {

// One pacer for all neighbors, and what it believes about the uplink's rate.
//
// It learns upward from probes (see Prober), because a stream that needs less than the line can carry shows
// nothing about the rest. It learns downward from delay. When datagrams to several neighbors all queue, and
// none to anyone gets through promptly, the queue is ours. While it is never empty, the line runs at its true
// rate:
//
//   rate = bytes sent between two datagrams / time between their leaving the queue
//
// This reads too high once the queue overflows, since dropped bytes count as sent; so each cut takes at least
// a tenth. Behind another program's standing queue it reads our own rate, and the cuts make us yield.
// A train still crosses such a queue at the line's rate, and we yield no further than to a third of that,
// or a fifth in a short buffer.
class Uplink {
 public:
  // An origin is told its rate. A viewer may be given a cap.
  Uplink(std::optional<Rate> known, std::optional<Rate> cap);

  // Zero until it has been measured.
  [[nodiscard]] Rate capacity() const { return std::min(capacity_, cap_); }
  [[nodiscard]] bool may_send(Instant now) const { return drained_at_ - now < burst_; }
  // When to go on after may_send() has turned false.
  [[nodiscard]] Instant resume_at() const { return drained_at_ - kBurst / 3; }
  // Whether a probe could teach us anything: the rate is not given, and no queue is being judged.
  [[nodiscard]] bool worth_probing() const {
    return !known_ && cap_ > Rate{} && (!queueing_ || queueing_->was_cut);
  }
  // Whether every probe so far has found more than one probe may show.
  [[nodiscard]] bool growing() const { return growing_; }
  // Whether the line has been much faster, and so may be again.
  [[nodiscard]] bool diminished() const { return capacity_ < best_ * 0.75; }
  [[nodiscard]] bool settled() const { return measured_ == measurements_.size(); }

  void note_sent(Instant now, std::size_t bytes);
  void note_lost(Instant now, int datagrams) { overflow_.note_lost(now, datagrams); }
  // The host may take this long to come back, and the line should not stand idle meanwhile.
  void set_lag(Duration lag) { burst_ = std::clamp<Duration>(lag + 1ms, kBurst, kLongestBurst); }
  void note_probe(Instant now, Rate measured);
  // The datagram that left at `sent` queued this long on its way to that neighbor.
  void note_delay(Instant now, NeighborId neighbor, Instant sent, Duration queued, int neighbors);

 private:
  // How far ahead of the line we send. It saves wakeups, and is all the queue that we cause.
  static constexpr Duration kBurst = 9ms;
  static constexpr Duration kLongestBurst = 22ms;  // Less than what passes for a queue.
  static constexpr Duration kHistoryStep = 16ms;

  // One neighbor may lie, or have a slow line of its own.
  class Witnesses {
   public:
    // Whether they are enough now, for a host with so many neighbors.
    [[nodiscard]] bool add(NeighborId witness, int neighbors);

   private:
    wire::Few<NeighborId, 3> heard_;
  };

  struct Queueing {
    Instant sent;
    Duration queued{};
    bool was_cut = false;
    Witnesses witnesses;
  };

  [[nodiscard]] Duration steady(Instant now, NeighborId neighbor, Duration queued);
  [[nodiscard]] Duration least_queue(Instant now) const;
  [[nodiscard]] std::uint32_t sent_by(Instant time) const;
  void add_measurement(Rate measured);
  void keep_own_share(Instant now, Rate line);
  void yield_on(Instant now);
  void cut(Instant now, Instant sent, Duration queued, bool short_buffer);

  bool known_;
  Rate cap_;
  Rate capacity_;
  Instant drained_at_ = kLongAgo;
  Duration burst_ = kBurst;

  std::array<Rate, 3> measurements_{};
  std::size_t measured_ = 0;
  bool growing_ = false;
  Rate best_;
  Rate own_share_;
  Instant own_share_until_ = kLongAgo;

  Overflow overflow_;
  std::array<Duration, 32> mean_queues_{};  // Toward each link lately, long queues aside.
  Instant yielding_until_ = kLongAgo;
  Witnesses still_queued_;  // Since we last yielded.
  std::optional<Queueing> queueing_;
  Duration last_queued_{};                    // Of those that counted as a queue.
  Instant judged_until_ = kLongAgo;           // Datagrams sent before this are old news.
  std::array<std::uint32_t, 128> history_{};  // Bytes sent by the start of each step.
  std::int64_t step_ = 0;
  std::uint32_t sent_ = 0;
};

}  // namespace mixcast
