#pragma once

#include <deque>

#include "edge/shard/lending.h"
#include "protocol/mesh/supply/exchange.h"
#include "protocol/tracking/event_state.h"

namespace mixcast {

// An edge lends, and the mesh carries. So it has normal places only for a few roots, and takes every urgent
// order that Lending allows. Those count as crowded, and their viewers move as soon as a neighbor has room.
class EdgePolicy final : public Policy {
 public:
  EdgePolicy();

  void retire() { retired_ = true; }
  // The receivers that each lane may have.
  void set_room(int places, bool all_taken) {
    room_ = places;
    full_ = all_taken;
  }
  void set_roots(int per_lane) { roots_ = per_lane; }
  void set_lends(bool lends) { lends_ = lends; }
  void set_takes_joiners(bool takes) { takes_joiners_ = takes; }
  void set_takes_receivers(bool takes) { takes_receivers_ = takes; }

  [[nodiscard]] Rooms rooms(Instant now, int auction, const Capacity& capacity) const override;
  [[nodiscard]] Handicap handicap(const Neighbor& bidder, const Credit& credit, wire::Lane lane,
                                  const Feed& feed) const override;
  [[nodiscard]] Ruling rule_on(Instant now, const Neighbor& bidder, const wire::StandingOrder& order,
                               const Auction& auction) override;
  [[nodiscard]] bool offers_places() const override { return !retired_; }
  [[nodiscard]] bool offers_urgent_room(const Neighbor& to) const override;
  [[nodiscard]] bool starts(const Neighbor& joiner) const override;

 private:
  [[nodiscard]] bool must_wait(const Neighbor& viewer) const;

  int room_ = 0;
  int roots_ = 1;
  bool full_ = false;
  bool lends_ = true;
  bool takes_joiners_ = true;
  bool takes_receivers_ = true;
  bool retired_ = false;
};

// The top of a shard's mesh. It is handed verified segments, and pushes them as an origin does, without a
// key. In a ladder it supplies every rung, from one uplink.
class ShardRelay {
 public:
  static constexpr int kSpareLinks = 128;
  static constexpr int kMostViewers = linking::Route::kSlots - kSpareLinks;

  ShardRelay(Instant now, const Channel& channel, Rate uplink, int max_viewers, const Seed& seed);

  void set_event(const EventState& event);
  // With what the HTTP stream takes of the uplink, and for how many who stay there.
  void update_lending(Instant now, Rate streams, double stream_viewers, int viewers);
  void add(Instant now, const Body& body, const std::optional<Signature>& seal);
  // Otherwise it offers lanes only to those who have some.
  void set_takes_receivers(bool takes);
  // Its receivers are told to go, and are served for a moment longer.
  void retire();
  void leave();

  void handle_datagram(Instant now, const Datagram& datagram);
  void handle_wakeup(Instant now);
  void note_overhead(Instant now, std::size_t bytes) { rungs_.front().exchange.note_overhead(now, bytes); }
  [[nodiscard]] std::optional<Transmit> poll_transmit(Instant now, ByteSpan buffer);
  [[nodiscard]] Instant next_wakeup() const;

  [[nodiscard]] std::optional<tracking::Statement> poll_statement(Instant now);
  void handle_verdicts(Instant now, Rung rung, const tracking::Verdicts& verdicts) {
    rungs_[rung].exchange.handle_verdicts(now, verdicts);
  }

  [[nodiscard]] PeerId id() const { return table_->links.self(); }
  [[nodiscard]] Rate capacity() const { return egress_->uplink.capacity(); }
  [[nodiscard]] std::uint64_t bytes_sent() const { return egress_->counters.bytes_sent; }
  // Whether the last video that came was of no ladder.
  [[nodiscard]] bool has_one_quality() const { return has_one_quality_; }
  // What it pushes, in all rungs.
  [[nodiscard]] int booked_lanes() const;
  [[nodiscard]] const Lending& lending() const { return lending_; }
  [[nodiscard]] const Lending::Loads& loads() const { return loads_; }

 private:
  struct Source {
    Source(const ShardRelay& relay, Rung rung);
    [[nodiscard]] Lending::Load load() const;

    Neighborhood neighbors;
    Store store;
    EdgePolicy policy;
    Exchange exchange;
  };

  void add_rungs_up_to(Rung last);
  void tick(Instant now, Source& source);
  [[nodiscard]] std::optional<Transmit> poll_roots(Instant now, ByteSpan buffer);

  Channel channel_;
  Rate uplink_;
  Seed seed_;
  std::shared_ptr<LinkTable> table_;
  std::shared_ptr<Egress> egress_;
  std::deque<Source> rungs_;  // From kWholeStream on.
  // What it leaves to the web server: for streams that follow the lent rung's frames, and evenly for the
  // rest.
  Rate streams_;
  Rate beside_streams_;
  Pacer roots_pacer_;
  Lending lending_;
  Lending::Loads loads_;
  std::size_t turn_ = 0;
  std::optional<EventState> event_;
  ticket::SignedPass pass_{};
  Instant next_tick_;
  bool has_one_quality_ = false;
};

}  // namespace mixcast
