#include "lab/run/tunnel.h"

#include <sys/socket.h>

namespace mixcast::lab {
namespace {

constexpr Duration kTimeStep = 100us;

// Takes the IP header's place. All machines run one build.
struct Label {
  std::int32_t arrives : 31;
  std::uint32_t is_tcp : 1;
  std::uint16_t from;
  std::uint16_t from_port;
  std::uint16_t to;
  std::uint16_t to_port;
};
static_assert(kTunnelMtu + sizeof(udphdr) + sizeof(Label) == 1500);

}  // namespace

void Tunnel::send(const FlyingPacket& parcel) {
  const auto& [flight, packet] = parcel;
  Label label{.arrives = static_cast<std::int32_t>(flight.arrives / kTimeStep),
              .is_tcp = packet.is_tcp(),
              .from = static_cast<std::uint16_t>(flight.from.host),
              .from_port = flight.from.port,
              .to = static_cast<std::uint16_t>(flight.to.host),
              .to_port = flight.to.port};
  const Address& route = *routes_[flight.to.host];
  sockaddr_in to{.sin_family = AF_INET, .sin_port = htons(route.port), .sin_addr{htonl(route.v4_ip())}};
  std::array<iovec, 2> parts{
      {{&label, sizeof label}, {const_cast<udphdr*>(&packet.udp), packet.size() - sizeof(iphdr)}}};
  const msghdr message{
      .msg_name = &to, .msg_namelen = sizeof to, .msg_iov = parts.data(), .msg_iovlen = parts.size()};
  sendmsg(socket_.fd(), &message, MSG_DONTWAIT);
  ++sent_;
}

std::optional<FlyingPacket> Tunnel::receive() {
  Label label{};
  FlyingPacket parcel;
  std::array<iovec, 2> parts{
      {{&label, sizeof label}, {&parcel.packet.udp, sizeof(IpPacket) - sizeof(iphdr)}}};
  msghdr message{.msg_iov = parts.data(), .msg_iovlen = parts.size()};
  const ssize_t size = recvmsg(socket_.fd(), &message, MSG_DONTWAIT);
  if (size < ssize_t{sizeof label + sizeof(udphdr)} || std::max(label.from, label.to) >= routes_.size())
    return std::nullopt;
  ++received_;
  const auto ip_bytes = static_cast<std::uint16_t>(size - sizeof label + sizeof(iphdr));
  parcel.flight = {.arrives = kTimeStep * int{label.arrives},
                   .from{label.from, label.from_port},
                   .to{label.to, label.to_port},
                   .ip_bytes = ip_bytes};
  parcel.packet.ip = {
      .ihl = sizeof(iphdr) / 4, .version = IPVERSION, .tot_len = htons(ip_bytes), .ttl = IPDEFTTL};
  parcel.packet.ip.protocol = label.is_tcp != 0 ? IPPROTO_TCP : IPPROTO_UDP;
  return parcel;
}

}  // namespace mixcast::lab
