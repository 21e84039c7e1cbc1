#include "platform/net/route.h"

#include <ifaddrs.h>
#include <net/if.h>

#include "platform/net/socket_address.h"
#include "platform/os/system.h"

namespace mixcast {

std::optional<Address> source_toward(const Address& peer) {
  SocketAddress address = to_socket_address(peer, peer.is_v4());
  const Fd probe{socket(address.any.sa_family, SOCK_DGRAM | SOCK_CLOEXEC, 0)};
  socklen_t size = sizeof address;
  if (connect(probe.get(), &address.any, size) != 0 || getsockname(probe.get(), &address.any, &size) != 0)
    return std::nullopt;
  return Address{.ip = to_address(address).ip};
}

bool can_listen_at(const Address& address) {
  const SocketAddress any_port = to_socket_address({address.ip}, address.is_v4());
  const Fd probe{socket(any_port.any.sa_family, SOCK_DGRAM | SOCK_CLOEXEC, 0)};
  return bind(probe.get(), &any_port.any, sizeof any_port) == 0 || errno != EADDRNOTAVAIL;
}

std::vector<Address> own_addresses() {
  std::vector<Address> all;
  ifaddrs* first = nullptr;
  if (getifaddrs(&first) != 0) return all;
  for (const ifaddrs* each = first; each != nullptr; each = each->ifa_next) {
    const int family = each->ifa_addr != nullptr ? each->ifa_addr->sa_family : AF_UNSPEC;
    if ((family != AF_INET && family != AF_INET6) || (each->ifa_flags & IFF_RUNNING) == 0) continue;
    const Address found = to_address(each->ifa_addr);
    if (!found.is_loopback() && found.ip[0] != 0xfe) all.push_back(found);
  }
  freeifaddrs(first);
  return all;
}

Address guess_own_address(const Address& listen) {
  if (!listen.is_wildcard()) return listen;
  Address best = Address::loopback(listen.port);
  for (const Address& own : own_addresses()) {
    if (own.is_v4() && (best.is_loopback() || (best.is_private() && !own.is_private()))) best.ip = own.ip;
  }
  return best;
}

}  // namespace mixcast
