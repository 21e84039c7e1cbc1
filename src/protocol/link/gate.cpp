#include "protocol/link/gate.h"

namespace mixcast::linking {
namespace {

constexpr Duration kCookieEpoch = 4s;
// A viewer's bound: about 1% of a core. A large table may fill in four seconds.
int hellos_per_second(int max_links) { return std::max(50, max_links / 4); }
constexpr int kRepliesPerHello = 8;

}  // namespace

Gate::Gate(const Crypto& crypto, const Seed& seed, int max_links, int per_site)
    : crypto_(crypto),
      key_(crypto.derive(seed, "link cookies")),
      replies_(kRepliesPerHello * hellos_per_second(max_links), 500ms),
      hellos_(hellos_per_second(max_links), 1s, per_site) {}

Cookie Gate::cookie(Instant now, const Address& address, Token token) const {
  return Cookie{
      keyed_hash(address, static_cast<std::uint64_t>(token), now.time_since_epoch() / kCookieEpoch)};
}

bool Gate::honors(Instant now, const Address& address, Token token, Cookie shown) const {
  return shown == cookie(now, address, token) || shown == cookie(now - kCookieEpoch, address, token);
}

std::uint64_t Gate::keyed_hash(const Address& address, std::uint64_t first, std::uint64_t second) const {
  std::array<std::uint8_t, 40> buffer;
  Writer writer{buffer};
  writer.address(address);
  writer.u64(first);
  writer.u64(second);
  const Tag tag = crypto_.mac(key_, writer.written());
  return Reader{tag}.u64();
}

}  // namespace mixcast::linking
