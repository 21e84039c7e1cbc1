#pragma once

#include "protocol/mesh/uplink/buffer_depth.h"
#include "protocol/mesh/uplink/probe.h"
#include "protocol/mesh/uplink/queue_gauge.h"
#include "protocol/mesh/uplink/send_history.h"

namespace mixcast {

// What we believe of the uplink's rate. Both of its sources are delivery rates, as in BBR: bytes over the
// time that they took to leave a queue that was never empty. A delay alone, however long, says nothing about
// a rate.
//
// Upward it learns from probes, since a stream that needs less than the line shows nothing of the rest. The
// estimate is the median of the last three, or at once a result that is far higher.
//
// Downward it learns from readings of the queue. Between two that both found one,
//
//   delivery rate = bytes sent and not lost / (time between them + growth of the queue)
//
//            a queue stands or grows:                      it is still there:
//   kClear ---------------------------> kDraining ----------------------------------> kYielding
//      ^    take the delivery rate, and     |       it is another program's, so take      |
//      |    pause until it has drained      |       only a share of the line              |
//      +------------ no queue --------------+---------------- none for a while -----------+
//
// TCP's window waits for a burst, so the probe after a cut finds far more than the line has to spare. If the
// queue then grows again at once, that is another program too.
//
// A queue that shrinks is what a hiccup leaves behind, and changes nothing. Nor does loss alone, which a
// radio causes too. But heavy loss may be a short buffer that overflows, so then a very short queue counts.
//
// A short buffer has no room for a newcomer during the half second that we take to notice one. BBR takes that
// loss for a policer, and keeps for seconds to the little that it got, however idle the line is by then. So
// once probes have shown a short buffer, a sixth of the line stays free, and one reading is enough to yield.
class RateEstimator {
 public:
  // What we may send. Zero until the line has been measured.
  [[nodiscard]] Rate rate() const;
  // Whether it rests on a cut, or on a probe that was sized for a much slower line. The next probe replaces
  // it.
  [[nodiscard]] bool provisional() const { return results_.empty(); }
  [[nodiscard]] bool growing() const { return grew_; }
  // Whether it rests on three probes, or on two that agree, and on more if they met much noise.
  [[nodiscard]] bool confirmed() const;
  // Whether the line has lately been much faster, and so may be again.
  [[nodiscard]] bool diminished() const;
  // A probe would now measure a queue that it did not make.
  [[nodiscard]] bool congested() const;

  void note_probe(const Probe::Result& result, Rate expected);
  // If the modem's buffer needs a pause: when it will have drained.
  [[nodiscard]] std::optional<Instant> note_reading(Instant now, const QueueGauge::Reading& reading,
                                                    const QueueGauge& gauge, const SendHistory& history);

 private:
  enum class State { kClear, kDraining, kYielding };

  // The time between two readings that both found a queue.
  struct Episode {
    Rate sent;
    double kept_up = 0;  // The share of that which the line delivered.
    bool short_buffer = false;
  };

  [[nodiscard]] bool known_short() const;
  [[nodiscard]] bool starts_fight(const QueueGauge::Reading& reading) const;
  [[nodiscard]] Rate ceiling() const;
  [[nodiscard]] Duration threshold(const QueueGauge& gauge) const;
  [[nodiscard]] Duration least_queue() const;
  [[nodiscard]] std::optional<Episode> judge(const QueueGauge::Reading& reading, const QueueGauge& gauge,
                                             const SendHistory& history);
  [[nodiscard]] bool overloads(const Episode& episode) const;
  [[nodiscard]] bool is_foreign(const Episode& episode) const;
  void cut(const Episode& episode);
  void add_result(Rate rate);
  void replace(Rate rate);
  void note_no_queue(Instant time);
  void yield(bool short_buffer);
  void lower_to(Rate rate);

  Rate rate_;
  Rate best_;
  wire::Few<Rate, 3> results_;  // Of probes, the newest last.
  double evidence_ = 0;         // Of all since it was provisional. At 1, together they are precise enough.
  bool grew_ = false;

  BufferDepth depth_;
  State state_ = State::kClear;
  std::optional<QueueGauge::Reading> anchor_;  // The first of the readings in a row that found a queue.
  Instant queued_at_ = kLongAgo;
  Instant cut_at_ = kLongAgo;
  Duration calm_jitter_{};     // As of the last reading on a clear line.
  bool short_buffer_ = false;  // Whether that is what we are yielding to.
};

}  // namespace mixcast
