#pragma once

#include <map>

#include "lab/sim/webrtc/association.h"

namespace mixcast::lab::webrtc {

// Stands in for rtc::Gateway, whose OpenSSL is too slow for a simulation and does not replay. It has none of
// the limits on strangers.
class Gateway final : public Node {
 public:
  explicit Gateway(Node& node) : node_(node) {}

  void handle_datagram(Instant now, const Datagram& datagram) override;
  void handle_wakeup(Instant now) override;
  void handle_stop(Instant now) override { node_.handle_stop(now); }
  [[nodiscard]] std::optional<Transmit> poll_transmit(Instant now, ByteSpan buffer) override;
  [[nodiscard]] Instant next_wakeup() const override { return std::min(node_.next_wakeup(), next_tick_); }
  [[nodiscard]] bool finished() const override { return node_.finished(); }

 private:
  struct Channel {
    std::uint16_t connection = 0;
    Instant heard;
    Association association;
  };

  void handle_flight(Instant now, const Route& from, std::size_t flight);
  void handle_sctp(Instant now, const Datagram& datagram, Channel& channel, Reader& in);
  void send(Instant now, Address to, ByteView message, const Transmit& about = {});

  Node& node_;
  Outbox outbox_;
  std::int64_t overhead_ = 0;  // As in rtc::Gateway.
  std::map<Address, Channel> channels_;
  std::vector<Address> unacknowledged_;
  Instant next_tick_ = kNever;
  Instant next_sweep_ = kLongAgo;
};

}  // namespace mixcast::lab::webrtc
