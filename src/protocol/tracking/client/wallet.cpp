#include "protocol/tracking/client/wallet.h"

namespace mixcast::tracking {
namespace {

using ticket::Flaw;

// A tracker that has refused us and then falls silent is no longer believed.
constexpr Duration kRefusalOutlasts = 2s;

}  // namespace

void Wallet::set_keys(const std::optional<ticket::PublicKeys>& keys) {
  if (!keys) return entry_.reset();
  if (!entry_ || entry_->keys != *keys) entry_ = std::make_unique<Entry>(Entry{*keys});
}

void Wallet::complete(Instant now, const TrackerSession& session, Request& request) const {
  if (!entry_ || !has_ticket() || !session.has_cookie() || request.padded) return;
  request.leaving = request.leaving || (entry_->standing_back && session.admitted());
  request.wants_pass = now >= entry_->renew_at;
  if (session.admitted() || request.leaving) return;
  request.ticket =
      ticket::seal(*crypto_, secret_, entry_->keys.envelopes, request.cookie.mac, bytes_of(ticket_));
}

void Wallet::handle_reply(Instant now, const Reply& reply) {
  if (!entry_) return;
  if (reply.flaw && reply.flaw != Flaw::kMissing) entry_->flaw = reply.flaw;
  if (!reply.pass || !wants(now, *reply.pass) ||
      !ticket::is_authentic(*crypto_, entry_->keys.passes, self_, *reply.pass))
    return;
  entry_->pass = reply.pass;
  entry_->net_folder =
      ticket::mask_folder(*crypto_, crypto_->hash(bytes_of(ticket_), {}), *reply.pass, reply.net_folder);
  if (reply.secrets)
    entry_->secrets = ticket::Secrets::unwrap(*crypto_, secret_, *reply.secrets, entry_->keys);
  entry_->renew_at = now + ticket::kRenewal;
  entry_->flaw.reset();
}

// A tracker gives a pass of a new generation unasked. One that is behind must not take us back.
bool Wallet::wants(Instant now, const ticket::SignedPass& offered) const {
  if (!entry_->pass) return true;
  const EventTime ours = ticket::read_key(entry_->pass->certificate).since;
  const EventTime theirs = ticket::read_key(offered.certificate).since;
  return theirs == ours ? now >= entry_->renew_at : theirs > ours;
}

void Wallet::review(Instant now, std::optional<EventTime> clock, const std::vector<TrackerSession>& sessions,
                    bool receiving) {
  if (!entry_) return;
  entry_->expired = clock && entry_->pass && *clock >= ticket::read_pass(*entry_->pass).expires;
  const auto in_use = [&](const TrackerSession& session) {
    return session.flaw() == Flaw::kInUse && now < session.refused_until() + kRefusalOutlasts;
  };
  const auto seats_us = [&](const TrackerSession& session) { return now < session.seated_until(); };
  entry_->standing_back =
      std::ranges::any_of(sessions, in_use) && !(receiving && std::ranges::any_of(sessions, seats_us));
  if (!entry_->standing_back) return;
  entry_->pass.reset();
  entry_->renew_at = kLongAgo;
}

const ticket::SignedPass* Wallet::pass() const { return entry_ && entry_->pass ? &*entry_->pass : nullptr; }

std::optional<Flaw> Wallet::flaw() const {
  if (!entry_) return std::nullopt;
  if (!has_ticket()) return ticket_.empty() ? Flaw::kMissing : Flaw::kMalformed;
  if (entry_->expired) return Flaw::kExpired;
  if (entry_->standing_back) return Flaw::kInUse;
  return entry_->flaw == Flaw::kInUse ? std::nullopt : entry_->flaw;
}

}  // namespace mixcast::tracking
