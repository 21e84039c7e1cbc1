#pragma once

#include <memory>

#include "protocol/mesh/uplink/loop_rate.h"
#include "protocol/mesh/uplink/pacer.h"
#include "protocol/mesh/uplink/rate_estimator.h"
#include "protocol/mesh/uplink/rate_ramp.h"
#include "protocol/mesh/uplink/server_rate.h"

namespace mixcast {

// What is known of the paths that a probe will take.
struct ProbePaths {
  int sinks = 1;      // How many of its witnesses may be sent the load.
  Duration jitter{};  // Of the noisiest.
};

// One pacer for all neighbors, and the rate that it runs at. It connects the parts, and decides when to
// probe:
//
//   echoes -> QueueGauge --readings--> RateEstimator --rate--> Pacer
//   pings  -> Probe ------results---->
//
// A probe is sized by the noise that the last one met, so a clean line is measured in a few dozen packets. It
// is also bounded by the stream's rate, which is all that a neighbor's downlink is known to carry.
// While the estimate is in doubt, probes follow each other, padded as needed. After that they ride on bursts
// of coded packets, which cost nothing, and padding is held to a few kbit/s.
class Uplink {
 public:
  // A server is told its rate. A viewer may be given a cap.
  Uplink(std::optional<Rate> known, std::optional<Rate> cap);
  // Only for a viewer.
  void set_cap(std::optional<Rate> cap);

  // What the host can deliver, by its line and by its CPU. Zero until it has been measured.
  [[nodiscard]] Rate capacity() const { return std::min(line(), loop_.limit()); }
  [[nodiscard]] Rate line() const {
    return server_ ? server_->rate() : std::min(ramp_ ? ramp_->rate() : estimator_.rate(), cap_);
  }
  [[nodiscard]] bool unmeasured() const { return capacity() == Rate{} && cap_ > Rate{}; }

  // It may upload nothing, which is how a fan says that bytes cost money.
  [[nodiscard]] bool metered() const { return cap_ == Rate{}; }

  [[nodiscard]] bool may_send(Instant now) const { return pacer().may_send(now); }
  // When to go on after may_send() has turned false.
  [[nodiscard]] Instant resume_at() const { return pacer().resume_at(); }
  // The host may take this long to come back, and the line should not stand idle meanwhile.
  void set_lag(Duration lag) { pacer_.set_lag(lag); }
  // A datagram has waited this long to be read, or a live packet to be sent.
  void note_behind(Duration waited) { behind_ = std::max(behind_, waited); }
  void set_stream_rate(Rate rate) { stream_ = rate; }
  // In a ladder a faster uplink earns a higher rung, so a browser looks for this much even while it is idle.
  void set_worth_finding(Rate rate) { worth_finding_ = rate; }
  void note_sent(Instant now, std::size_t bytes);
  // Bytes that left without waiting for the pacer, on another's behalf.
  void note_overhead(Instant now, std::size_t bytes);
  // Another sender on this line hands it a burst. What waits behind that is no sign of a slow CPU.
  void yield(Instant now, std::size_t bytes);
  // Only a browser calls this, and from the start: how many of those bytes wait for SCTP's windows now.
  void note_held_back(Instant now, std::int64_t bytes);
  // `served`: its sender holds a standing order.
  void handle_feedback(Instant now, const QueueGauge::Feedback& feedback, int neighbors, bool served);

  [[nodiscard]] bool probe_due(Instant now) const;
  // The witnesses begin with those who may be sent the load. There is at least one.
  void start_probe(Instant now, std::span<const NeighborId> witnesses, const ProbePaths& paths = {});
  // It is to be sent at once.
  [[nodiscard]] std::optional<Probe::Ping> poll_ping(Instant now);
  void note_ping_sent(std::uint16_t link_counter) { probe_->note_ping_sent(link_counter); }
  // Whether every chance to send must be taken, with padding if there is nothing else.
  [[nodiscard]] bool wants_load() const { return ramp_ ? ramp_->probing() : probe_ && probe_->loading(); }
  // For when there is nobody left to send the load to.
  void abandon_probe(Instant now);
  void handle_report(Instant now, NeighborId from, const wire::ProbeReport& report);
  void tick(Instant now);

 private:
  [[nodiscard]] const Pacer& pacer() const { return probe_ && probe_->loading() ? probe_pacer_ : pacer_; }
  [[nodiscard]] Rate probe_pace() const;
  [[nodiscard]] std::int64_t probe_load(Duration error) const;
  [[nodiscard]] Rate expected() const;
  [[nodiscard]] Duration rest(bool riding) const;
  void end_probe(Instant now);

  Rate cap_;
  Rate stream_;  // Zero until it is known.
  Rate worth_finding_;
  Pacer pacer_;
  SendHistory history_;
  QueueGauge gauge_;
  RateEstimator estimator_;
  std::unique_ptr<RateRamp> ramp_;      // In a browser, in place of the estimator and its probes.
  std::unique_ptr<ServerRate> server_;  // And in a server.
  LoopRate loop_;                    // Only a server's ticks. A viewer's probes already pass through its CPU.
  Duration behind_{};                // The most since the last tick.
  Instant paused_until_ = kLongAgo;  // So that a server's line drains.

  std::optional<Probe> probe_;
  Pacer probe_pacer_;
  std::uint8_t probes_ = 0;
  int failures_ = 0;  // Of probes, in a row.
  Instant probed_ = kLongAgo;
  Duration probe_error_{};
};

}  // namespace mixcast
