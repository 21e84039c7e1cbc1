#include <gtest/gtest.h>
#include <poll.h>
#include <sys/socket.h>

#include "platform/net/udp_socket.h"

namespace mixcast {
namespace {

void send(UdpSocket& from, const UdpSocket& to, const Bytes& datagram) {
  copy_bytes(datagram, from.send_buffer());
  from.queue(to.local_address(), datagram.size());
}

std::vector<Bytes> receive(UdpSocket& socket, std::size_t count) {
  std::vector<Bytes> all;
  for (pollfd ready{socket.fd(), POLLIN}; all.size() < count && poll(&ready, 1, 20'000) == 1;) {
    for (const Datagram& each : socket.receive()) all.emplace_back(each.bytes.begin(), each.bytes.end());
  }
  return all;
}

// Runs of one size, to two receivers in a mixed order.
void expect_all_to_arrive_in_order(UdpSocket& sender) {
  std::array receivers{*UdpSocket::bind(Address::loopback(0)), *UdpSocket::bind(Address::loopback(0))};
  Random random{1};
  sender.send_in_trains(true);
  for (int round = 0; round < 20; ++round) {
    std::array<std::vector<Bytes>, 2> sent;
    for (std::size_t i = 0, size = kMaxDatagram; i < 140; ++i) {
      if (round > 0 && random.below(8) == 0) size = 1 + random.below(kMaxDatagram);
      const std::size_t to = random.below(2);
      send(sender, receivers[to], sent[to].emplace_back(size, static_cast<std::uint8_t>(i)));
    }
    sender.flush();
    for (const std::size_t to : {0, 1}) ASSERT_TRUE(receive(receivers[to], sent[to].size()) == sent[to]);
  }
}

TEST(Trains, ArriveAsTheDatagramsThatWereQueued) {
  UdpSocket sender = *UdpSocket::bind(Address::loopback(0));
  expect_all_to_arrive_in_order(sender);
}

TEST(Trains, ThatTheKernelRefusesLeaveOneByOne) {
  UdpSocket sender = *UdpSocket::bind(Address::loopback(0));
  const int on = 1;
  ASSERT_EQ(setsockopt(sender.fd(), SOL_SOCKET, SO_NO_CHECK, &on, sizeof on), 0);
  expect_all_to_arrive_in_order(sender);
}

TEST(UdpSocket, IgnoresOnlyWhatHasBothThatSizeAndThatFirstByte) {
  UdpSocket sender = *UdpSocket::bind(Address::loopback(0));
  UdpSocket receiver = *UdpSocket::bind(Address::loopback(0));
  receiver.ignore(23, 65);
  const std::vector wanted{Bytes(64, 23), Bytes(66, 23), Bytes(65, 22)};
  send(sender, receiver, Bytes(65, 23));
  for (const Bytes& each : wanted) send(sender, receiver, each);
  sender.flush();
  EXPECT_EQ(receive(receiver, 3), wanted);
}

}  // namespace
}  // namespace mixcast
