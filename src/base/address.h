#pragma once

#include <array>
#include <compare>
#include <cstdint>
#include <string>
#include <string_view>

#include "base/result.h"

namespace mixcast {

// A UDP endpoint. IPv4 is held in its IPv6-mapped form.
struct Address {
  std::array<std::uint8_t, 16> ip{};
  std::uint16_t port = 0;
  // A browser is there, which takes datagrams only through a data channel. Each of its channels has a port of
  // its own, so such an address means something only to the host that named it.
  bool browser = false;

  static Address v4(std::uint32_t ip, std::uint16_t port);
  static Address loopback(std::uint16_t port) { return v4(0x7f000001, port); }
  // "1.2.3.4:5" or "[::1]:5".
  static Result<Address> parse(std::string_view text);

  [[nodiscard]] bool is_v4() const;
  [[nodiscard]] std::uint32_t v4_ip() const;
  [[nodiscard]] bool is_loopback() const;
  // An IPv4 address that only a local network knows: RFC 1918, carrier NAT or link-local.
  [[nodiscard]] bool is_private() const;
  // 0.0.0.0 or [::].
  [[nodiscard]] bool is_wildcard() const;
  // The IP and UDP headers of a datagram sent here, and those of DTLS and SCTP.
  [[nodiscard]] int header_bytes() const { return (is_v4() ? 28 : 48) + (browser ? 65 : 0); }
  [[nodiscard]] std::string to_string() const;

  auto operator<=>(const Address&) const = default;
};

// What one party can fill with endpoints for free, and so what limits apply to: an IPv4 address or an IPv6
// /48. On loopback each port is a site, so that a whole mesh can run on one machine.
[[nodiscard]] Address site_of(Address address);

}  // namespace mixcast
