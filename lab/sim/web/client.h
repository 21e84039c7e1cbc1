#pragma once

#include "lab/sim/web/messages.h"

namespace mixcast::lab::web {

// A browser's HTTPS. Each request has a connection of its own.
class Client {
 public:
  using Request = std::uint16_t;

  virtual ~Client() = default;

  // The next request to that server takes this connection.
  virtual void preconnect(Instant now, const Address& server) = 0;
  virtual Request get(Instant now, const Address& server, std::string target) = 0;
  virtual void close(Request request) = 0;
  // In place of close(), once the response has come: the next request to its server takes the connection.
  virtual void keep(Request request) = 0;
  // The response's next message. One that has failed ends with a kEnd too.
  [[nodiscard]] virtual std::optional<Bytes> read(Request request) = 0;
  [[nodiscard]] virtual bool has_failed(Request request) const = 0;

  // For simulated TCP, whose packets go the way of the datagrams.
  virtual void handle_packet(Instant /*now*/, const Datagram& /*packet*/) {}
  // Whether any byte of any response has come, though no message may be whole yet.
  [[nodiscard]] virtual bool was_answered() const { return false; }
  virtual void tick(Instant /*now*/) {}
  [[nodiscard]] virtual std::optional<Transmit> poll_transmit(Instant /*now*/, ByteSpan /*buffer*/) {
    return std::nullopt;
  }
};

}  // namespace mixcast::lab::web
