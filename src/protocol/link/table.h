#pragma once

#include <optional>
#include <vector>

#include "base/fair_share.h"
#include "protocol/link/session.h"

namespace mixcast::linking {

// One slot for each peer that we have a link or a handshake with.
// Only handshakes search it; a sealed datagram names its slot.
//
// A newcomer that finds the table full, or its site's share taken, *displaces* an idle link. That one stays
// open in one of a few extra slots until the owner has said goodbye on it.
class Table {
 public:
  struct Slot {
    std::uint32_t generations = 0;  // A bit for the link and for each handshake. None: the slot is free.
    std::uint8_t generation = 0;    // The link's.
    std::uint8_t last_reserved = 0;
    bool open = false;
    bool awaits_peer = false;  // We dialed, and nothing has shown yet that the peer has the link too.
    Contact peer;
    Session session;
    Instant next_probe = kLongAgo;
    Instant idle_from = kNever;
    std::int64_t credit = 0;  // Bytes that we may yet send to addresses that the peer names.
  };

  Table(int max_peers, int per_site);

  [[nodiscard]] int per_site() const { return per_site_; }
  void set_own_site(const Address& site) { own_site_ = site; }
  [[nodiscard]] const std::optional<Address>& own_site() const { return own_site_; }

  // A route for a handshake, unless there is no room and no link gives way.
  [[nodiscard]] std::optional<Route> reserve(Instant now, const Contact& peer);
  void release(Route route);
  // Turns a reservation into the slot's link, in place of any other.
  Slot& open(Route route, const Contact& peer, const Session& session);
  void close(int index);
  // False if the site of the link's new address has its share.
  [[nodiscard]] bool move(int index, const Address& to);

  [[nodiscard]] int size() const { return static_cast<int>(slots_.size()); }
  [[nodiscard]] bool is_full() const { return places_.is_full(); }
  [[nodiscard]] bool is_reserved(Route route) const;
  [[nodiscard]] bool is_linked(PeerId peer) const;
  // A slot whose link has given way, and is still open.
  [[nodiscard]] std::optional<int> displaced() const {
    return displaced_.empty() ? std::nullopt : std::optional{displaced_.back()};
  }

  // The open link that a route names, if any.
  [[nodiscard]] Slot* find(Route route) {
    if (route.slot >= slots_.size()) return nullptr;
    Slot& slot = slots_[route.slot];
    return slot.open && slot.generation == route.generation ? &slot : nullptr;
  }
  [[nodiscard]] Slot& operator[](int slot) { return slots_[slot]; }
  [[nodiscard]] const Slot& operator[](int slot) const { return slots_[slot]; }

 private:
  [[nodiscard]] bool has_room_at_site(int index, const Address& address) const;
  [[nodiscard]] bool make_room(Instant now, int index, const Address& newcomer);
  void set_peer(int index, const Contact& peer);

  std::vector<Slot> slots_;
  FairTable<int> places_;  // The slots that are taken, and not displaced.
  int per_site_;
  std::optional<Address> own_site_;
  std::vector<int> displaced_;
};

}  // namespace mixcast::linking
