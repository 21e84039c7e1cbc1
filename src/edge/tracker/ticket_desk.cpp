#include "edge/tracker/ticket_desk.h"

#include "edge/tracker/seat_registry.h"
#include "protocol/ticket/jwt.h"
#include "protocol/tracking/client/tracker_session.h"

namespace mixcast::tracking {
namespace {

using ticket::Flaw;

// A check is one key agreement, one verification and one signature. These take about half of a core.
constexpr double kChecksPerSecond = 5000;
// Room for a carrier's address, while one attacker takes only a fiftieth.
constexpr double kChecksPerSecondOfSite = 100;
// A door's server gets new secrets with its next heartbeat, and may lose one or two.
constexpr Duration kDoorsLag = 30s;

}  // namespace

TicketDesk::TicketDesk(const Crypto& crypto, const ChannelId& channel, const Seed& seed, int most_viewers)
    : crypto_(crypto),
      channel_(channel),
      secret_(seed),
      capacity_(2 * static_cast<std::size_t>(most_viewers)),
      checks_(kChecksPerSecond, 100ms, kChecksPerSecondOfSite) {}

void TicketDesk::hear_origin(Instant now, const ticket::PublicKeys& keys,
                             const ticket::Generation& generation,
                             const std::optional<ticket::Envelope>& envelope) {
  announced_ = generation;
  if (has_secrets(keys) || !envelope) return;
  const auto secrets = ticket::Secrets::unwrap(crypto_, secret_, *envelope, keys);
  if (secrets && secrets->generation() == generation) set_secrets(now, *secrets);
}

void TicketDesk::set_secrets(Instant now, const ticket::Secrets& secrets) {
  if (secrets_ && secrets_->public_keys() == secrets.public_keys()) {
    if (secrets_->generation() == secrets.generation()) return;
    former_ = std::exchange(secrets_, secrets);
    former_until_ = now + kDoorsLag;
    return;
  }
  // After a revocation, holders keep their seats while they show their tickets again.
  if (!secrets_ || secrets_->issuer() != secrets.issuer()) seats_.clear();
  for (auto& [tag, seat] : seats_) seat.expires = kLongAgo;
  by_address_.clear();
  secrets_ = secrets;
}

bool TicketDesk::is_authentic(Instant now, const SeatClaims& claims) const {
  return (secrets_ && mac_of(crypto_, *secrets_, claims) == claims.mac) ||
         (now < former_until_ && mac_of(crypto_, *former_, claims) == claims.mac);
}

Refusal TicketDesk::admit(Instant now, const Event& event, const Address& from, const Request& request,
                          Reply& reply) {
  if (!event.keys) return Refusal::kNone;
  if (!has_secrets(event.keys) || !event.time) return Refusal::kNoOrigin;
  Found seat = find(now, from, request.id);
  if (!seat && request.ticket) {
    if (seats_.size() >= capacity_ || !checks_.take(now, from)) return Refusal::kBusy;
    seat = check(now, event, from, request);
  }
  if (seat && (*seat)->second.relay && event.revoked_edges &&
      std::ranges::any_of((*seat)->second.edge,
                          [&](std::uint64_t tag) { return event.revoked_edges->contains(tag); }))
    seat = tl::unexpected{Flaw::kExpired};
  if (seat && (*seat)->second.owes_handover && !event.has_ended) {
    (*seat)->second.owes_handover = !take_handover(now, (*seat)->second.handovers);
    if ((*seat)->second.owes_handover) seat = tl::unexpected{Flaw::kInUse};
  }
  if (!seat) {
    reply.flaw = seat.error();
    return Refusal::kTicket;
  }
  (*seat)->second.held_until = now + kSeatHeartbeats * reply.heartbeat;
  // A relay serves others by the secrets, so it must not miss a generation for one lost reply.
  const bool is_due = request.wants_pass || (*seat)->second.relay ||
                      (*seat)->second.pass.certificate != secrets_->passes().certificate;
  if (!is_due || (*seat)->second.owes_handover) return Refusal::kNone;
  reply.pass = pass_for(now, event, *seat);
  reply.net_folder =
      ticket::mask_folder(crypto_, (*seat)->second.ticket, *reply.pass,
                          secrets_->net_folder(crypto_, ticket::read_pass(*reply.pass).issued));
  if (const auto& relay = (*seat)->second.relay; relay && event.revoked_edges)
    reply.secrets = secrets_->wrap(crypto_, *relay);
  return Refusal::kNone;
}

void TicketDesk::release(const Address& from) {
  const auto found = by_address_.find(from);
  if (found != by_address_.end()) found->second->second.held_until = kLongAgo;
}

std::optional<std::uint64_t> TicketDesk::seat_of(const Address& from) const {
  const auto found = by_address_.find(from);
  return found == by_address_.end() ? std::nullopt : std::optional{found->second->first};
}

std::optional<TicketDesk::Holding> TicketDesk::holding(const Address& from) const {
  const auto found = by_address_.find(from);
  if (found == by_address_.end() || found->second->second.expires == kLongAgo) return std::nullopt;
  const auto& [tag, seat] = *found->second;
  return Holding{tag, seat.person, seat.held_until};
}

void TicketDesk::note_taken(Instant now, std::uint64_t tag, const Contact& browser, Duration heartbeat) {
  if (seats_.size() >= capacity_) return;
  const auto found = seats_.try_emplace(tag).first;
  Seat& seat = found->second;
  if (now < seat.held_until && seat.address.browser && seat.holder < browser.id) return;
  vacate(found);
  if (seat.holder != browser.id) {
    take_handover(now, seat.handovers);
    seat = {.holder = browser.id, .handovers = seat.handovers};
  }
  seat.address = browser.address;
  seat.held_until = now + kSeatHeartbeats * heartbeat;
  by_address_[browser.address] = found;
}

void TicketDesk::sweep(Instant now, double share) {
  auto seat = seats_.lower_bound(sweep_cursor_);
  for (auto left = static_cast<int>(share * static_cast<double>(seats_.size())) + 1;
       left > 0 && seat != seats_.end(); --left) {
    const auto current = seat++;
    if (now < current->second.held_until || current->second.handovers.level(now) < 1) continue;
    vacate(current);
    seats_.erase(current);
  }
  sweep_cursor_ = seat == seats_.end() ? 0 : seat->first;
}

bool TicketDesk::has_secrets(const std::optional<ticket::PublicKeys>& keys) const {
  return secrets_ && secrets_->public_keys() == keys && (!announced_ || secrets_->generation() == announced_);
}

TicketDesk::Found TicketDesk::find(Instant now, const Address& from, PeerId viewer) {
  const auto found = by_address_.find(from);
  if (found == by_address_.end() || found->second->second.holder != viewer ||
      found->second->second.expires == kLongAgo)
    return tl::unexpected{Flaw::kMissing};
  if (now >= found->second->second.expires) return tl::unexpected{Flaw::kExpired};
  return found->second;
}

// The cookie is the envelope's nonce, so a copy of it is no good from another address.
TicketDesk::Found TicketDesk::check(Instant now, const Event& event, const Address& from,
                                    const Request& request) {
  const auto text = ticket::open(crypto_, secrets_->envelopes(), request.cookie.mac, *request.ticket);
  if (!text) return tl::unexpected{Flaw::kMissing};
  const std::string token{text->begin(), text->end()};
  const auto replica = event.revoked_edges ? read_replica_ticket(crypto_, channel_, token) : std::nullopt;
  if (replica && event.wall_clock >= replica->expires) return tl::unexpected{Flaw::kExpired};
  const auto valid =
      replica ? ticket::Ticket{replica->name, replica->expires, true}
              : ticket::read_ticket(crypto_, secrets_->issuer(), channel_, token, event.wall_clock);
  if (!valid) return tl::unexpected{valid.error()};

  const auto found = seats_.try_emplace(secrets_->tag_of(crypto_, valid->seat)).first;
  Seat& seat = found->second;
  const bool taken = now < seat.held_until && seat.address != from;
  const bool is_new = seat.holder != request.id;
  const bool owes_handover = is_new ? event.has_ended && !valid->relay : seat.owes_handover;
  if (is_new && (taken || !(owes_handover || take_handover(now, seat.handovers))))
    return tl::unexpected{Flaw::kInUse};
  // Ids can be shared too, and a pass outlasts a goodbye. So a holder may move, but not without end. Going
  // back is free: a phone leaves its Wi-Fi, and returns to its carrier.
  const Address left = site_of({seat.address.ip});
  const Address site = site_of({from.ip});
  const bool moves = seat.holder == request.id && left != site;
  if (moves && site != seat.former_site && !take_handover(now, seat.handovers))
    return tl::unexpected{Flaw::kInUse};
  const Address former_site = moves ? left : seat.holder == request.id ? seat.former_site : Address{};
  vacate(found);
  release(from);
  seat = {.holder = request.id,
          .person = valid->holder.value_or(static_cast<std::uint64_t>(request.id)),
          .address = from,
          .former_site = former_site,
          .expires = now + (valid->expires - event.wall_clock),
          .ticket = crypto_.hash(*text, {}),
          .handovers = seat.handovers,
          .owes_handover = owes_handover};
  if (valid->relay) {
    seat.relay = request.ticket->sender;
    seat.edge = {tag_of_edge(crypto_, valid->seat),
                 tag_of_edge(crypto_, replica ? names_of(*replica).back() : valid->seat)};
  }
  by_address_[from] = found;
  return found;
}

void TicketDesk::vacate(Seats::iterator seat) {
  const auto found = by_address_.find(seat->second.address);
  if (found != by_address_.end() && found->second == seat) by_address_.erase(found);
}

const ticket::SignedPass& TicketDesk::pass_for(Instant now, const Event& event, Seats::iterator found) {
  auto& [tag, seat] = *found;
  if (now - seat.signed_at >= ticket::kRenewal / 2 ||
      seat.pass.certificate != secrets_->passes().certificate) {
    seat.pass = ticket::sign_pass(crypto_, secrets_->passes(), seat.holder,
                                  {tag, *event.time, *event.time + (seat.expires - now)});
    seat.signed_at = now;
  }
  return seat.pass;
}

}  // namespace mixcast::tracking
