#include "protocol/tracking/client/tracker_session.h"

#include "protocol/tracking/cookie_jar.h"

namespace mixcast::tracking {

void TrackerSession::complete(Instant now, Request& request) {
  request.token = matcher_.token();
  request.sent_us = matcher_.stamp(now);
  request.cookie = cookie_;
  request.wants_candidates = asking_;
  request.padded = asking_ && now - cookie_arrived_ > CookieJar::kLifetime - 5s;
  request.round_trip = round_trip_;
  sent_receipt_ = request.receipt && !request.retelling;
  asking_ = urgent_ = changed_ = false;
}

std::optional<Instant> TrackerSession::accept(Instant arrived, const Reply& reply) {
  const std::optional<Instant> sent = matcher_.match(reply.token, reply.sent_us);
  if (!sent) return std::nullopt;

  const Duration round_trip = std::max(arrived - *sent, Duration{});
  const bool moved = seen_as_ && reply.seen_as && seen_as_ != reply.seen_as;
  round_trip_ = has_cookie() && !moved ? std::min(round_trip_, round_trip) : round_trip;
  if (reply.seen_as) seen_as_ = reply.seen_as;
  cookie_ = reply.cookie;
  cookie_arrived_ = arrived;
  heartbeat_ = std::clamp<Duration>(reply.heartbeat, 1s, 20s);
  if (std::exchange(edition_, reply.edition) != reply.edition) ended_before_us_ = false;
  ended_before_us_ |= reply.refusal == Refusal::kNoOrigin && has_ended(reply.edition);
  lacks_clock_ = !reply.time;
  if (reply.proven && sent_receipt_) owes_receipt_ = false;
  refusal_ = reply.refusal;
  flaw_ = reply.flaw;
  refused_until_ = refusal_ == Refusal::kNone ? kLongAgo : arrived + std::min<Duration>(reply.wait, 5s);
  // A new cookie is echoed at once, but not twice in a row: an address that never holds must not spin us.
  urgent_ |= refusal_ != Refusal::kNone || (!reply.proven && !echoing_);
  echoing_ = !reply.proven;
  return sent;
}

Instant TrackerSession::due() const {
  if (asking_ || urgent_) return refused_until_;
  const bool early = changed_ || !matcher_.answered();
  return std::max(refused_until_, matcher_.last_sent() + (early ? heartbeat_ / 2 : heartbeat_));
}

}  // namespace mixcast::tracking
