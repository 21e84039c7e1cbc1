#pragma once

#include <map>

#include "base/fair_share.h"
#include "base/guest.h"
#include "edge/websocket/tunnels.h"

namespace mixcast {

// Guests of an origin that has a tracker of its own. That tracker checks their tickets, as it does
// everyone's.
//
// A guest passes nothing on, so it would lose every auction. It is served first instead, like a named relay,
// and its bytes go through the origin's pacer. What protects the mesh is their number: each takes a whole
// stream, and they are admitted only within a third of the uplink. The rest are told that the tracker is
// busy, unless another site holds at least two places more than theirs: then that one gives one up.
class OriginTunnels final : public Tunnels {
 public:
  // `host` is the origin and its tracker.
  OriginTunnels(Node& host, const ChannelId& channel, TunnelMail& mail, Rate uplink);

  // About once a second. If the stream has grown, the newest guests may have to go.
  void set_stream_rate(Rate stream);
  [[nodiscard]] bool is_full() const { return !admits(admitted_.size() + 1); }

  // Before each request of a guest goes to the tracker.
  std::function<void(const Address& guest, const Address& caller)> on_request;
  // Whether it is a standby, which has no video for guests.
  std::function<bool()> stands_by;

 private:
  void handle_request(Instant now, const Datagram& datagram, const tracking::Request& request) override;
  void handle_reply(Instant now, const Address& guest, tracking::Reply reply) override;
  void handle_close(Instant now, const Address& guest) override;
  [[nodiscard]] bool may_link(const Address& guest) const override;
  void release(Instant now, const Address& guest);
  [[nodiscard]] bool has_place(Instant now, const Address& guest);
  void admit(Instant now, const Address& guest);
  void free_place(const Address& guest);
  [[nodiscard]] bool admits(std::size_t guests) const;
  [[nodiscard]] bool keeps(std::size_t guests) const;
  [[nodiscard]] Rate rate_of(std::size_t guests) const;

  Node& host_;
  ChannelId channel_;
  Rate uplink_;
  Rate stream_;
  PeerId origin_{};
  std::vector<Address> admitted_;        // Oldest first.
  std::map<Address, Instant> vacated_;   // When guests went whose lanes the origin may still be serving.
  FairTable<Address> places_{SIZE_MAX};  // Of both. admits() is what bounds them.
  Instant displaced_ = kLongAgo;
  std::map<Address, tracking::Cookie> cookies_;  // The last that the tracker gave each guest.
  FairRate strangers_;
};

}  // namespace mixcast
