#include "lab/run/tunnel.h"

#include <gtest/gtest.h>
#include <poll.h>

namespace mixcast::lab {
namespace {

TEST(Tunnel, CarriesTheLargestPacketWithItsFlight) {
  UdpSocket socket = UdpSocket::bind(Address::v4(INADDR_LOOPBACK, 0)).value();
  pollfd readable{socket.fd(), POLLIN};
  const Address itself = socket.local_address();
  Tunnel tunnel{std::move(socket), {std::nullopt, std::nullopt, itself}};
  FlyingPacket sent{.flight{.arrives = -2500ms, .from{1, 40'000}, .to{2, 7001}, .ip_bytes = kTunnelMtu}};
  sent.packet.ip = {.tot_len = htons(kTunnelMtu), .protocol = IPPROTO_TCP};
  constexpr std::size_t kLast = kTunnelMtu - sizeof(iphdr) - sizeof(udphdr) - 1;
  sent.packet.payload[kLast] = 42;

  tunnel.send(sent);
  ASSERT_EQ(poll(&readable, 1, 30'000), 1);
  const auto [flight, packet] = tunnel.receive().value();

  EXPECT_EQ(flight.arrives, sent.flight.arrives);
  EXPECT_EQ(flight.from, sent.flight.from);
  EXPECT_EQ(flight.to, sent.flight.to);
  EXPECT_EQ(flight.ip_bytes, kTunnelMtu);
  EXPECT_TRUE(packet.is_whole() && packet.is_tcp());
  EXPECT_EQ(packet.payload[kLast], 42);
}

}  // namespace
}  // namespace mixcast::lab
