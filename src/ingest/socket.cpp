#include "ingest/socket.h"

#include <netinet/in.h>
#include <netinet/tcp.h>

namespace mixcast::ingest {

Result<std::shared_ptr<Fd>> open_port(int type, const Address& address) {
  const SocketAddress local = to_socket_address(address, address.is_v4());
  auto port = std::make_shared<Fd>(socket(local.any.sa_family, type | SOCK_CLOEXEC, 0));
  const int yes = 1;
  const int keyframe_room = 4 << 20;
  if (type == SOCK_STREAM) setsockopt(port->get(), SOL_SOCKET, SO_REUSEADDR, &yes, sizeof yes);
  if (type == SOCK_DGRAM)
    setsockopt(port->get(), SOL_SOCKET, SO_RCVBUF, &keyframe_room, sizeof keyframe_room);
  if (bind(port->get(), &local.any, sizeof local) != 0 ||
      (type == SOCK_STREAM && listen(port->get(), 16) != 0)) {
    return fail_errno("cannot listen for encoders on {}", address.to_string());
  }
  return port;
}

void limit_silence(const Fd& socket, Duration span) {
  const timeval limit{.tv_sec = span / 1s};
  for (const int option : {SO_RCVTIMEO, SO_SNDTIMEO}) {
    setsockopt(socket.get(), SOL_SOCKET, option, &limit, sizeof limit);
  }
}

void acknowledge_at_once(const Fd& socket) {
  const int yes = 1;
  setsockopt(socket.get(), IPPROTO_TCP, TCP_QUICKACK, &yes, sizeof yes);
}

}  // namespace mixcast::ingest
