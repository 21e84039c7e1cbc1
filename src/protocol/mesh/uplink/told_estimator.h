#pragma once

#include "protocol/mesh/uplink/estimator.h"
#include "protocol/mesh/uplink/loop_rate.h"
#include "protocol/mesh/uplink/server_rate.h"

namespace mixcast {

// A server's. It is told its rate, and learns only that its line or its CPU does less.
class ToldEstimator final : public Estimator {
 public:
  explicit ToldEstimator(UplinkState& state) : state_(state), line_(state.cap) {}

  [[nodiscard]] Rate line() const override { return line_.rate(); }
  [[nodiscard]] Rate capacity() const override { return std::min(line(), loop_.limit()); }

  void note_sent(Instant now, std::size_t bytes) override {
    loop_.note_sent(bytes);
    line_.note_sent(now, bytes);
  }

  void handle_feedback(Instant now, const QueueGauge::Feedback& feedback, int /*neighbors*/,
                       bool served) override {
    line_.note_echo(now, feedback, served);
  }

  void tick(Instant now) override {
    // A loop that is ahead of its pacer lacks no CPU. It may have stalled, but would lose as much at any
    // rate.
    const bool waits_for_line = now < state_.paused_until || state_.pacer.busy_for(now) > 0ms;
    loop_.tick(now, waits_for_line ? 0ms : state_.behind, line());
    if (const auto pause = line_.tick(now)) {
      state_.paused_until = now + *pause;
      state_.pacer.note_drained_at(state_.paused_until);
    }
  }

 private:
  UplinkState& state_;
  ServerRate line_;
  LoopRate loop_;
};

}  // namespace mixcast
