#pragma once

#include "mesh/neighbors/neighborhood.h"
#include "mesh/uplink/uplink.h"

namespace mixcast {

// Measures the uplink with short trains of padded datagrams, sent back to back: they arrive as far apart as
// the line spaced them. A viewer knows its rate a few round trips after joining, before anyone depends on it.
class Prober {
 public:
  void tick(Instant now, Neighborhood& neighbors, const Uplink& uplink);
  // The next datagram of a train under way, and whom it is for.
  [[nodiscard]] std::optional<std::pair<NeighborId, wire::Probe>> poll_probe();
  void handle_report(Instant now, const Neighbor& from, const wire::ProbeReport& report, int datagram_bytes,
                     Uplink& uplink);

  // Times a neighbor's train, and reports at its end.
  void handle_probe(Instant arrived, Neighbor& from, const wire::Probe& probe, Neighborhood& neighbors);

 private:
  struct Incoming {
    NeighborId from;
    std::uint8_t train = 0;
    Instant arrived;
    Instant latest;
    std::uint8_t gaps = 0;
    Duration sum{};     // Of the later arrivals, since the first,
    Duration moment{};  // and of each times its place.

    [[nodiscard]] wire::ProbeReport report() const;
  };

  void report_ended(Instant now, Neighborhood& neighbors);

  Instant next_train_ = kLongAgo;
  std::optional<NeighborId> target_;
  std::uint8_t train_ = 0;
  int unsent_ = 0;
  wire::Few<Incoming, 4> incoming_;
};

}  // namespace mixcast
