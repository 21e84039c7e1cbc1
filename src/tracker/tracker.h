#pragma once

#include "base/node.h"
#include "crypto/crypto.h"

namespace mixcast {

struct TrackerConfig {
  ChannelId channel{};
  EventTime wall_clock;  // This host's wall clock at `now`. It may be wrong.
};

class Tracker final : public Node {
 public:
  Tracker(Instant now, const Crypto& crypto, const TrackerConfig& config, const Seed& seed);

  void handle_datagram(Instant now, const Datagram& datagram) override;
  void handle_wakeup(Instant now) override;
  void handle_stop(Instant now) override;
  [[nodiscard]] std::optional<Transmit> poll_transmit(Instant now, ByteSpan buffer) override;
  [[nodiscard]] Instant next_wakeup() const override;
  [[nodiscard]] bool finished() const override;
};

}  // namespace mixcast
