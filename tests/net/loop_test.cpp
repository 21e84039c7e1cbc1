#include "platform/net/loop.h"

#include <gmock/gmock.h>

#include <thread>

namespace mixcast {
namespace {

UdpSocket bound(const char* address) { return UdpSocket::bind(Address::parse(address).value()).value(); }

void send(UdpSocket& from, const Address& to, int count) {
  for (int i = 0; i < count; ++i) from.queue(to, 100);
  from.flush();
}

class CountingNode : public Node {
 public:
  void handle_datagram(Instant now, const Datagram& datagram) override {
    ++received;
    last = datagram;
    waited = now - datagram.arrived;
  }
  void handle_wakeup(Instant /*now*/) override {
    received_at_wakeup = received;
    wakeup = kNever;
  }
  void handle_stop(Instant /*now*/) override {}
  std::optional<Transmit> poll_transmit(Instant /*now*/, ByteSpan /*buffer*/) override {
    return std::nullopt;
  }
  [[nodiscard]] Instant next_wakeup() const override { return wakeup; }
  [[nodiscard]] bool finished() const override { return false; }

  Instant wakeup = kNever;
  int received = 0;
  int received_at_wakeup = -1;
  Datagram last;
  Duration waited{};
};

class Looping : public ::testing::Test {
 protected:
  void run_until_received(int count) {
    for (int i = 0; i < 30 && node.received < count; ++i) loop.turn(kNever);
  }

  UdpSocket socket = bound("127.0.0.1:0");
  UdpSocket peer = bound("127.0.0.1:0");
  CountingNode node;
  Loop loop{socket, node};
};

TEST_F(Looping, WhatCameDuringAPauseIsReadBeforeATimerFires) {
  send(peer, socket.local_address(), 50);
  node.wakeup = host_now();
  run_until_received(50);
  EXPECT_EQ(node.received_at_wakeup, 50);
}

// Its first two datagrams are composed in one turn, with a pause of the process between them.
class PausedNode final : public CountingNode {
 public:
  explicit PausedNode(const Address& to) : to_(to) {}

  std::optional<Transmit> poll_transmit(Instant /*now*/, ByteSpan /*buffer*/) override {
    if (++polls_ == 2) std::this_thread::sleep_for(1200ms);
    return polls_ == 3 || polls_ > 4 ? std::nullopt : std::optional{Transmit{.to = to_, .size = polls_}};
  }

 private:
  Address to_;
  std::size_t polls_ = 0;
};

TEST_F(Looping, WhatWasComposedBeforeAPauseIsNotSentAfterIt) {
  PausedNode paused{socket.local_address()};
  Loop sender{peer, paused};
  for (int turn = 0; turn < 3; ++turn) sender.turn(kLongAgo);
  run_until_received(1);
  EXPECT_EQ(node.received, 1);
  EXPECT_EQ(node.last.bytes.size(), 4);
}

TEST_F(Looping, AFloodCannotStarveATimer) {
  node.wakeup = host_now();
  for (int i = 0; i < 20'000 && node.wakeup != kNever; ++i) {
    send(peer, socket.local_address(), 2 * UdpSocket::kBatch);
    loop.turn(kNever);
  }
  EXPECT_EQ(node.wakeup, kNever);
}

TEST_F(Looping, ADatagramIsDatedByItsArrivalNotByItsReading) {
  // The kernel turns stamping on a moment after it is first asked to.
  for (int count = 1; count < 100 && node.waited < 19ms; ++count) {
    send(peer, socket.local_address(), 1);
    std::this_thread::sleep_for(20ms);
    run_until_received(count);
  }
  EXPECT_GE(node.waited, 19ms);
  EXPECT_EQ(node.last.from, peer.local_address());
}

TEST_F(Looping, ADatagramThatCannotBeSentHoldsUpNoOther) {
  for (const char* nowhere : {"127.0.0.1:0", "[::1]:9"}) peer.queue(Address::parse(nowhere).value(), 100);
  send(peer, socket.local_address(), 3);
  run_until_received(3);
  EXPECT_EQ(node.received, 3);
}

TEST_F(Looping, ADatagramThatCannotBeSentIsCounted) {
  const std::uint64_t before = UdpSocket::failed_sends();
  send(peer, Address::loopback(0), 2);
  send(peer, socket.local_address(), 3);
  EXPECT_EQ(UdpSocket::failed_sends() - before, 2);
}

TEST_F(Looping, ADatagramLeavesEvenIfItsSourceAddressIsGone) {
  peer.queue(socket.local_address(), 100, Address::parse("192.0.2.99:0").value());
  peer.flush();
  run_until_received(1);
  EXPECT_EQ(node.received, 1);
}

TEST(SourceTable, KeepsAPeersTwoProtocolsApartAndOutlastsAFlood) {
  const Bytes link{1}, tracking{0x80};
  const Address peer = Address::v4(9, 9), first = Address::v4(1, 0), second = Address::v4(2, 0);
  SourceTable table{7};
  EXPECT_EQ(table.source_for(peer, link), std::nullopt);
  table.note(peer, link, first);
  table.note(peer, link, second);
  table.note(peer, tracking, first);
  for (std::uint32_t forged = 100; forged < 200'000; ++forged)
    table.note(Address::v4(forged, 9), link, first);

  EXPECT_EQ(table.source_for(peer, link), second);
  EXPECT_EQ(table.source_for(peer, tracking), first);
}

TEST_F(Looping, OneSendingThreadKeepsTheOrderAndSendsAllBeforeItEnds) {
  {
    ParallelSender sender{peer, 1};
    for (std::size_t size = 1; size <= 100; ++size) {
      sender.queue({socket.local_address(), size}, Bytes(size));
      sender.flush();
    }
  }
  std::vector<std::size_t> sizes;
  for (int i = 0; i < 4; ++i) {
    for (const Datagram& datagram : socket.receive()) sizes.push_back(datagram.bytes.size());
  }
  EXPECT_EQ(sizes.size(), 100);
  EXPECT_TRUE(std::ranges::is_sorted(sizes));
}

TEST(ArrivalClock, BelievesAStampOnlyWhileTheWallClockHasNotJumped) {
  const Instant start{1h};
  ArrivalClock clock{start, 100s};
  clock.set_time(start + 5s, 105s);
  EXPECT_EQ(clock.arrival(101s), start + 1s);
  EXPECT_EQ(clock.arrival(106s), start + 5s);

  clock.set_time(start + 6s, 136s);
  EXPECT_EQ(clock.arrival(105s), start + 6s);

  clock.note_socket_empty();
  clock.set_time(start + 8s, 138s);
  EXPECT_EQ(clock.arrival(137s), start + 7s);
}

}  // namespace
}  // namespace mixcast
