#pragma once

#include "protocol/ticket/keys.h"

namespace mixcast::tracking {

// An origin's secrets for an event with tickets, and its own pass.
//
// Whenever other edges are revoked, it begins a generation that they are not given. It never returns to an
// earlier one. A run goes on with the generation that is on air if that was made for the same revocations, so
// a failover changes nothing.
class Keyring {
 public:
  using Revoked = std::set<std::uint64_t>;

  // Other revocations give other public keys, which void all passes at once.
  Keyring(const Crypto& crypto, const EventKey& event, const Key& issuer, PeerId self,
          const Revoked& revoked);

  // From a tracker, and unproven.
  void hear(const ticket::Generation& on_air);
  // During the run, before the secrets are used.
  void review(EventTime now, const Revoked& revoked);

  [[nodiscard]] const ticket::Secrets& secrets() const { return secrets_; }
  [[nodiscard]] const ticket::SignedPass& pass() const { return pass_; }

 private:
  void use(const ticket::Secrets& secrets);

  const Crypto* crypto_;
  EventKey event_;
  PeerId self_;
  ticket::Secrets secrets_;
  ticket::SignedPass pass_;
  ticket::Generation told_;
  std::optional<Revoked> in_force_;
};

}  // namespace mixcast::tracking
