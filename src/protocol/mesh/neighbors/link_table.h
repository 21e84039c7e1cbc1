#pragma once

#include "protocol/mesh/neighbors/known_edges.h"
#include "protocol/mesh/neighbors/neighbor.h"
#include "protocol/mesh/neighbors/seats.h"
#include "protocol/transport/guards.h"

namespace mixcast {

class Neighborhood;

// What a host has once, however many rungs it carries: its links, its seats, the health of its own downlink,
// and its bans. Each rung sees it through a Neighborhood, and nothing else touches it.
class LinkTable {
 public:
  LinkTable(const Crypto& crypto, const LinkConfig& config, int seat_count, const Seed& seed,
            const Transport& own = kUdp);

  // At each tick and each datagram.
  void note_running(Instant now);
  void note_arrival(Instant now, Neighbor& from, ReceiveClock::Arrival arrival);
  // For each datagram: how many before it have turned out missing.
  void note_losses(std::int64_t count);
  // What overfilled the downlink has been stopped. The losses that show until then were its doing.
  void forget_losses_until(Instant time) { losses_count_from_ = time; }
  void avoid(Instant now, PeerId peer, const std::optional<Address>& address, Duration span);
  [[nodiscard]] bool avoids(Instant now, const Contact& peer) const;
  [[nodiscard]] Instant suspect_until(const Contact& peer) const;

  const Transport& transport;
  std::vector<HeldBack> held_back;  // As the driver last said.
  Links links;
  Seats seats;
  Guards guards{static_cast<std::size_t>(links.slots())};
  std::vector<Neighborhood*> rungs;
  std::vector<std::pair<Address, Bytes>> goodbyes;
  std::uint32_t epoch = 0;
  std::optional<PeerId> origin;
  KnownEdges edges;
  std::uint64_t malformed = 0;

  ReceiveClock clock;
  Instant heard = kLongAgo;
  Instant full_until = kLongAgo;
  Duration jitter{};
  Duration slack{};         // See Neighborhood::slack().
  double inbound_loss = 0;  // The share of recent datagrams.

 private:
  struct Avoided {
    PeerId peer{};
    Instant until;
    Address site;
    Instant site_until = kLongAgo;
  };

  std::vector<Avoided> avoided_;
  Instant ran_ = kLongAgo;
  Instant resumed_ = kLongAgo;  // After the host itself last stood still,
  Duration paused_for_{};       // and for how long.
  Instant losses_count_from_ = kLongAgo;
  int arrivals_ = 0;  // That the jitter is the mean of.
};

}  // namespace mixcast
