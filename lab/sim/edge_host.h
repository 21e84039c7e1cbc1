#pragma once

#include "edge/http/stream_site.h"
#include "edge/shard/coordinator.h"
#include "lab/sim/slow_loop.h"
#include "lab/sim/web/server.h"
#include "lab/sim/webrtc/gateway.h"

namespace mixcast::lab {

// An edge's two cores: one runs all that speaks UDP, and the other the web server with the HTTP stream.
class EdgeHost final : public Node {
 public:
  // `wall_offset` leads from the host's clock to its wall clock.
  EdgeHost(Instant now, Node& udp, StreamSite& site, EventTime wall_offset);

  void handle_datagram(Instant now, const Datagram& datagram) override;
  void handle_wakeup(Instant now) override;
  void handle_stop(Instant now) override;
  [[nodiscard]] std::optional<Transmit> poll_transmit(Instant now, ByteSpan buffer) override;
  [[nodiscard]] Instant next_wakeup() const override;
  [[nodiscard]] bool finished() const override { return loop_.finished(); }

  // Adds the load of both cores, and what the web server has done.
  void measure(Instant now, Coordinator::Survey& survey);

 private:
  // A core's busy share of about the last second.
  struct Load {
    Duration worked{};
    double busy = 0;

    double note(Duration elapsed, Duration total);
  };

  StreamSite& site_;
  EventTime wall_offset_;
  webrtc::Gateway gateway_;
  SlowLoop loop_;
  web::Server server_;
  Instant next_tick_;
  Instant measured_;
  Load udp_load_;
  Load web_load_;
};

}  // namespace mixcast::lab
