#pragma once

#include <deque>

#include "base/node.h"

namespace mixcast::lab {

// Measured on real servers: a shard takes 4.3 to 5.6 us for each datagram to browsers, with all that it reads
// (journal/edge-speed.md), and a tracker 0.76 ms for a browser's join.
inline constexpr Duration kServerSendTime = 6us;
inline constexpr Duration kServerHandshakeTime = 760us;

// The real driver's loop on a host whose CPU takes a fixed time to send each datagram. A turn reads a batch,
// runs the timers and takes what there is to send. The next begins when all of that has left.
class SlowLoop final : public Node {
 public:
  SlowLoop(Node& node, Duration per_send, Duration per_handshake = {})
      : node_(node), per_send_(per_send), per_handshake_(per_handshake) {}

  void handle_datagram(Instant now, const Datagram& datagram) override;
  void handle_wakeup(Instant /*now*/) override {}
  void handle_stop(Instant now) override { node_.handle_stop(now); }
  [[nodiscard]] std::optional<Transmit> poll_transmit(Instant now, ByteSpan buffer) override;
  [[nodiscard]] Instant next_wakeup() const override;
  [[nodiscard]] bool finished() const override { return unsent_.empty() && node_.finished(); }
  [[nodiscard]] Duration worked() const { return worked_; }

 private:
  struct Unread {
    Address from;
    Bytes bytes;
    Instant arrived;
  };

  void take_turn(Instant now, ByteSpan buffer);

  Node& node_;
  Duration per_send_;
  Duration per_handshake_;  // Of a data channel.
  Duration owed_{};         // For what this turn has read.
  Duration worked_{};
  Instant free_at_ = kLongAgo;
  std::deque<Unread> unread_;
  std::deque<std::pair<Transmit, Bytes>> unsent_;
};

}  // namespace mixcast::lab
