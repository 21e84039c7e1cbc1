#include "origin/failover/host/links.h"

#include <gtest/gtest.h>
#include <poll.h>

#include <thread>

#include "platform/net/socket_address.h"
#include "platform/os/system.h"

namespace mixcast::standby {
namespace {

constexpr Duration kPatience = 20s;

// One end, on a loopback address of its own.
struct End {
  explicit End(const Key& key = {1})
      : address(Address::v4(0x7f000100 + Reader{fresh_seed()}.u32() % 0xfe0000, 7700)),
        links(Links::open(address, key, mailbox).value()) {}

  template <typename Kind>
  std::optional<Kind> await() {
    for (const Instant deadline = host_now() + kPatience; host_now() < deadline;
         std::this_thread::sleep_for(1ms)) {
      for (Input& input : mailbox.take()) {
        if (Kind* wanted = std::get_if<Kind>(&input)) return std::move(*wanted);
      }
    }
    return std::nullopt;
  }

  void greet(const End& other) {
    links.carry_out(Dial{LinkId{1}, other.address});
    links.carry_out(LinkMessage{LinkId{1}, {42}});
  }

  Address address;
  Mailbox mailbox;
  Links links;
};

Fd connect_to(const End& end) {
  Fd socket{::socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0)};
  const SocketAddress at = to_socket_address(link_address(end.address), true);
  EXPECT_EQ(::connect(socket.get(), &at.any, sizeof at), 0);
  return socket;
}

bool is_closed_within(const Fd& socket, Duration span) {
  pollfd wanted{socket.get(), POLLRDHUP};
  return poll(&wanted, 1, static_cast<int>(span / 1ms)) > 0;
}

TEST(Links, HoldersOfOneKeyExchangeMessagesUntilOneHangsUp) {
  End caller, answerer;
  caller.greet(answerer);
  const LinkMessage greeting = answerer.await<LinkMessage>().value();
  EXPECT_EQ(greeting.bytes, Bytes{42});

  const Bytes longest(kLongestCopyMessage, 7);
  answerer.links.carry_out(LinkMessage{greeting.link, longest});
  EXPECT_EQ(caller.await<LinkMessage>().value().bytes, longest);
  answerer.links.carry_out(HangUp{greeting.link});
  EXPECT_TRUE(caller.await<HangUp>());
}

TEST(Links, AnotherKeyGetsNoMessageThrough) {
  End caller{Key{2}}, answerer;
  caller.greet(answerer);
  EXPECT_EQ(caller.await<HangUp>().value().why, "it has another key, or is no partner");
  EXPECT_TRUE(answerer.mailbox.take().empty());
}

TEST(Links, StrangersWhoFillEveryPlaceDoNotKeepAPartnerOut) {
  End caller, answerer;
  std::vector<Fd> strangers;
  while (strangers.size() < 2 * Links::kMostStrangers) strangers.push_back(connect_to(answerer));
  caller.greet(answerer);
  EXPECT_TRUE(answerer.await<LinkMessage>());
  EXPECT_TRUE(is_closed_within(strangers.front(), 0s));
}

TEST(Links, AStrangerGainsNoTimeBySendingAByteNowAndThen) {
  End answerer;
  const Fd stranger = connect_to(answerer);
  const std::array<std::uint8_t, 9> long_hello{22, 3, 1, 0x10, 0, 1, 0, 0x0f, 0xfc};
  ::send(stranger.get(), long_hello.data(), long_hello.size(), MSG_NOSIGNAL);
  const Instant deadline = host_now() + kPatience;
  while (!is_closed_within(stranger, 200ms) && host_now() < deadline)
    ::send(stranger.get(), "", 1, MSG_NOSIGNAL);
  EXPECT_LT(host_now(), deadline);
}

}  // namespace
}  // namespace mixcast::standby
