#include "protocol/mesh/neighbors/link_table.h"

namespace mixcast {
namespace {

constexpr std::size_t kMaxAvoided = 256;
constexpr Duration kLongestSuspicion = 5min;

// Datagrams: about half a second's worth.
constexpr double kLossWindow = 128;
constexpr Duration kLongQueue = 150ms;
constexpr Duration kStillFull = 1s;
constexpr Duration kShortestPause = 3 * tuning::kTick;

}  // namespace

LinkTable::LinkTable(const Crypto& crypto, const LinkConfig& config, int seat_count, const Seed& seed,
                     const Transport& own)
    : transport(own), links(crypto, config, seed), seats(seat_count, links.slots()) {}

void LinkTable::note_running(Instant now) {
  const Instant ran = std::exchange(ran_, now);
  if (ran == kLongAgo || now - ran < kShortestPause) return;
  resumed_ = now;
  paused_for_ = now - ran;
}

void LinkTable::note_arrival(Instant now, Neighbor& from, ReceiveClock::Arrival arrival) {
  arrival.from = from.id;
  if (const auto stall = clock.note(now, arrival)) seats.note_outage(now - *stall, now);
  const Duration own_delay = clock.own_delay(arrival.at);
  if (own_delay == 0ms) from.path.note_calibrated();
  // A browser stamps a datagram when it reads it, so its own pause looks like a queue on its line.
  const bool lay_unread = arrival.at >= resumed_ && arrival.at - arrival.queued < resumed_;
  if (own_delay - (lay_unread ? paused_for_ : 0ms) > kLongQueue) full_until = arrival.at + kStillFull;
  heard = std::max(heard, arrival.at);
  arrivals_ = std::min(arrivals_ + 1, 64);
  jitter += (from.path.liveness().jitter() - jitter) / arrivals_;
}

void LinkTable::note_losses(std::int64_t count) {
  const auto lost = std::clamp<double>(static_cast<double>(count), 0, 16);
  inbound_loss += (lost - inbound_loss * (lost + 1)) / kLossWindow;
  if (heard < losses_count_from_) inbound_loss = 0;
}

void LinkTable::avoid(Instant now, PeerId peer, const std::optional<Address>& address, Duration span) {
  if (avoided_.size() == kMaxAvoided) avoided_.erase(avoided_.begin());
  Avoided& entry = avoided_.emplace_back(Avoided{peer, now + span});
  // The culprit may sit at the next desk, and the other desks are all that we have.
  if (!address || site_of(*address) == links.own_site()) return;
  entry.site = site_of(*address);
  entry.site_until = now + std::min(span, kLongestSuspicion);
}

bool LinkTable::avoids(Instant now, const Contact& peer) const {
  return peer.id != origin && std::ranges::any_of(avoided_, [&](const Avoided& entry) {
           return entry.peer == peer.id && now < entry.until;
         });
}

// A culprit may come back under a new key, but hundreds of others may share its site. So they are served like
// anyone else, and only not ordered from.
Instant LinkTable::suspect_until(const Contact& peer) const {
  const Address site = site_of(peer.address);
  Instant until = kLongAgo;
  for (const Avoided& entry : avoided_) {
    if (entry.site == site && peer.id != origin) until = std::max(until, entry.site_until);
  }
  return until;
}

}  // namespace mixcast
