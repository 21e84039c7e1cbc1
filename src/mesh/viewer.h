#pragma once

#include "base/node.h"
#include "mesh/viewer_types.h"

namespace mixcast {

class Viewer final : public Node {
 public:
  Viewer(Instant now, const Crypto& crypto, ViewerConfig config, const Seed& seed);

  void handle_datagram(Instant now, const Datagram& datagram) override;
  void handle_wakeup(Instant now) override;
  void handle_stop(Instant now) override;
  [[nodiscard]] std::optional<Transmit> poll_transmit(Instant now, ByteSpan buffer) override;
  [[nodiscard]] Instant next_wakeup() const override;
  [[nodiscard]] bool finished() const override;

  [[nodiscard]] std::optional<ViewerEvent> poll_event();
  [[nodiscard]] ViewerStats take_stats();
};

}  // namespace mixcast
