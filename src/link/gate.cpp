#include "link/gate.h"

#include "link/site.h"

namespace mixcast::linking {
namespace {

constexpr Duration kCookieEpoch = 4s;
// A viewer's bound: about 1% of a core. A large table may fill in four seconds.
constexpr int kMinHellosPerSecond = 50;
constexpr int kRepliesPerHello = 8;

}  // namespace

Gate::Gate(const Crypto& crypto, const Seed& seed, int max_links)
    : crypto_(crypto),
      key_(crypto.derive(seed, "link cookies")),
      hellos_per_second_(std::max(kMinHellosPerSecond, max_links / 4)),
      sites_(hellos_per_second_ / 2) {}

Cookie Gate::cookie(Instant now, const Address& address, Token token) const {
  return Cookie{
      keyed_hash(address, static_cast<std::uint64_t>(token), now.time_since_epoch() / kCookieEpoch)};
}

bool Gate::honors(Instant now, const Address& address, Token token, Cookie shown) const {
  return shown == cookie(now, address, token) || shown == cookie(now - kCookieEpoch, address, token);
}

bool Gate::admit_reply(Instant now) {
  return replies_.take(now, 1, kRepliesPerHello * hellos_per_second_, 500ms);
}

bool Gate::admit_hello(Instant now, const Address& from) {
  // No cookie has this epoch, so none gives the hash away.
  constexpr std::uint64_t kNoEpoch = std::uint64_t{1} << 63;
  TokenBucket& site = sites_[keyed_hash(site_of(from), 0, kNoEpoch) % sites_.size()];
  return site.take(now, 1, kMaxPerSite) && hellos_.take(now, 1, hellos_per_second_);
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
