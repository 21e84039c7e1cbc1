#pragma once

#include "lab/sim/web/messages.h"

namespace mixcast::lab::web {

// A browser's HTTPS. Each request has a connection of its own.
class Client {
 public:
  using Request = std::uint16_t;

  // The next request to that server takes this connection.
  void preconnect(Instant now, const Address& server) { open(now, server); }
  Request get(Instant now, const Address& server, std::string target);
  void close(Request request);
  // The response's next message. One that has failed ends with a kEnd too.
  [[nodiscard]] std::optional<Bytes> read(Request request);
  [[nodiscard]] bool has_failed(Request request) const { return connections_.at(request).tcp.closed(); }

  void handle_packet(Instant now, const Datagram& packet);
  void tick(Instant now);
  [[nodiscard]] std::optional<Transmit> poll_transmit(Instant now, ByteSpan buffer);

 private:
  struct Connection {
    Address server;
    Tcp tcp;
    std::string target;
    bool secured = false;
    bool abandoned = false;
    std::deque<Bytes> response;
  };

  Request open(Instant now, const Address& server);
  static void send_request(Instant now, Connection& connection);

  std::map<Request, Connection> connections_;
  Request opened_ = 0;
};

}  // namespace mixcast::lab::web
