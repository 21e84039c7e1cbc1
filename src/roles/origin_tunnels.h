#pragma once

#include "base/token_bucket.h"
#include "roles/tunnels.h"

namespace mixcast {

// Guests of an origin that has a tracker of its own. That tracker checks their tickets, as it does
// everyone's.
//
// A guest passes nothing on, so it would lose every auction. It is served first instead, like a named relay,
// and its bytes go through the origin's pacer. What protects the mesh is their number: each takes a whole
// stream, and they are admitted only within a third of the uplink. The rest are told that the tracker is
// busy.
class OriginTunnels final : public Tunnels {
 public:
  // The origin and its tracker know guests by these addresses, which no datagram from outside can have.
  static Address guest_address(std::uint16_t number) { return {Address::v4(0x7ffffffe, 0).ip, number, true}; }

  // `host` is the origin and its tracker.
  OriginTunnels(Node& host, const ChannelId& channel, TunnelMail& mail, Rate uplink)
      : Tunnels(host, channel, mail), host_(host), uplink_(uplink) {}

  // About once a second. If the stream has grown, the newest guests may have to go.
  void set_stream_rate(Rate stream);
  [[nodiscard]] bool is_full() const;

 private:
  void handle_request(Instant now, const Datagram& datagram, const tracking::Request& request) override;
  void handle_reply(const Address& guest, tracking::Reply reply) override;
  void handle_close(const Address& guest) override { std::erase(admitted_, guest); }
  [[nodiscard]] bool may_link(const Address& guest) const override;
  [[nodiscard]] Rate rate_of(std::size_t guests) const;

  Node& host_;
  Rate uplink_;
  Rate stream_;
  PeerId origin_{};
  std::vector<Address> admitted_;  // Oldest first.
  TokenBucket strangers_;
};

}  // namespace mixcast
