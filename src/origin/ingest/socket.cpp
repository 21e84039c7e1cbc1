#include "origin/ingest/socket.h"

#include <netinet/in.h>
#include <netinet/tcp.h>

#include "platform/net/route.h"

namespace mixcast::ingest {
namespace {

void allow_sharing(const Fd& port, int allowed) {
  setsockopt(port.get(), SOL_SOCKET, SO_REUSEADDR, &allowed, sizeof allowed);
}

void make_room_for_keyframes(const Fd& port) {
  const int room = 4 << 20;
  setsockopt(port.get(), SOL_SOCKET, SO_RCVBUF, &room, sizeof room);
}

}  // namespace

bool is_multicast(const Address& address) {
  return address.is_v4() ? IN_MULTICAST(address.v4_ip()) : address.ip[0] == 0xff;
}

Result<std::shared_ptr<Fd>> open_port(int type, const Address& address) {
  const SocketAddress local = to_socket_address(address, address.is_v4());
  auto port = std::make_shared<Fd>(socket(local.any.sa_family, type | SOCK_CLOEXEC, 0));
  if (type == SOCK_STREAM || is_multicast(address)) allow_sharing(*port, 1);
  if (type == SOCK_DGRAM) make_room_for_keyframes(*port);
  if (bind(port->get(), &local.any, sizeof local) != 0 ||
      (type == SOCK_STREAM && listen(port->get(), SOMAXCONN) != 0)) {
    return fail_errno("cannot listen for encoders on {}", address.to_string());
  }
  return port;
}

Result<std::shared_ptr<Fd>> open_udp_input(const Address& address) {
  auto port = open_port(SOCK_DGRAM, address);
  if (!port || !is_multicast(address)) return port;
  const SocketAddress group = to_socket_address(address, address.is_v4());
  group_req request{};
  std::memcpy(&request.gr_group, &group, sizeof group);
  const int level = address.is_v4() ? IPPROTO_IP : IPPROTO_IPV6;
  if (setsockopt((*port)->get(), level, MCAST_JOIN_GROUP, &request, sizeof request) != 0)
    return fail_errno("cannot join the multicast group {}, which needs a route", address.to_string());
  return port;
}

Result<std::vector<Fd>> open_port_at_each_address(const Address& address) {
  return open_port(SOCK_DGRAM, address).map([&](const std::shared_ptr<Fd>& first) {
    std::vector<Fd> ports;
    allow_sharing(ports.emplace_back(std::move(*first)), 1);
    for (const Address& own : address.is_wildcard() ? own_addresses() : std::vector<Address>{}) {
      if (address.is_v4() && !own.is_v4()) continue;
      const SocketAddress local = to_socket_address({own.ip, address.port}, own.is_v4());
      Fd port{socket(local.any.sa_family, SOCK_DGRAM | SOCK_CLOEXEC, 0)};
      allow_sharing(port, 1);
      make_room_for_keyframes(port);
      if (bind(port.get(), &local.any, sizeof local) == 0) ports.push_back(std::move(port));
    }
    for (const Fd& port : ports) allow_sharing(port, 0);  // Not with other programs.
    return ports;
  });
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
