#pragma once

#include <functional>
#include <map>
#include <mutex>

#include "base/node.h"
#include "protocol/tracking/messages.h"

namespace mixcast {

// Passes messages between a web server's thread, which has the WebSockets, and a host's loop.
class TunnelMail {
 public:
  struct Letter {
    Address from;
    Address caller;  // Where its WebSocket comes from.
    Bytes message;   // Empty: its tunnel has closed.
    Instant arrived;
  };

  // Called on the loop's thread. It must not block.
  std::function<void(const Address& to, Bytes message)> send;

  void deliver(const Address& from, const Address& caller, Bytes message);
  [[nodiscard]] std::vector<Letter> take();
  // Of those who have fetched the event's page, and so have proved their address.
  void note_visit(const Address& from);
  [[nodiscard]] std::vector<Address> take_visits();

 private:
  std::mutex mutex_;
  std::vector<Letter> letters_;
  std::vector<Address> visits_;
};

// Serves *guests*: browsers that UDP cannot reach. A tunnel carries the same messages as a data channel, but
// the host at its end is all of the mesh that a guest sees: its one supplier, and its tracker too.
class Tunnels : public Node {
 public:
  void handle_datagram(Instant now, const Datagram& datagram) final { host_.handle_datagram(now, datagram); }
  void handle_wakeup(Instant now) final { host_.handle_wakeup(now); }
  void handle_stop(Instant now) final { host_.handle_stop(now); }
  void note_overhead(Instant now, std::size_t bytes) final { host_.note_overhead(now, bytes); }
  void forward(Instant now, const Address& browser, ByteView signal) final {
    host_.forward(now, browser, signal);
  }
  // It reads the mail too. A server's loop turns every few milliseconds anyway.
  [[nodiscard]] std::optional<Transmit> poll_transmit(Instant now, ByteSpan buffer) final;
  [[nodiscard]] Instant next_wakeup() const final { return host_.next_wakeup(); }
  [[nodiscard]] bool finished() const final { return host_.finished(); }

 protected:
  Tunnels(Node& host, const ChannelId& channel, TunnelMail& mail)
      : host_(host), mail_(mail), channel_(channel) {}

  void send_reply(const Address& guest, const tracking::Reply& reply);
  // An empty message has the page try another server.
  void send_away(const Address& guest) { mail_.send(guest, {}); }
  [[nodiscard]] const Address& caller_of(const Address& guest) const { return open_.at(guest); }

 private:
  // `datagram` is the request as it came.
  virtual void handle_request(Instant now, const Datagram& datagram, const tracking::Request& request) = 0;
  // From a tracker in the host.
  virtual void handle_reply(Instant /*now*/, const Address& guest, tracking::Reply reply) {
    send_reply(guest, reply);
  }
  virtual void handle_close(Instant now, const Address& guest) = 0;
  [[nodiscard]] virtual bool may_link(const Address& /*guest*/) const { return true; }

  void handle_letter(Instant now, TunnelMail::Letter& letter);
  void pass_on(Instant now, const Address& guest, ByteView datagram);

  Node& host_;
  TunnelMail& mail_;
  ChannelId channel_;
  std::map<Address, Address> open_;  // Each guest's caller.
  Instant mail_read_;
};

}  // namespace mixcast
