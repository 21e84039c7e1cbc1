#pragma once

#include <memory>

#include "base/trace.h"
#include "protocol/mesh/neighbors/lan.h"
#include "protocol/mesh/neighbors/link_table.h"
#include "protocol/mesh/neighbors/outbox.h"
#include "protocol/mesh/neighbors/roll_call.h"

namespace mixcast {

// The neighbors in one rung. Every datagram passes through it, in either direction, so it alone knows who is
// alive and who holds a seat.
//
// A host's rungs share one LinkTable. A link is in a rung from when either end speaks of that rung until one
// says goodbye in it, and is closed when it is in none. It takes one seat, however many rungs it is in.
class Neighborhood {
 public:
  Neighborhood(const Crypto& crypto, const LinkConfig& config, int seats, const Seed& seed);
  Neighborhood(std::shared_ptr<LinkTable> table, Rung rung);
  Neighborhood(const Neighborhood&) = delete;
  Neighborhood& operator=(const Neighborhood&) = delete;
  // If the table lives on, part with all neighbors first.
  ~Neighborhood();

  [[nodiscard]] Rung rung() const { return rung_; }
  [[nodiscard]] const Transport& transport() const { return table_->transport; }
  [[nodiscard]] PeerId self() const { return links_.self(); }
  [[nodiscard]] const Neighbor* find(NeighborId id) const;
  [[nodiscard]] const Neighbor* find(PeerId peer) const;
  // Those that would appear as this in a path.
  [[nodiscard]] std::span<const Neighbor* const> tagged(std::uint16_t tag) const;
  // Oldest first.
  [[nodiscard]] const Neighbors& all() const { return open_; }
  [[nodiscard]] int size() const { return static_cast<int>(open_.size()); }
  [[nodiscard]] int max_links() const { return static_cast<int>(by_link_.size()); }
  [[nodiscard]] const Contact& contact(const Neighbor& neighbor) const {
    return links_.peer(neighbor.id.link);
  }

  // Nothing may be ordered from a neighbor or granted to it before this has returned true. From then on the
  // seat is held for as long as a lane runs between us, or packets come or go.
  [[nodiscard]] bool take_seat(Instant now, const Neighbor& neighbor, SeatUse use);
  // Its seat then stays taken until it has shown that it has had the order, however long that was on its way,
  // and has had the time to serve it.
  void note_order(Instant now, const Neighbor& supplier);
  [[nodiscard]] const Seats& seats() const { return seats_; }

  [[nodiscard]] const Lan& lan() const { return lan_; }
  [[nodiscard]] Lan& lan() { return lan_; }
  void set_place(const std::optional<Whereabouts>& place);

  // Our own link's health.
  [[nodiscard]] const ReceiveClock& clock() const { return table_->clock; }
  // When anything last came from anyone.
  [[nodiscard]] Instant heard() const { return table_->heard; }
  // Whether our downlink has just had a long queue, or drops far more than any sound link loses. Then all
  // that we hear is old, and whatever we set in motion comes on top of what is waiting.
  [[nodiscard]] bool full() const {
    return table_->inbound_loss > 0.15 || table_->heard < table_->full_until;
  }
  [[nodiscard]] double inbound_loss() const { return table_->inbound_loss; }
  // Typical of all our paths.
  [[nodiscard]] Duration jitter() const { return table_->jitter; }
  // By how much the viewer plays further behind than a mesh in a hurry needs, whatever its line does. It
  // spends parts of that on waiting, since most of what is late comes by itself, and every order disturbs.
  [[nodiscard]] Duration slack() const { return table_->slack; }
  // The lanes have until this age to bring a segment.
  [[nodiscard]] Duration live_age() const;

