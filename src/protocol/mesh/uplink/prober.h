#pragma once

#include "protocol/mesh/neighbors/neighborhood.h"
#include "protocol/mesh/uplink/uplink.h"

namespace mixcast {

// Finds the neighbors for the uplink's probes, and writes their datagrams.
class Prober {
 public:
  Prober(Neighborhood& neighbors, Uplink& uplink) : neighbors_(neighbors), uplink_(uplink) {}

  // Ahead of coded packets. It starts a probe if one is due.
  [[nodiscard]] std::optional<Transmit> poll_ping(Instant now, ByteSpan buffer);
  // When there is no coded packet to send.
  [[nodiscard]] std::optional<Transmit> poll_padding(Instant now, ByteSpan buffer);
  void handle_probe(const Neighbor& from, const wire::Probe& probe);

 private:
  void start(Instant now);
  [[nodiscard]] Transmit send(Instant now, const Neighbor& to, wire::Probe probe, ByteSpan buffer);

  Neighborhood& neighbors_;
  Uplink& uplink_;
  wire::Few<NeighborId, Probe::kMostWitnesses> sinks_;  // Who may be sent padding.
  std::size_t padded_ = 0;
};

}  // namespace mixcast
