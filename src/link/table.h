#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "link/session.h"

namespace mixcast::linking {

// The link whose peer named an address to us, unless a tracker did. That address may be a third party's.
using Adviser = std::optional<Route>;

// One slot for each peer that we have a link or a handshake with.
// Only handshakes search it; a sealed datagram names its slot.
class Table {
 public:
  struct Slot {
    std::uint32_t generations = 0;  // A bit for the link and for each handshake. None: the slot is free.
    std::uint8_t generation = 0;    // The link's.
    std::uint8_t last_reserved = 0;
    bool open = false;
    bool awaits_peer = false;  // We dialed, and nothing has shown yet that the peer has the link too.
    std::int32_t credit = 0;   // Bytes that we may yet send to addresses that the peer names.
    Contact peer;
    Session session;
    Instant next_probe = kLongAgo;
  };

  explicit Table(int size);

  // A route for a handshake, unless the table is full or the peer's site has its share.
  [[nodiscard]] std::optional<Route> reserve(const Contact& peer);
  void release(Route route);
  // Turns a reservation into the slot's link, in place of any other.
  Slot& open(Route route, const Contact& peer, const Session& session);
  void close(int index);

  // A peer can make us send elsewhere three times what it has sent us, as in RFC 9000, section 8.
  static void note_received(Slot& slot, std::size_t bytes);
  // For a knock or a punch. False if the adviser cannot pay.
  [[nodiscard]] bool charge(const Adviser& adviser);

  [[nodiscard]] bool is_full() const;
  // The last few slots are kept for our own dials, and for callers whose site has none.
  [[nodiscard]] bool admits_caller(const Contact& caller) const;
  // While links have taken some of those slots: of the spare ones, a link of the site that holds most,
  // if that is more than one.
  [[nodiscard]] std::optional<int> next_to_go(const std::function<bool(int)>& is_spare) const;
  [[nodiscard]] bool is_reserved(Route route) const;
  [[nodiscard]] bool is_linked(PeerId peer) const;
  [[nodiscard]] bool has_room_at_site(const Contact& peer) const;

  // The open link that a route names, if any.
  [[nodiscard]] Slot* find(Route route) {
    if (route.slot >= slots_.size()) return nullptr;
    Slot& slot = slots_[route.slot];
    return slot.open && slot.generation == route.generation ? &slot : nullptr;
  }
  [[nodiscard]] Slot& operator[](int slot) { return slots_[slot]; }
  [[nodiscard]] const Slot& operator[](int slot) const { return slots_[slot]; }

 private:
  [[nodiscard]] std::ptrdiff_t common_slots() const;

  std::vector<Slot> slots_;
};

}  // namespace mixcast::linking
