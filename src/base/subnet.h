#pragma once

#include "base/address.h"

namespace mixcast {

// The addresses that begin alike.
struct Subnet {
  Address first;  // Without a port.
  int bits = 0;   // Of all 128, so an IPv4 /24 has 120.

  static Subnet around(const Address& member, int bits);
  // "203.0.113.0/24" or "2001:db8:7::/48". Without a length, it is that address's site.
  static Result<Subnet> parse(std::string_view text);
  static Subnet of_site(const Address& member) { return around(member, member.is_v4() ? 128 : 48); }

  [[nodiscard]] bool contains(const Address& address) const { return around(address, bits) == *this; }
  // As it is written: at most 32 for IPv4.
  [[nodiscard]] int length() const { return first.is_v4() ? bits - 96 : bits; }

  auto operator<=>(const Subnet&) const = default;
};

}  // namespace mixcast
