#include "protocol/link/table.h"

#include "base/amplification.h"
#include "protocol/link/timing.h"

namespace mixcast::linking {
namespace {

// As many as the dials that an owner begins at once.
constexpr int kMostDisplaced = 4;

constexpr std::uint32_t bit(int generation) { return std::uint32_t{1} << generation; }

// They are taken in turn, so that datagrams of a link just gone are dropped without being deciphered.
std::optional<std::uint8_t> take_generation(Table::Slot& slot) {
  if (slot.generations == ~std::uint32_t{0}) return std::nullopt;
  do {
    slot.last_reserved = (slot.last_reserved + 1) % Route::kGenerations;
  } while (slot.generations & bit(slot.last_reserved));
  slot.generations |= bit(slot.last_reserved);
  return slot.last_reserved;
}

}  // namespace

Table::Table(int max_peers, int per_site)
    : slots_(max_peers + kMostDisplaced), places_(max_peers), per_site_(per_site) {
  MIXCAST_CHECK(size() <= 1 << 16);
}

std::optional<Route> Table::reserve(Instant now, const Contact& peer) {
  auto slot =
      std::ranges::find_if(slots_, [&](const Slot& s) { return s.generations != 0 && s.peer.id == peer.id; });
  if (slot == slots_.end()) slot = std::ranges::find(slots_, 0u, &Slot::generations);
  if (slot == slots_.end()) return std::nullopt;
  const auto index = static_cast<std::uint16_t>(slot - slots_.begin());
  if (slot->generations != 0 ? !has_room_at_site(index, peer.address) : !make_room(now, index, peer.address))
    return std::nullopt;

  if (slot->generations == 0) {
    slot->peer = peer;
    std::ignore = places_.add(peer.address, index);
  }
  const auto generation = take_generation(*slot);
  if (!generation) return std::nullopt;
  return Route{.slot = index, .generation = *generation};
}

void Table::release(Route route) {
  if ((slots_[route.slot].generations &= ~bit(route.generation)) == 0) places_.remove(route.slot);
}

Table::Slot& Table::open(Route route, const Contact& peer, const Session& session) {
  Slot& slot = slots_[route.slot];
  if (slot.open) release({route.slot, slot.generation});
  slot.generation = route.generation;
  slot.open = true;
  slot.awaits_peer = false;
  slot.session = session;
  slot.idle_from = kNever;
  slot.credit = kAmplification * (Hello::kBytes + peer.address.header_bytes());  // A welcome is longer.
  set_peer(route.slot, peer);
  return slot;
}

void Table::close(int index) {
  Slot& slot = slots_[index];
  if (!slot.open) return;
  release({static_cast<std::uint16_t>(index), slot.generation});
  slot.open = slot.awaits_peer = false;
  slot.session = {};
  std::erase(displaced_, index);
}

bool Table::move(int index, const Address& to) {
  if (!has_room_at_site(index, to)) return false;
  set_peer(index, {.address = to, .id = slots_[index].peer.id});
  return true;
}

bool Table::is_reserved(Route route) const {
  return route.slot < slots_.size() && (slots_[route.slot].generations & bit(route.generation)) != 0;
}

bool Table::is_linked(PeerId peer) const {
  return std::ranges::any_of(slots_, [&](const Slot& slot) { return slot.open && slot.peer.id == peer; });
}

bool Table::has_room_at_site(int index, const Address& address) const {
  const Address site = site_of(address);
  const bool is_there = places_.contains(index) && site_of(slots_[index].peer.address) == site;
  return is_there ||
         std::cmp_less(places_.held_by(site), site == own_site_
                                                  ? std::max(size() - kMostDisplaced - per_site_, per_site_)
                                                  : per_site_);
}

// A site's own links give way only when they have had their turn, or its hosts would push each other out
// before any had ordered.
bool Table::make_room(Instant now, int index, const Address& newcomer) {
  const auto idle_for = [&](Duration span) {
    return [&, span](int other) { return slots_[other].open && slots_[other].idle_from <= now - span; };
  };
  const bool site_has_room = has_room_at_site(index, newcomer);
  if (site_has_room && !is_full()) return true;
  const auto in_the_way = site_has_room ? places_.next_to_go_for(newcomer, idle_for(0ms))
                                        : places_.next_to_go_at(newcomer, idle_for(kTurn));
  if (!in_the_way) return false;
  places_.remove(*in_the_way);
  displaced_.push_back(*in_the_way);
  return true;
}

void Table::set_peer(int index, const Contact& peer) {
  slots_[index].peer = peer;
  if (places_.remove(index)) std::ignore = places_.add(peer.address, index);
}

}  // namespace mixcast::linking
