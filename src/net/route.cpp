#include "net/route.h"

#include "net/socket_address.h"
#include "os/system.h"

namespace mixcast {

std::optional<Address> source_toward(const Address& peer) {
  SocketAddress address = to_socket_address(peer, peer.is_v4());
  const Fd probe{socket(address.any.sa_family, SOCK_DGRAM | SOCK_CLOEXEC, 0)};
  socklen_t size = sizeof address;
  if (connect(probe.get(), &address.any, size) != 0 || getsockname(probe.get(), &address.any, &size) != 0)
    return std::nullopt;
  return Address{.ip = to_address(address).ip};
}

}  // namespace mixcast
