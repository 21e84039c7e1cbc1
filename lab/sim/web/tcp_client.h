#pragma once

#include "lab/sim/web/client.h"

namespace mixcast::lab::web {

// HTTPS over simulated TCP.
class TcpClient final : public Client {
 public:
  void preconnect(Instant now, const Address& server) override { open(now, server); }
  Request get(Instant now, const Address& server, std::string target) override;
  void close(Request request) override;
  void keep(Request request) override { connections_.at(request).target.clear(); }
  [[nodiscard]] std::optional<Bytes> read(Request request) override;
  [[nodiscard]] bool has_failed(Request request) const override {
    return connections_.at(request).tcp.closed();
  }

  void handle_packet(Instant now, const Datagram& packet) override;
  [[nodiscard]] bool was_answered() const override { return answered_; }
  void tick(Instant now) override;
  [[nodiscard]] std::optional<Transmit> poll_transmit(Instant now, ByteSpan buffer) override;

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
  bool answered_ = false;
};

}  // namespace mixcast::lab::web
