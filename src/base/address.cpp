#include "base/address.h"

#include <arpa/inet.h>

#include <algorithm>
#include <charconv>

namespace mixcast {
namespace {

constexpr std::array<std::uint8_t, 12> kV4Prefix = {0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0xff, 0xff};

}  // namespace

Address Address::v4(std::uint32_t ip, std::uint16_t port) {
  Address address{.port = port};
  std::ranges::copy(kV4Prefix, address.ip.begin());
  for (int i = 0; i < 4; ++i) address.ip[12 + i] = static_cast<std::uint8_t>(ip >> (24 - 8 * i));
  return address;
}

Result<Address> Address::parse(std::string_view text) {
  const auto bad = [&] {
    return fail("'{}' is not an address like 192.0.2.1:7000 or [2001:db8::1]:7000", text);
  };
  const auto colon = text.rfind(':');
  if (colon == std::string_view::npos) return bad();

  std::uint16_t port = 0;
  const char* end = text.data() + text.size();
  const auto parsed = std::from_chars(text.data() + colon + 1, end, port);
  if (parsed.ec != std::errc{} || parsed.ptr != end) return bad();

  const std::string host{text.substr(0, colon)};
  if (host.starts_with('[') && host.ends_with(']')) {
    Address address{.port = port};
    if (inet_pton(AF_INET6, host.substr(1, host.size() - 2).c_str(), address.ip.data()) != 1) return bad();
    return address;
  }
  Address address = v4(0, port);
  if (inet_pton(AF_INET, host.c_str(), &address.ip[12]) != 1) return bad();
  return address;
}

bool Address::is_v4() const { return std::equal(kV4Prefix.begin(), kV4Prefix.end(), ip.begin()); }

std::uint32_t Address::v4_ip() const {
  return std::uint32_t{ip[12]} << 24 | std::uint32_t{ip[13]} << 16 | std::uint32_t{ip[14]} << 8 | ip[15];
}

bool Address::is_loopback() const {
  constexpr decltype(ip) kV6Loopback = {0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 1};
  return is_v4() ? ip[12] == 127 : ip == kV6Loopback;
}

bool Address::is_private() const {
  const std::uint32_t v4 = v4_ip();
  return is_v4() && (v4 >> 24 == 10 || v4 >> 20 == 0xac1 || v4 >> 16 == 0xc0a8 || v4 >> 22 == 0x191 ||
                     v4 >> 16 == 0xa9fe);
}

bool Address::is_wildcard() const { return is_v4() ? v4_ip() == 0 : ip == Address{}.ip; }

std::string Address::to_string() const {
  if (is_v4()) return fmt::format("{}.{}.{}.{}:{}", ip[12], ip[13], ip[14], ip[15], port);
  std::array<char, INET6_ADDRSTRLEN> text{};
  inet_ntop(AF_INET6, ip.data(), text.data(), text.size());
  return fmt::format("[{}]:{}", text.data(), port);
}

Address site_of(Address address) {
  constexpr std::array<std::uint8_t, 16> kV6Loopback = {0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 1};
  const bool v4 = address.is_v4();
  if (v4 ? address.ip[12] == 127 : address.ip == kV6Loopback) return address;
  if (!v4) std::fill(address.ip.begin() + 6, address.ip.end(), 0);
  return {.ip = address.ip};
}

}  // namespace mixcast
