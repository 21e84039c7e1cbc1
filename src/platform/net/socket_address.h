#pragma once

#include <netinet/in.h>

#include <cstring>

#include "base/address.h"

namespace mixcast {

union SocketAddress {
  sockaddr any;
  sockaddr_in v4;
  sockaddr_in6 v6;
};

// `v4` is the family of the socket.
inline SocketAddress to_socket_address(const Address& address, bool v4) {
  if (v4) return {.v4 = {AF_INET, htons(address.port), {htonl(address.v4_ip())}}};
  SocketAddress result{.v6 = {AF_INET6, htons(address.port)}};
  std::memcpy(&result.v6.sin6_addr, address.ip.data(), address.ip.size());
  return result;
}

inline Address to_address(const SocketAddress& from) {
  if (from.any.sa_family == AF_INET)
    return Address::v4(ntohl(from.v4.sin_addr.s_addr), ntohs(from.v4.sin_port));
  Address address{.port = ntohs(from.v6.sin6_port)};
  std::memcpy(address.ip.data(), &from.v6.sin6_addr, address.ip.size());
  return address;
}

// `from` may be no longer than its family needs.
inline Address to_address(const sockaddr* from) {
  SocketAddress whole{};
  std::memcpy(&whole, from, from->sa_family == AF_INET ? sizeof whole.v4 : sizeof whole.v6);
  return to_address(whole);
}

}  // namespace mixcast
