#include "ingest/handshake_filter.h"

#include <gtest/gtest.h>

#include "ingest/socket.h"

namespace mixcast::ingest {
namespace {

TEST(HandshakeFilter, DropsOnlyTheHandshakesOfAMutedSite) {
  std::vector<Fd> sockets;
  sockets.push_back(std::move(**open_port(SOCK_DGRAM, Address::loopback(0))));
  HandshakeFilter filter{std::move(sockets)};
  const Fd& port = filter.sockets().front();
  SocketAddress to{};
  socklen_t size = sizeof to;
  getsockname(port.get(), &to.any, &size);
  const auto send_from = [&](std::uint8_t host, std::uint8_t first) {
    const std::array<std::uint8_t, 5> datagram{first, 0, 0, 0, host};
    const auto sender = *open_port(SOCK_DGRAM, Address::v4(0x7f000000 + host, 0));
    sendto(sender->get(), datagram.data(), datagram.size(), 0, &to.any, size);
  };
  const auto receive = [&] {
    Bytes datagram(5);
    recv(port.get(), datagram.data(), datagram.size(), 0);
    return datagram;
  };
  limit_silence(port, 5s);

  filter.mute(Address::v4(0x7f000002, 1));
  send_from(2, 0x80);
  send_from(2, 0);
  EXPECT_EQ(receive(), (Bytes{0, 0, 0, 0, 2}));
  send_from(3, 0x80);
  EXPECT_EQ(receive(), (Bytes{0x80, 0, 0, 0, 3}));
}

}  // namespace
}  // namespace mixcast::ingest
