#pragma once

#include <vector>

#include "base/token_bucket.h"
#include "link/datagrams.h"

namespace mixcast::linking {

// Decides what a stranger may cost us, and remembers nothing about any one of them.
class Gate {
 public:
  Gate(const Crypto& crypto, const Seed& seed, int max_links);

  // Good for 4 to 8 s, from that address and with that token.
  [[nodiscard]] Cookie cookie(Instant now, const Address& address, Token token) const;
  [[nodiscard]] bool honors(Instant now, const Address& address, Token token, Cookie shown) const;

  // A flood of knocks or probes must not fill our uplink with replies.
  [[nodiscard]] bool admit_reply(Instant now);
  // Nor may a flood of hellos, from proven addresses, fill our core with key exchanges.
  [[nodiscard]] bool admit_hello(Instant now, const Address& from);

 private:
  [[nodiscard]] std::uint64_t keyed_hash(const Address& address, std::uint64_t first,
                                         std::uint64_t second) const;

  const Crypto& crypto_;
  Key key_;
  int hellos_per_second_;
  TokenBucket replies_;
  TokenBucket hellos_;
  std::vector<TokenBucket> sites_;  // Shared, by a hash that nobody else can compute.
};

}  // namespace mixcast::linking
