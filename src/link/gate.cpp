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
  const int per_second = kRepliesPerHello * hellos_per_second_;
  return replies_.take(now, per_second, per_second / 2);
}

bool Gate::admit_hello(Instant now, const Address& from) {
  // No cookie has this epoch, so none gives the hash away.
  constexpr std::uint64_t kNoEpoch = std::uint64_t{1} << 63;
  Bucket& site = sites_[keyed_hash(site_of(from), 0, kNoEpoch) % sites_.size()];
  return site.take(now, kMaxPerSite, kMaxPerSite) &&
         hellos_.take(now, hellos_per_second_, hellos_per_second_);
}

bool Gate::Bucket::take(Instant now, int per_second, int burst) {
  const Duration refill = Duration{1s} / per_second;
  const Instant later = std::max(full, now) + refill;
  if (later - now > burst * refill) return false;
  full = later;
  return true;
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
