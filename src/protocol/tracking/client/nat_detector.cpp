#include "protocol/tracking/client/nat_detector.h"

#include <utility>

namespace mixcast::tracking {
namespace {

// Few NATs keep an idle mapping for longer.
constexpr Duration kPeriod = 5min;

}  // namespace

void NatDetector::note_sent(Instant now, const Address& to) {
  if (now >= period_ends_) {
    known_[1] = std::exchange(known_[0], {});
    period_ends_ = now + kPeriod;
  }
  known_[0].set(hash_of(to));
}

void NatDetector::note_knock(Instant now, const Address& from) {
  const std::size_t hash = hash_of(from);
  if (open() || known_[0].test(hash) || known_[1].test(hash)) return;
  ++strangers_;
  note_sent(now, from);
}

// Some NATs let in every port of a host that we have sent to. On a private network many viewers may share
// one.
std::size_t NatDetector::hash_of(const Address& address) {
  constexpr std::uint64_t kGoldenRatio = 0x9e3779b97f4a7c15;
  const Address host = address.is_private() ? address : site_of(address);
  std::uint64_t hash = host.port;
  for (const std::uint8_t byte : host.ip) hash = hash * 257 + byte;
  return (hash * kGoldenRatio >> 32) * kHashes >> 32;
}

}  // namespace mixcast::tracking
