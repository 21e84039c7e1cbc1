#pragma once

#include <algorithm>

#include "base/address.h"

namespace mixcast::linking {

// What one party can fill with endpoints for free, and so what limits apply to: an IPv4 address or an IPv6
// /64. On loopback each port is a site, so that a whole mesh can run on one machine.
inline Address site_of(Address address) {
  constexpr std::array<std::uint8_t, 16> kV6Loopback = {0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 1};
  const bool v4 = address.is_v4();
  if (v4 ? address.ip[12] == 127 : address.ip == kV6Loopback) return address;
  if (!v4) std::fill(address.ip.begin() + 8, address.ip.end(), 0);
  return {.ip = address.ip};
}

// A household's worth, of links and of unfinished handshakes alike.
inline constexpr int kMaxPerSite = 8;

}  // namespace mixcast::linking
