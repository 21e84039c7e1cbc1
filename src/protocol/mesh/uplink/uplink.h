#pragma once

#include <memory>

#include "protocol/mesh/uplink/estimator.h"
#include "protocol/transport/transport.h"

namespace mixcast {

// One pacer for all neighbors, and the Estimator that sets its rate.
class Uplink {
 public:
  // A server is told its rate. A viewer may be given a cap.
  Uplink(std::optional<Rate> known, std::optional<Rate> cap, const Transport& transport = kUdp);
  Uplink(const Uplink&) = delete;
  Uplink& operator=(const Uplink&) = delete;
  // Only for a viewer.
  void set_cap(std::optional<Rate> cap) { state_.cap = cap.value_or(UplinkState::kMost); }
  // While others need the line: see Guards.
  void set_guarded(std::optional<Rate> limit) { guarded_ = limit; }

  // What the host can deliver, by its line and by its CPU. Zero until it has been measured.
  [[nodiscard]] Rate capacity() const {
    return guarded_ ? std::min(estimator_->capacity(), *guarded_) : estimator_->capacity();
  }
  [[nodiscard]] Rate line() const { return estimator_->line(); }
  [[nodiscard]] bool unmeasured() const { return capacity() == Rate{} && state_.cap > Rate{}; }
  // It may upload nothing, which is how a fan says that bytes cost money.
  [[nodiscard]] bool metered() const { return state_.cap == Rate{}; }

  [[nodiscard]] bool may_send(Instant now) const { return pacer().may_send(now); }
  // When to go on after may_send() has turned false.
  [[nodiscard]] Instant resume_at() const { return pacer().resume_at(); }
  // The host may take this long to come back, and the line should not stand idle meanwhile.
  void set_lag(Duration lag) { state_.pacer.set_lag(lag); }
  // A datagram has waited this long to be read, or a live packet to be sent.
  void note_behind(Duration waited) { state_.behind = std::max(state_.behind, waited); }
  void set_stream_rate(Rate rate) { state_.stream = rate; }
  // An estimator that pads looks for this much even while the host is idle.
  void set_worth_finding(Rate rate) { state_.worth_finding = rate; }

  void note_sent(Instant now, std::size_t bytes);
  // Bytes that left without waiting for the pacer, on another's behalf.
  void note_overhead(Instant now, std::size_t bytes);
  // Another sender on this line hands it a burst. What waits behind that is no sign of a slow CPU.
  void yield(Instant now, std::size_t bytes);
  void tick(Instant now);

  // For echoes and probes.
  [[nodiscard]] Estimator& estimator() { return *estimator_; }
  [[nodiscard]] const Estimator& estimator() const { return *estimator_; }

 private:
  [[nodiscard]] const Pacer& pacer() const {
    const Pacer* probing = estimator_->probe_pacer();
    return probing != nullptr ? *probing : state_.pacer;
  }

  UplinkState state_;
  std::unique_ptr<Estimator> estimator_;
  std::optional<Rate> guarded_;
};

}  // namespace mixcast
