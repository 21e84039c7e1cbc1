#pragma once

#include "protocol/mesh/supply/exchange.h"
#include "protocol/tracking/event_state.h"

namespace mixcast {

// An edge lends, and the mesh carries. So it has normal places only for a few roots, and takes every urgent
// order that its uplink holds. Those count as crowded, and their viewers move as soon as a neighbor has room.
class EdgePolicy final : public Policy {
 public:
  EdgePolicy();

  void retire() { retired_ = true; }

  [[nodiscard]] Rooms rooms(Instant now, int auction, const Capacity& capacity) const override;
  [[nodiscard]] Handicap handicap(const Neighbor& bidder, const Credit& credit, wire::Lane lane,
                                  const Feed& feed) const override;
  [[nodiscard]] Ruling rule_on(Instant now, const Neighbor& bidder, const wire::StandingOrder& order,
                               const Auction& auction) override;
  [[nodiscard]] bool offers_places() const override { return !retired_; }

 private:
  bool retired_ = false;
};

// The top of a shard's mesh. It is handed verified segments, and pushes them as an origin does, without a
// key.
class ShardRelay {
 public:
  ShardRelay(Instant now, const Channel& channel, Rate uplink, int max_viewers, const Seed& seed);

  void set_event(const EventState& event);
  void add(Instant now, const Body& body, const std::optional<Signature>& seal);
  // Its receivers are told to go, and are served for a moment longer.
  void retire() { policy_.retire(); }
  void leave() { exchange_.leave(); }

  void handle_datagram(Instant now, const Datagram& datagram);
  void handle_wakeup(Instant now);
  [[nodiscard]] Instant next_wakeup() const { return std::min(next_tick_, exchange_.next_push()); }

  [[nodiscard]] PeerId id() const { return neighbors_.self(); }
  [[nodiscard]] Exchange& exchange() { return exchange_; }
  [[nodiscard]] const Exchange& exchange() const { return exchange_; }
  // What one viewer takes who has all lanes from here.
  [[nodiscard]] Rate viewer_rate() const;

 private:
  Channel channel_;
  Neighborhood neighbors_;
  Store store_;
  EdgePolicy policy_;
  Exchange exchange_;
  std::optional<EventState> event_;
  ticket::SignedPass pass_{};
  Instant next_tick_;
};

}  // namespace mixcast
