#include "protocol/tracking/announcer/keyring.h"

namespace mixcast::tracking {

Keyring::Keyring(const Crypto& crypto, const EventKey& event, const Key& issuer, PeerId self,
                 const Revoked& revoked)
    : crypto_(&crypto),
      event_(event),
      self_(self),
      secrets_(ticket::Secrets::of_event(crypto, event, issuer, revoked)) {
  use(secrets_);
}

void Keyring::hear(const ticket::Generation& on_air) {
  if (!in_force_ && on_air.since > told_.since) told_ = on_air;
}

void Keyring::review(EventTime now, const Revoked& revoked) {
  if (in_force_ == revoked) return;
  EventTime last = secrets_.generation().since;
  if (!std::exchange(in_force_, revoked)) {
    const auto inherited = secrets_.renewed(*crypto_, event_, told_.since, told_.follows, revoked);
    if (inherited.generation() == told_) return use(inherited);
    last = std::min(told_.since, now);
  }
  use(secrets_.renewed(*crypto_, event_, std::max(now, last + 1ms), last, revoked));
}

void Keyring::use(const ticket::Secrets& secrets) {
  secrets_ = secrets;
  pass_ = ticket::sign_pass(*crypto_, secrets_.passes(), self_,
                            {static_cast<std::uint64_t>(self_), ticket::kForever, ticket::kForever});
}

}  // namespace mixcast::tracking
