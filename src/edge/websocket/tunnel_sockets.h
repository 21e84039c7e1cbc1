#pragma once

#include <map>

#include "edge/websocket/tunnels.h"
#include "platform/http/server.h"

namespace mixcast {

// The WebSockets of a host's tunnels. It lives on a web server's thread, and must outlast that server.
class TunnelSockets {
 public:
  // The answer to a request for one. The host will know that browser as `guest`.
  [[nodiscard]] http::Response accept(const http::Request& request, const Address& guest);
  [[nodiscard]] bool has(const Address& guest) const { return sockets_.contains(guest); }
  [[nodiscard]] int size() const { return static_cast<int>(sockets_.size()); }
  void note_visit(const http::Request& request) { mail_.note_visit(request.from); }

  // For the host's loop, which must end before `server` moves or goes.
  [[nodiscard]] TunnelMail& connect_mail(http::Server& server);

 private:
  class Tunnel;
  void send(const Address& to, Bytes message);

  TunnelMail mail_;
  std::map<Address, std::weak_ptr<http::Stream>> sockets_;
};

}  // namespace mixcast
