#pragma once

#include <vector>

#include "edge/tracker/tracker.h"

namespace mixcast {

// An origin and its own tracker behind one UDP port, the only one that an organizer has to open.
//
// The two talk in memory, and each sees the other at `self`, the port as viewers reach it. Over loopback the
// tracker would send viewers to 127.0.0.1, and not every router lets a host reach its own public address.
class SharedPort final : public Node {
 public:
  // `trackers` are all that the origin announces to.
  SharedPort(Node& origin, Tracker tracker, const Address& self, std::vector<Address> trackers);

  void handle_datagram(Instant now, const Datagram& datagram) override;
  void handle_wakeup(Instant now) override;
  void handle_stop(Instant now) override { origin_.handle_stop(now); }
  void note_overhead(Instant now, std::size_t bytes) override { origin_.note_overhead(now, bytes); }
  void forward(Instant now, const Address& browser, ByteView message) override {
    tracker_.forward(now, browser, message);
  }
  [[nodiscard]] std::optional<Transmit> poll_transmit(Instant now, ByteSpan buffer) override;
  [[nodiscard]] Instant next_wakeup() const override;
  [[nodiscard]] bool finished() const override { return origin_.finished(); }

  [[nodiscard]] const Tracker& tracker() const { return tracker_; }
  [[nodiscard]] Tracker& tracker() { return tracker_; }
  [[nodiscard]] bool counts_in(Instant now, const Address& host) { return tracker_.counts_in(now, host); }

 private:
  Node& origin_;
  Tracker tracker_;
  Address self_;
  std::vector<Address> trackers_;
};

}  // namespace mixcast
