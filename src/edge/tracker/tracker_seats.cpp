// How a Tracker keeps one ticket to one viewer, across all of the event's servers.
#include "edge/tracker/tracker.h"

namespace mixcast {

using tracking::Door;
using tracking::Refusal;
using Step = tracking::SeatClaim::Step;

void Tracker::handle_claims(Instant now, const Address& from, const tracking::SeatClaims& claims) {
  if (!desk_.is_authentic(now, claims)) {
    ++stats_.dropped;
    return;
  }
  tracking::SeatAnswer answer{claims.token};
  for (std::size_t i = 0; i < claims.claims.size(); ++i) {
    if (!seats_.hear(now, {claims.door, claims.by_http}, claims.claims[i]))
      answer.refused |= std::uint64_t{1} << i;
  }
  send(now, from, answer);
}

// A pass cannot be called back, so a shard gives none before the registries have had their say.
Refusal Tracker::check_ticket(Instant now, const Address& from, const Request& request, Reply& reply) {
  const tracking::TicketDesk::Event event{
      origin_.ticket_keys(), origin_.run() ? std::optional{origin_.run()->clock.estimate(now)} : std::nullopt,
      origin_.wall_clock(now), config_.shard_relay ? nullptr : &edges_.revoked(), has_ended(edition())};
  const Refusal refusal = desk_.admit(now, event, from, request, reply);
  const auto held = event.keys ? desk_.holding(from) : std::nullopt;
  if (refusal != Refusal::kNone || !held) return refusal;

  const std::uint32_t site = request.presence.receiving ? tracking::tag_of_site(crypto_, from) : 0;
  Door::Standing standing = Door::Standing::kGranted;
  if (config_.shard_relay) {
    standing = door_.hold(now, held->seat, held->holder, held->until, Door::Use::kWhole, site);
  } else if (!seats_.hear(now, {},
                          {held->seat, held->holder,
                           roster_.find(from) != nullptr ? Step::kStay : Step::kEnter, site})) {
    standing = Door::Standing::kRefused;
  }
  if (standing == Door::Standing::kGranted) return Refusal::kNone;
  reply.pass.reset();
  reply.secrets.reset();
  if (standing != Door::Standing::kRefused) return request.wants_pass ? Refusal::kNoOrigin : Refusal::kNone;
  desk_.release(from);
  reply.flaw = ticket::Flaw::kInUse;
  return Refusal::kTicket;
}

void Tracker::release_seat(Instant now, const Address& member) {
  if (const auto held = desk_.holding(member)) {
    door_.release(now, held->seat);
    seats_.hear(now, {}, {held->seat, held->holder, Step::kLeave});
  }
  desk_.release(member);
}

}  // namespace mixcast
