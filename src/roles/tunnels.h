#pragma once

#include <functional>
#include <mutex>
#include <set>

#include "mesh/viewer.h"
#include "tracker/cookie_jar.h"
#include "tracker/ticket_desk.h"

namespace mixcast {

// Passes messages between a web server's thread, which has the WebSockets, and a viewer's loop.
class TunnelMail {
 public:
  struct Letter {
    Address from;
    Bytes message;  // Empty: its tunnel has closed.
    Instant arrived;
  };

  // Called on the loop's thread. It must not block.
  std::function<void(const Address& to, Bytes message)> send;

  void deliver(const Address& from, Bytes message);
  [[nodiscard]] std::vector<Letter> take();

 private:
  std::mutex mutex_;
  std::vector<Letter> letters_;
};

// Serves browsers that UDP cannot reach. A tunnel carries the same messages as a data channel, but the relay
// at its end is all of the mesh that such a browser sees: its one supplier, and its tracker too.
class Tunnels final : public Node {
 public:
  Tunnels(Viewer& viewer, const ChannelId& channel, TunnelMail& mail);

  void handle_datagram(Instant now, const Datagram& datagram) override {
    viewer_.handle_datagram(now, datagram);
  }
  void handle_wakeup(Instant now) override { viewer_.handle_wakeup(now); }
  void handle_stop(Instant now) override { viewer_.handle_stop(now); }
  // It reads the mail too. A relay's loop turns every few milliseconds anyway.
  [[nodiscard]] std::optional<Transmit> poll_transmit(Instant now, ByteSpan buffer) override;
  [[nodiscard]] Instant next_wakeup() const override { return viewer_.next_wakeup(); }
  [[nodiscard]] bool finished() const override { return viewer_.finished(); }

 private:
  void handle_letter(Instant now, TunnelMail::Letter& letter);
  void stand_in(Instant now, const Address& from, const tracking::Request& request);
  void check_ticket(Instant now, const Address& from, const tracking::Request& request,
                    tracking::Reply& reply);

  Viewer& viewer_;
  TunnelMail& mail_;
  ChannelId channel_;
  tracking::CookieJar cookies_;
  tracking::TicketDesk desk_;
  std::set<Address> open_;
  Instant mail_read_;
};

}  // namespace mixcast
