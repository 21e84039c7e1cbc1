#include "base/subnet.h"

#include <algorithm>
#include <charconv>

namespace mixcast {

Subnet Subnet::around(const Address& member, int bits) {
  Subnet subnet{{.ip = member.ip}, bits};
  for (std::uint8_t& byte : subnet.first.ip) {
    byte &= 0xff00 >> std::clamp(bits, 0, 8);
    bits -= 8;
  }
  return subnet;
}

Result<Subnet> Subnet::parse(std::string_view text) {
  const auto bad = [&] { return fail("'{}' is not a network like 203.0.113.0/24 or 2001:db8::/48", text); };
  const std::string_view host = text.substr(0, text.find('/'));
  const bool is_v6 = host.find(':') != std::string_view::npos;
  const auto address = Address::parse(is_v6 ? fmt::format("[{}]:0", host) : fmt::format("{}:0", host));
  if (!address || address->is_v4() == is_v6) return bad();
  if (host.size() == text.size()) return of_site(*address);

  std::uint8_t length = 0;
  const char* end = text.data() + text.size();
  const auto parsed = std::from_chars(text.data() + host.size() + 1, end, length);
  const int bits = length + (is_v6 ? 0 : 96);
  if (parsed.ec != std::errc{} || parsed.ptr != end || bits > 128) return bad();
  return around(*address, bits);
}

}  // namespace mixcast
