#include "protocol/tracking/cookie_jar.h"

namespace mixcast::tracking {
namespace {

std::int64_t whole_ms(Instant at) {
  return std::chrono::floor<std::chrono::milliseconds>(at.time_since_epoch()).count();
}

}  // namespace

Cookie CookieJar::issue(Instant now, const Address& to) const {
  return {.issued_ms = static_cast<std::uint32_t>(whole_ms(now)), .mac = mac(to, whole_ms(now))};
}

std::optional<Instant> CookieJar::check(Instant now, const Address& from, const Cookie& cookie) const {
  const std::uint32_t age_ms = static_cast<std::uint32_t>(whole_ms(now)) - cookie.issued_ms;
  const std::int64_t issued_ms = whole_ms(now) - age_ms;
  if (age_ms * 1ms > kLifetime || cookie.mac != mac(from, issued_ms)) return std::nullopt;
  return Instant{issued_ms * 1ms};
}

std::uint64_t CookieJar::mac(const Address& address, std::int64_t issued_ms) const {
  std::array<std::uint8_t, 32> message;
  Writer out{message};
  out.address(address);
  out.u64(issued_ms);
  const Tag tag = crypto_.mac(key_, out.written());
  return Reader{tag}.u64();
}

}  // namespace mixcast::tracking