  // A neighbor's health. See PathHealth.
  [[nodiscard]] bool suspects(const Neighbor& neighbor, Cadence cadence) const;
  [[nodiscard]] bool takes_orders(Instant now, const Neighbor& neighbor) const {
    const auto alive = [&](const Neighbor& each) {
      return !suspects(each, each.supplies() ? Cadence::kKeepalive : Cadence::kStatus);
    };
    const bool stands_by = is_backup_edge(neighbor.peer) && edge() != nullptr && alive(*edge());
    return alive(neighbor) && !neighbor.path.backing_off(now) && !stands_by &&
           !roll_call_.is_absent(neighbor);
  }
  [[nodiscard]] RollCall& roll_call() { return roll_call_; }
  void back_off(const Neighbor& neighbor, Instant until) { own(neighbor).path.back_off(until); }
  void penalize(const Neighbor& neighbor, Duration penalty) { own(neighbor).path.penalize(penalty); }
  void note_delivery(const Neighbor& neighbor) { own(neighbor).path.note_delivery(); }
  void note_held_back(const Neighbor& neighbor, int bytes);
  // Takes over what the driver has said that it holds back for each neighbor. Returns the sum.
  std::int64_t read_windows();
  [[nodiscard]] Guards& guards() const { return table_->guards; }
  // Leads, introductions and dials cost us more than they cost whoever asks, so each may ask only so often.
  [[nodiscard]] bool grant_favor(Instant now, const Neighbor& neighbor);

  void dial(Instant now, const Contact& peer);
  void skip_knock(Instant now, const Address& callee) { links_.skip_knock(now, callee); }
  void punch(Instant now, const Contact& peer) { links_.punch(now, peer); }
  // Before either, if a neighbor has named the address. See Links.
  [[nodiscard]] bool pay_for_dial(const Neighbor& payer, const Contact& peer) {
    return links_.pay_for_dial(payer.id.link, peer.address);
  }
  [[nodiscard]] bool pay_for_punch(const Neighbor& payer, const Contact& peer) {
    return links_.pay_for_punch(payer.id.link, peer.address);
  }
  // Says goodbye, then closes.
  void part(const Neighbor& neighbor);
  void close(const Neighbor& neighbor);
  // Moves the links to servers, which have every rung, from `old` to this rung, and withdraws the orders
  // there.
  void take_servers(Instant now, Neighborhood& old);
  // Parts with the peer, and refuses it for that long. Newcomers from its site get no orders for a while.
  void avoid(Instant now, PeerId peer, Duration span);
  // The origin may be slow or silent, but there is no other to turn to.
  void never_avoid(PeerId origin) { table_->origin = origin; }
  [[nodiscard]] bool in_shard() const { return table_->edges.own().has_value(); }
  // Whether it is the relay of our shard, by the word of that shard's tracker.
  [[nodiscard]] bool is_edge(PeerId peer) const {
    return peer == table_->edges.own() || is_backup_edge(peer);
  }
  // An edge that it has left counts as one. To a viewer at an edge, so does the origin.
  [[nodiscard]] bool is_backup_edge(PeerId peer) const {
    const KnownEdges& edges = table_->edges;
    return peer == edges.backup() || edges.is_former(peer) || (edges.own() && peer == table_->origin);
  }
  [[nodiscard]] const Neighbor* edge() const {
    const auto& own = table_->edges.own();
    return own ? find(*own) : nullptr;
  }
  void set_backup_edge(std::optional<PeerId> peer) { table_->edges.set_backup(peer); }
  // Neighbors that fell silent. If the fault was ours, they are the quickest way back.
  [[nodiscard]] std::vector<Contact> take_lost() { return std::exchange(lost_, {}); }

  // See Outbox.
  bool post(const Neighbor& to, const wire::Message& message) { return outbox_.post(to, message); }
  void send_status(const Neighbor& to) { outbox_.send_status(to); }
  void keep_alive(Instant now, const Neighbor& to) { outbox_.keep_alive(now, to); }
  void pulse(Instant now, const Neighbor& to) { outbox_.keep_alive(now, to, tuning::kPulse); }
  [[nodiscard]] bool status_due(Instant now, const Neighbor& to) const { return outbox_.status_due(now, to); }
  [[nodiscard]] Bytes take_notes(const Neighbor& to, std::size_t room = SIZE_MAX) {
    return outbox_.take_notes(to, room);
  }

