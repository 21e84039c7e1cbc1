#include "link/table.h"

#include <map>

#include "base/guest.h"
#include "link/site.h"

namespace mixcast::linking {
namespace {

constexpr int kAmplification = 3;
// The least that a datagram which we get has had in IP and UDP headers, and the most that a knock takes with
// them.
constexpr int kLeastHeaders = 28;
constexpr int kLongestKnock = 18 + 48;
constexpr int kMostCredit = 1000 * kLongestKnock;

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

Table::Table(int size) : slots_(size) { MIXCAST_CHECK(size <= 1 << 16); }

std::optional<Route> Table::reserve(const Contact& peer) {
  auto slot =
      std::ranges::find_if(slots_, [&](const Slot& s) { return s.generations != 0 && s.peer.id == peer.id; });
  if (slot == slots_.end()) slot = std::ranges::find(slots_, 0u, &Slot::generations);
  if (slot == slots_.end() || !has_room_at_site(peer)) return std::nullopt;

  if (slot->generations == 0) slot->peer = peer;
  const auto generation = take_generation(*slot);
  if (!generation) return std::nullopt;
  return Route{.slot = static_cast<std::uint16_t>(slot - slots_.begin()), .generation = *generation};
}

void Table::release(Route route) { slots_[route.slot].generations &= ~bit(route.generation); }

Table::Slot& Table::open(Route route, const Contact& peer, const Session& session) {
  close(route.slot);
  Slot& slot = slots_[route.slot];
  slot.generation = route.generation;
  slot.open = true;
  slot.credit = 0;
  slot.peer = peer;
  slot.session = session;
  return slot;
}

void Table::close(int index) {
  Slot& slot = slots_[index];
  if (!slot.open) return;
  slot.generations &= ~bit(slot.generation);
  slot.open = slot.awaits_peer = false;
  slot.session = {};
}

void Table::note_received(Slot& slot, std::size_t bytes) {
  slot.credit =
      std::min(slot.credit + kAmplification * (static_cast<int>(bytes) + kLeastHeaders), kMostCredit);
}

// Credit outlasts its link until the slot has another, since a supplier names its standby and then leaves.
bool Table::charge(const Adviser& adviser) {
  if (!adviser) return true;
  Slot& slot = slots_[adviser->slot];
  if (slot.generation != adviser->generation || slot.credit < kLongestKnock) return false;
  slot.credit -= kLongestKnock;
  return true;
}

bool Table::is_full() const { return std::ranges::find(slots_, 0u, &Slot::generations) == slots_.end(); }

bool Table::admits_caller(const Contact& caller) const {
  const auto is_taken = [](const Slot& slot) { return slot.generations != 0; };
  return std::ranges::count_if(slots_, is_taken) < common_slots() || is_linked(caller.id) ||
         std::ranges::none_of(slots_, [&, site = site_of(caller.address)](const Slot& slot) {
           return is_taken(slot) && slot.peer.id != caller.id && site_of(slot.peer.address) == site;
         });
}

std::optional<int> Table::next_to_go(const std::function<bool(int)>& is_spare) const {
  if (std::ranges::count(slots_, true, &Slot::open) <= common_slots()) return std::nullopt;
  std::map<Address, int> held;
  for (const Slot& slot : slots_) {
    if (slot.open) ++held[site_of(slot.peer.address)];
  }
  std::optional<int> chosen;
  for (int most = 1, index = 0; index < std::ssize(slots_); ++index) {
    const int links = slots_[index].open ? held[site_of(slots_[index].peer.address)] : 0;
    if (links <= most || !is_spare(index)) continue;
    most = links;
    chosen = index;
  }
  return chosen;
}

std::ptrdiff_t Table::common_slots() const {
  return std::ssize(slots_) - std::min<std::ptrdiff_t>(std::ssize(slots_) / 8, 4);
}

bool Table::is_reserved(Route route) const {
  return route.slot < slots_.size() && (slots_[route.slot].generations & bit(route.generation)) != 0;
}

bool Table::is_linked(PeerId peer) const {
  return std::ranges::any_of(slots_, [&](const Slot& slot) { return slot.open && slot.peer.id == peer; });
}

// An origin serves each link of a guest before the mesh, and has set aside only one stream for it.
bool Table::has_room_at_site(const Contact& peer) const {
  const Address site = site_of(peer.address);
  return std::ranges::count_if(slots_, [&](const Slot& slot) {
           return slot.generations != 0 && slot.peer.id != peer.id && site_of(slot.peer.address) == site;
         }) < (is_guest(site) ? 1 : kMaxPerSite);
}

}  // namespace mixcast::linking
