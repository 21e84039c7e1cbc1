#pragma once

#include "base/fair_share.h"
#include "protocol/link/datagrams.h"

namespace mixcast::linking {

// Decides what a stranger may cost us, before anything is kept for it.
class Gate {
 public:
  Gate(const Crypto& crypto, const Seed& seed, int max_links, int per_site);

  // Good for 4 to 8 s, from that address and with that token.
  [[nodiscard]] Cookie cookie(Instant now, const Address& address, Token token) const;
  [[nodiscard]] bool honors(Instant now, const Address& address, Token token, Cookie shown) const;

  // A flood of knocks or probes must not fill our uplink with replies.
  [[nodiscard]] bool admit_reply(Instant now, const Address& to) { return replies_.take(now, to); }
  // Nor may a flood of hellos, from proven addresses, fill our core with key exchanges.
  [[nodiscard]] bool admit_hello(Instant now, const Address& from) { return hellos_.take(now, from); }

 private:
  [[nodiscard]] std::uint64_t keyed_hash(const Address& address, std::uint64_t first,
                                         std::uint64_t second) const;

  const Crypto& crypto_;
  Key key_;
  FairRate replies_;
  FairRate hellos_;
};

}  // namespace mixcast::linking