  // The sender, if the datagram held a well-formed packet about this rung. Any rung takes handshakes, and
  // datagrams about a rung that the host does not carry.
  [[nodiscard]] const Neighbor* receive(Instant now, const Datagram& datagram, wire::Packet& packet);
  // `offer` is as much of the status's as is believed.
  void note_status_heard(Instant arrived, const Neighbor& from, const wire::Status& status,
                         const wire::Offer& offer);
  void note_status_sent(Instant now, const Neighbor& to, const wire::Status& status);
  void tick(Instant now);

  // A neighbor that is owed a control datagram.
  [[nodiscard]] const Neighbor* next_to_tell(Instant now, Rate uplink);
  // A caller whose link is about to open, and who is owed a first status.
  [[nodiscard]] std::optional<Welcomed> next_to_greet();
  // A writer for the plaintext of a datagram in `buffer`, which one of the next three then seals.
  [[nodiscard]] static Writer begin(Instant now, ByteSpan buffer);
  [[nodiscard]] Transmit finish(Instant now, const Neighbor& to, ByteSpan buffer, const Writer& plaintext);
  // For a coded packet or padding. The neighbor must hold a seat.
  [[nodiscard]] Transmit finish_bulk(Instant now, const Neighbor& to, ByteSpan buffer,
                                     const Writer& plaintext);
  [[nodiscard]] std::optional<Transmit> finish(const Welcomed& to, ByteSpan buffer, const Writer& plaintext) {
    return links_.seal(to, buffer, plaintext.size(), rung_);
  }
  [[nodiscard]] std::optional<Transmit> poll_transmit(Instant now, ByteSpan buffer);
  [[nodiscard]] std::uint16_t next_counter(const Neighbor& neighbor) const;
  [[nodiscard]] std::uint64_t dropped() const { return links_.dropped() + table_->malformed; }

 private:
  struct Entry {
    Neighbor neighbor;
    Instant heard;                     // In this rung.
    std::uint64_t status_counter = 0;  // Of the datagram that held its newest status.
    Instant favors_from = kLongAgo;
    Instant dealt = kLongAgo;          // When one of us last had an order with the other.
    Instant dealing_until = kLongAgo;  // Until then, packets that one of us has ordered may be sent.
    Instant ordered = kNever;          // When we last did, unless it has since shown that it has had that.
  };

  [[nodiscard]] Neighbor& own(const Neighbor& neighbor) { return by_link_[neighbor.id.link]->neighbor; }
  // Whether a link has opened.
  bool follow_links(Instant now, const std::optional<LinkMessage>& message);
  void open(Instant now, const LinkOpened& link, std::optional<Rung> called);
  // Takes in a neighbor of another rung.
  void adopt(Instant now, const Neighbor& linked);
  void enter(Instant now, NeighborId id, const PathHealth& path);
  [[nodiscard]] const Neighbor* in_other_rung(LinkId link) const;
  // For a message about a rung that this host does not carry.
  void turn_away(Instant now, const LinkMessage& message, const wire::Packet& packet);
  // For a link that is leaving that rung, or is not in it.
  void say(const wire::Message& message, LinkId link, Instant stamp, Rung rung);
  void forget(const Neighbor& neighbor);
  void wake_up(Instant now);
  void note_lost(const Neighbor& neighbor);
  void note_datagram(Instant now, Instant arrived, const LinkMessage& message, const wire::Packet& packet);
  void seat_sender(Instant now, const Entry& entry, wire::Packet& packet);
  void hold_seat(Instant now, const Neighbor& neighbor);
  void report_losses(Instant now, Neighbor& neighbor);

  void find_mates(Instant now);

  std::shared_ptr<LinkTable> table_;
  Links& links_;
  Seats& seats_;
  Rung rung_;
  Outbox outbox_;
  Lan lan_;
  RollCall roll_call_;
  std::vector<std::unique_ptr<Entry>> by_link_;
  Neighbors open_;
  Neighbors by_tag_;           // Sorted.
  std::vector<Instant> left_;  // When each link last left this rung.
  std::vector<PeerId> dialed_;
  std::vector<Welcomed> to_greet_;  // The gate's rate bounds them.
  std::vector<Contact> lost_;
  Instant ticked_ = kLongAgo;
};

}  // namespace mixcast
