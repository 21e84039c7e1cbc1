#pragma once

#include "edge/tracker/ticket_desk.h"
#include "edge/websocket/tunnels.h"
#include "protocol/mesh/viewer.h"
#include "protocol/tracking/cookie_jar.h"

namespace mixcast {

// A relay has no tracker, so for its guests it stands in for one.
class RelayTunnels final : public Tunnels {
 public:
  RelayTunnels(Viewer& viewer, const ChannelId& channel, TunnelMail& mail);

 private:
  void handle_request(Instant now, const Datagram& datagram, const tracking::Request& request) override;
  void handle_close(Instant /*now*/, const Address& guest) override { desk_.release(guest); }
  void check_ticket(Instant now, const Address& from, const tracking::Request& request,
                    tracking::Reply& reply);

  Viewer& viewer_;
  tracking::CookieJar cookies_;
  tracking::TicketDesk desk_;
};

}  // namespace mixcast
