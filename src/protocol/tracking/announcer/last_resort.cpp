#include "protocol/tracking/announcer/last_resort.h"

namespace mixcast::tracking {

std::optional<Testimony> LastResort::testimony(Instant now, bool has_floor) const {
  const Status status = hearsay_.status(now);
  if (!status.beacon || !status.retold_clock) return std::nullopt;
  // A run begins no earlier than a testimony's wall clock. Ours may be fast, which would leave most viewers'
  // clocks behind, so it counts only where nothing else stops a liar from setting the event back.
  return Testimony{
      .at = now,
      .wall_clock = has_floor ? std::min(*status.retold_clock, status.wall_clock) : status.wall_clock,
      .beacon = status.beacon->beacon,
      .retold_clock = status.retold_clock,
      .receipt = status.receipt};
}

void LastResort::answer(Instant now, const Address& from, const Request& request, const SignedBeacon& beacon,
                        EventTime time) {
  const Edition edition = edition_of(beacon.beacon);
  if (request.edition >= edition || !answers_.take(now, from)) return;
  outbox_.push(now, from,
               Reply{.token = request.token,
                     .sent_us = request.sent_us,
                     .edition = edition,
                     .time = time,
                     .beacon = beacon});
}

}  // namespace mixcast::tracking
