#pragma once

#include <functional>

#include "edge/shard/registration.h"
#include "edge/shard/shard.h"

namespace mixcast {

// An edge's side toward the origin: a relay, which gets the stream once for all shards, and the registration,
// behind one port.
class Feeder final : public Node {
 public:
  // `survey` is called before each round of reports. After a stop, the relay goes on while `lingers`.
  Feeder(Node& relay, Registration& registration, std::function<void(Instant, bool draining)> survey,
         std::function<bool(Instant)> lingers = {})
      : relay_(relay),
        registration_(registration),
        survey_(std::move(survey)),
        lingers_(std::move(lingers)) {}

  void handle_datagram(Instant now, const Datagram& datagram) override {
    // A page belongs at a shard. It would take the feeder for a viewer, whose lanes are free, and keep them.
    if (datagram.from.browser) return;
    if (!registration_.handle_datagram(datagram)) relay_.handle_datagram(now, datagram);
  }
  void handle_wakeup(Instant now) override {
    if (registration_.bulletin().is_drained()) handle_stop(now);
    if (now >= next_survey_) {
      next_survey_ = now + tracking::kEdgeReportPeriod;
      survey_(now, draining_);
    }
    if (now >= stop_at_ && lingers_ && lingers_(now)) stop_at_ = next_survey_;
    if (now >= stop_at_) {
      stop_at_ = kNever;
      relay_.handle_stop(now);
    }
    relay_.handle_wakeup(now);
  }
  // The shards need the stream while they drain.
  void handle_stop(Instant now) override {
    if (std::exchange(draining_, true)) return;
    stop_at_ = now + Shard::kDrain;
    survey_(now, draining_);
    registration_.report_now();
  }
  void note_overhead(Instant now, std::size_t bytes) override { relay_.note_overhead(now, bytes); }
  [[nodiscard]] std::optional<Transmit> poll_transmit(Instant now, ByteSpan buffer) override {
    const auto report = registration_.poll_transmit(now, buffer);
    return report ? report : relay_.poll_transmit(now, buffer);
  }
  [[nodiscard]] Instant next_wakeup() const override {
    return std::min({relay_.next_wakeup(), registration_.next_wakeup(), next_survey_, stop_at_});
  }
  [[nodiscard]] bool finished() const override { return relay_.finished(); }

 private:
  Node& relay_;
  Registration& registration_;
  std::function<void(Instant, bool)> survey_;
  std::function<bool(Instant)> lingers_;
  Instant next_survey_ = kLongAgo;
  Instant stop_at_ = kNever;
  bool draining_ = false;
};

// Takes a feeder's place while the edge is idle, so that the trackers still hear from it.
class IdleFeeder final : public Node {
 public:
  explicit IdleFeeder(Registration& registration) : registration_(registration) {}

  void handle_datagram(Instant, const Datagram& datagram) override {
    registration_.handle_datagram(datagram);
  }
  void handle_wakeup(Instant) override {}
  void handle_stop(Instant) override {
    stopped_ = true;
    registration_.report_stop();
  }
  [[nodiscard]] std::optional<Transmit> poll_transmit(Instant now, ByteSpan buffer) override {
    return registration_.poll_transmit(now, buffer);
  }
  [[nodiscard]] Instant next_wakeup() const override { return registration_.next_wakeup(); }
  [[nodiscard]] bool finished() const override { return stopped_; }

 private:
  Registration& registration_;
  bool stopped_ = false;
};

}  // namespace mixcast
