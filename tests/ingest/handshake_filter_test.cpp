#include "origin/ingest/handshake_filter.h"

#include <gtest/gtest.h>
#include <netinet/in.h>

#include "origin/ingest/socket.h"

namespace mixcast::ingest {
namespace {

// The three senders need not be this machine's addresses. The first two are of one site.
void expect_only_its_handshakes_dropped(const char* port_at, const char* muted, const char* housemate,
                                        const char* other) {
  const auto opened = open_port(SOCK_DGRAM, *Address::parse(port_at));
  if (!opened) GTEST_SKIP() << opened.error();
  std::vector<Fd> sockets;
  sockets.push_back(std::move(**opened));
  HandshakeFilter filter{std::move(sockets)};
  const Fd& port = filter.sockets().front();
  SocketAddress to{};
  socklen_t size = sizeof to;
  getsockname(port.get(), &to.any, &size);
  const auto send_from = [&](const char* host, const Bytes& datagram) {
    const SocketAddress from = to_socket_address(*Address::parse(host), to.any.sa_family == AF_INET);
    const Fd sender{socket(to.any.sa_family, SOCK_DGRAM, 0)};
    const int yes = 1;
    setsockopt(sender.get(), IPPROTO_IP, IP_FREEBIND, &yes, sizeof yes);
    EXPECT_EQ(bind(sender.get(), &from.any, sizeof from), 0);
    sendto(sender.get(), datagram.data(), datagram.size(), 0, &to.any, size);
  };
  const auto receive = [&] {
    Bytes datagram(5);
    recv(port.get(), datagram.data(), datagram.size(), 0);
    return datagram;
  };
  limit_silence(port, 5s);

  filter.mute(*Address::parse(muted));
  send_from(housemate, {0x80, 0, 0, 0, 1});
  send_from(housemate, {0x80, 0, 0, 7, 1});
  send_from(housemate, {0, 0, 0, 0, 2});
  EXPECT_EQ(receive(), (Bytes{0, 0, 0, 0, 2}));
  send_from(other, {0x80, 0, 0, 0, 3});
  EXPECT_EQ(receive(), (Bytes{0x80, 0, 0, 0, 3}));
}

TEST(HandshakeFilter, DropsOnlyTheHandshakesOfAMutedSite) {
  expect_only_its_handshakes_dropped("127.0.0.1:0", "127.0.0.2:1", "127.0.0.2:0", "127.0.0.3:0");
}

TEST(HandshakeFilter, AlsoOverIpv6) {
  expect_only_its_handshakes_dropped("[::1]:0", "[2001:db8:1:2::7]:1", "[2001:db8:1:3::8]:0",
                                     "[2001:db8:2:2::7]:0");
}

}  // namespace
}  // namespace mixcast::ingest
