#pragma once

#include "edge/websocket/tunnels.h"
#include "platform/http/server.h"
#include "protocol/mesh/segments/layout.h"
#include "protocol/mesh/viewer_types.h"

namespace mixcast {

// What a relay serves over TCP, to those who cannot join the mesh: at /socket, a WebSocket that is a tunnel,
// at /live.m3u8, HLS, and under /net/, the safety net.
class RelaySite {
 public:
  static Result<RelaySite> open(const ChannelId& channel, const Address& address,
                                const std::optional<http::Certificate>& certificate);

  // For the relay's loop, which must end before this object moves or goes.
  [[nodiscard]] TunnelMail& connect_mail();
  void show(const ViewerEvent& event);
  void add(const Body& body, const ticket::Secrets* secrets);
  void update(const ViewerStats& stats);
  // After the event: serves on until HLS players have had its end, or a stop is requested.
  void see_players_out();

 private:
  struct Site;
  RelaySite(std::shared_ptr<Site> site, http::Server server)
      : site_(std::move(site)), server_(std::move(server)) {}

  std::shared_ptr<Site> site_;
  http::Server server_;
};

}  // namespace mixcast
