#pragma once

#include "protocol/tracking/messages.h"

namespace mixcast::tracking {

// Proves that a host can receive at its address, with no state kept for it.
class CookieJar {
 public:
  static constexpr Duration kLifetime = 60s;

  CookieJar(const Crypto& crypto, const Key& key) : crypto_(crypto), key_(key) {}

  [[nodiscard]] Cookie issue(Instant now, const Address& to) const;
  // When it was issued, if it is ours, for this address, and still good.
  [[nodiscard]] std::optional<Instant> check(Instant now, const Address& from, const Cookie& cookie) const;

 private:
  [[nodiscard]] std::uint64_t mac(const Address& address, std::int64_t issued_ms) const;

  const Crypto& crypto_;
  Key key_;
};

}  // namespace mixcast::tracking
