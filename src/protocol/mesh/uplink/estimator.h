#pragma once

#include <optional>
#include <span>

#include "protocol/mesh/uplink/pacer.h"
#include "protocol/mesh/uplink/probe.h"
#include "protocol/mesh/uplink/queue_gauge.h"

namespace mixcast {

// What is known of the paths that a probe will take.
struct ProbePaths {
  int sinks = 1;      // How many of its witnesses may be sent the load.
  Duration jitter{};  // Of the noisiest.
};

// What an Uplink shares with its Estimator.
struct UplinkState {
  static constexpr Rate kMost = Rate::kbps(200'000);
  static constexpr Rate kPaceUnmeasured = Rate::kbps(1'000);

  Rate cap;
  Rate stream;         // Zero until it is known.
  Rate worth_finding;  // In a ladder a faster uplink earns a higher rung.
  Pacer pacer;
  Instant paused_until = kLongAgo;  // The line is left to drain, or to another sender.
  Duration behind{};                // The longest that work has waited since the last tick.
};

// One way to learn what an uplink carries. It may pause the pacer, and may ask for a probe, which Prober
// sends.
class Estimator {
 public:
  Estimator() = default;
  Estimator(const Estimator&) = delete;
  Estimator& operator=(const Estimator&) = delete;
  virtual ~Estimator() = default;

  // Within the cap. Zero until it has been measured.
  [[nodiscard]] virtual Rate line() const = 0;
  // What the host can deliver, by its line and by its CPU.
  [[nodiscard]] virtual Rate capacity() const { return line(); }

  // After the pacer has been charged.
  virtual void note_sent(Instant now, std::size_t bytes) = 0;
  // How many of those bytes the transport still holds back.
  virtual void note_held_back(Instant /*now*/, std::int64_t /*bytes*/) {}
  // `served`: its sender holds a standing order.
  virtual void handle_feedback(Instant now, const QueueGauge::Feedback& feedback, int neighbors,
                               bool served) = 0;
  virtual void tick(Instant /*now*/) {}

  [[nodiscard]] virtual bool probe_due(Instant /*now*/) const { return false; }
  // The witnesses begin with those who may be sent the load. There is at least one.
  virtual void start_probe(Instant /*now*/, std::span<const NeighborId> /*witnesses*/,
                           const ProbePaths& /*paths*/) {}
  // Whether every chance to send must be taken, with padding if there is nothing else.
  [[nodiscard]] virtual bool wants_load() const { return false; }
  // Not null while a probe sets the pace.
  [[nodiscard]] virtual const Pacer* probe_pacer() const { return nullptr; }
  // It is to be sent at once.
  [[nodiscard]] virtual std::optional<Probe::Ping> poll_ping(Instant /*now*/) { return std::nullopt; }
  virtual void note_ping_sent(std::uint16_t /*link_counter*/) {}
  virtual void handle_report(Instant /*now*/, NeighborId /*from*/, const wire::ProbeReport& /*report*/) {}
  // For when there is nobody left to send the load to.
  virtual void abandon_probe(Instant /*now*/) {}
};

}  // namespace mixcast
