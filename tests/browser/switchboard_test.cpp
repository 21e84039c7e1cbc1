#include "protocol/webrtc/switchboard.h"

#include <gmock/gmock.h>

#include <map>

#include "base/crypto/crypto.h"

namespace mixcast::browser {
namespace {

using rtc::Signal;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

const Address kTracker = Address::v4(1, 7700);
const Address kOtherTracker = Address::v4(0x0b000001, 7700);
const Bytes kDatagram{0x40, 1};

Address browser_at(std::uint32_t ip) { return {Address::v4(ip, 0).ip, 5000, true}; }

std::string offer_of(const std::string& user, const std::string& ip = "203.0.113.9") {
  return "v=0\r\na=ice-ufrag:" + user +
         "\r\na=ice-pwd:secret\r\na=fingerprint:sha-256 AB:CD\r\n"
         "a=candidate:1 1 udp 2 name.local 4000 typ host\r\na=candidate:2 1 tcp 2 name.local 9 typ host\r\n"
         "a=candidate:3 1 udp 1 " +
         ip + " 4001 typ srflx raddr 0.0.0.0 rport 0\r\n";
}

// A switchboard whose channel to the tracker, the first, is open.
struct Tab final : Connections {
  struct Connection {
    Address host;
    std::string answer;
    std::vector<Bytes> sent;
    std::size_t buffered = 0;
    bool closed = false;
  };

  explicit Tab(std::uint32_t ip, bool expects_calls = false)
      : name(browser_at(ip)), board(*this, {kTracker, kOtherTracker}, expects_calls) {
    board.send(now, kTracker, kDatagram, {});
    board.handle_open(now, ConnectionId{1});
    made[1].sent.clear();
  }

  void dial(ConnectionId id, const Address& host) override { made[static_cast<int>(id)].host = host; }
  void create(ConnectionId id, std::span<const Address> stun) override {
    made[static_cast<int>(id)].host = stun.back();
  }
  void connect(ConnectionId id, const std::string& answer) override {
    EXPECT_EQ(std::exchange(made.at(static_cast<int>(id)).answer, answer), "");
  }
  void send(ConnectionId id, ByteView message) override {
    made.at(static_cast<int>(id)).sent.emplace_back(message.begin(), message.end());
  }
  std::size_t buffered(ConnectionId id) const override { return made.at(static_cast<int>(id)).buffered; }
  void close(ConnectionId id) override { made.at(static_cast<int>(id)).closed = true; }

  void dial(const Tab& other) { board.send(now, other.name, kDatagram, kTracker); }
  void offer(int id, const std::string& user) {
    board.handle_offer(now, ConnectionId{id}, offer_of(user, fmt::format("0.0.0.{}", name.v4_ip())));
  }
  // Does the tracker's part.
  void pass_signals_to(Tab& other) {
    for (const Bytes& message : std::exchange(made[1].sent, {})) {
      const auto errand = rtc::serve_signal(name, message);
      if (errand->to == other.name)
        std::ignore = other.board.handle_message(other.now, ConnectionId{1}, errand->message);
    }
  }
  // The connection that a call from `caller`, passed on over connection `via`, makes it open; or 0.
  int take_call(const Address& caller, const std::string& candidates, int via = 1) {
    const std::size_t before = made.size();
    const std::string text = "Cuser secret AB " + candidates;
    std::ignore = board.handle_message(now, ConnectionId{via},
                                       rtc::write_signal(Signal::kPassedOn, {caller, bytes_of(text)}));
    if (made.size() == before) return 0;
    const int id = made.rbegin()->first;
    offer(id, "bbbb");
    return id;
  }
  [[nodiscard]] std::ptrdiff_t unclosed() const {
    return std::ranges::count(made, false, [](const auto& each) { return each.second.closed; });
  }
  void run_for(Duration span) {
    for (const Instant end = now + span; now < end; now += 40ms) board.tick(now);
  }

  Instant now{1h};
  Address name;
  std::map<int, Connection> made;
  Switchboard board;
};

TEST(Switchboard, ABrowserIsCalledThroughItsIntroducerDespiteLoss) {
  Tab caller{2}, callee{3};
  caller.dial(callee);
  caller.offer(2, "aaaa");
  caller.pass_signals_to(callee);
  callee.offer(2, "bbbb");
  callee.made[1].sent.clear();
  caller.run_for(400ms);
  caller.pass_signals_to(callee);
  callee.pass_signals_to(caller);
  EXPECT_THAT(caller.made[2].answer,
              AllOf(HasSubstr("ufrag:bbbb"), HasSubstr("0.0.0.3 4001"), HasSubstr("passive")));
  EXPECT_THAT(callee.made[2].answer, AllOf(HasSubstr("ufrag:aaaa"), HasSubstr("setup:active")));

  caller.board.handle_open(caller.now, ConnectionId{2});
  EXPECT_THAT(caller.made[2].sent, ElementsAre(kDatagram));
  EXPECT_EQ(callee.board.handle_message(callee.now, ConnectionId{2}, kDatagram), caller.name);
}

TEST(Switchboard, TwoThatCallEachOtherAtOnceShareOneConnection) {
  Tab one{2}, other{3};
  one.dial(other);
  other.dial(one);
  one.offer(2, "aaaa");
  other.offer(2, "bbbb");
  for (int round = 0; round < 3; ++round) {
    one.pass_signals_to(other);
    other.pass_signals_to(one);
  }
  for (Tab* tab : {&one, &other}) {
    EXPECT_EQ(tab->made.size(), 2);
    EXPECT_NE(tab->made[2].answer, "");
    EXPECT_THAT(tab->made[1].sent, IsEmpty());
  }
}

TEST(Switchboard, NeitherSideOfACallWaitsForItsAddress) {
  Tab caller{2, true}, callee{3, true};
  caller.offer(2, "aaaa");
  callee.offer(2, "bbbb");

  caller.dial(callee);
  caller.pass_signals_to(callee);
  callee.pass_signals_to(caller);

  EXPECT_THAT(caller.made[2].answer, HasSubstr("ufrag:bbbb"));
  EXPECT_THAT(callee.made[2].answer, HasSubstr("ufrag:aaaa"));
}

TEST(Switchboard, SpareConnectionsAreRenewedBeforeANatForgetsThemAndGoWithTheTracker) {
  Tab tab{2, true};
  tab.run_for(25s);
  EXPECT_TRUE(tab.made[2].closed);
  EXPECT_EQ(tab.unclosed(), 3);

  tab.board.handle_close(ConnectionId{1});
  tab.run_for(1s);
  EXPECT_EQ(tab.unclosed(), 0);
}

TEST(Switchboard, ANativeNeighborTellsOurAddressUntilACallFailsByItsWord) {
  const Address neighbor = Address::v4(0x0c000001, 7000);
  Tab tab{2};
  tab.board.send(tab.now, neighbor, kDatagram, {});
  const auto hear_neighbor = [&] {
    std::ignore = tab.board.handle_message(tab.now, ConnectionId{2}, kDatagram);
  };
  hear_neighbor();
  EXPECT_EQ(tab.made[tab.take_call(browser_at(3), "0.0.0.3 1")].host, neighbor);

  for (int i = 0; i < 10; ++i, hear_neighbor()) tab.run_for(500ms);

  EXPECT_EQ(tab.made[tab.take_call(browser_at(4), "0.0.0.4 1")].host, kTracker);
}

TEST(Switchboard, TheFirstCallThatWePassOnOverANewChannelIsPaidFor) {
  Tab introducer{2}, callee{3};
  const int to_callee = introducer.take_call(callee.name, "0.0.0.3 1");
  const int to_introducer = callee.take_call(introducer.name, "0.0.0.2 1");
  const int to_caller = introducer.take_call(browser_at(4), "0.0.0.4 1");
  introducer.board.handle_open(introducer.now, ConnectionId{to_callee});
  const std::size_t before = callee.made.size();

  std::ignore = introducer.board.handle_message(
      introducer.now, ConnectionId{to_caller},
      rtc::write_signal(Signal::kPassOn, {callee.name, bytes_of("Cuser secret AB 0.0.0.4 1")}));
  for (const Bytes& message : introducer.made[to_callee].sent)
    std::ignore = callee.board.handle_message(callee.now, ConnectionId{to_introducer}, message);

  EXPECT_EQ(callee.made.size(), before + 1);
}

TEST(Switchboard, TwoTrackersShowASymmetricNatBeforeAnyCall) {
  for (const bool symmetric : {false, true}) {
    Tab tab{2, true};
    tab.run_for(40ms);
    const auto& [id, test] = *tab.made.rbegin();
    ASSERT_EQ(test.host, kOtherTracker);
    const char* second = symmetric ? "a=candidate:4 1 udp 1 203.0.113.9 4002 typ srflx\r\n" : "";

    tab.board.handle_offer(tab.now, ConnectionId{id}, offer_of("aaaa") + second);

    EXPECT_EQ(tab.board.reaches_browsers(), !symmetric);
  }
}

TEST(Switchboard, ACallInANeighborsNameEndsNoChannelThatWorks) {
  Tab callee{3}, caller{2}, impostor{2};
  for (Tab* tab : {&caller, &impostor}) {
    tab->dial(callee);
    tab->offer(2, tab == &caller ? "aaaa" : "evil");
    tab->pass_signals_to(callee);
    callee.offer(2, "bbbb");
    callee.board.handle_open(callee.now, ConnectionId{2});
  }
  EXPECT_FALSE(callee.made[2].closed);
  EXPECT_EQ(callee.made.size(), 2);
}

TEST(Switchboard, ACallWaitsLongerBeforeItIsRepeatedThroughASlowTracker) {
  Tab caller{2}, callee{3};
  caller.board.send(caller.now, kTracker, kDatagram, {});
  caller.now += 280ms;
  std::ignore = caller.board.handle_message(caller.now, ConnectionId{1}, kDatagram);
  caller.dial(callee);
  caller.offer(2, "aaaa");
  caller.made[1].sent.clear();
  caller.run_for(600ms);
  EXPECT_THAT(caller.made[1].sent, IsEmpty());
}

TEST(Switchboard, AfterThreeCallsThatOpenNothingItTriesOneAtATimeUntilOneDoes) {
  Tab caller{2};
  for (int id = 2; id <= 4; ++id) {
    Tab callee(id + 1);
    caller.dial(callee);
    caller.offer(id, "aaaa");
    caller.pass_signals_to(callee);
    callee.offer(2, "bbbb");
    callee.pass_signals_to(caller);
  }
  caller.run_for(1s);
  EXPECT_TRUE(caller.board.reaches_browsers());
  caller.run_for(4s);
  EXPECT_FALSE(caller.board.reaches_browsers());

  for (const std::uint32_t ip : {8, 9}) caller.dial(Tab{ip});
  EXPECT_EQ(caller.made.size(), 5);
  caller.board.handle_open(caller.now, ConnectionId{5});
  EXPECT_TRUE(caller.board.reaches_browsers());
}

TEST(Switchboard, CallsFromOthersThatOpenNothingSayNothingOfOurNat) {
  Tab tab{2};
  for (const std::uint32_t ip : {3, 4, 5}) tab.take_call(browser_at(ip), fmt::format("0.0.0.{} 1", ip));
  tab.run_for(5s);
  EXPECT_TRUE(tab.board.reaches_browsers());
}

TEST(Switchboard, AChannelThatIsSilentAndJammedIsClosedBeforeItFallsIdle) {
  Tab tab{2};
  const int jammed = tab.take_call(browser_at(3), "0.0.0.3 1");
  const int quiet = tab.take_call(browser_at(4), "0.0.0.4 1");
  for (const int id : {jammed, quiet}) tab.board.handle_open(tab.now, ConnectionId{id});
  tab.made[jammed].buffered = 1000;

  tab.run_for(3s);

  EXPECT_TRUE(tab.made[jammed].closed);
  EXPECT_FALSE(tab.made[quiet].closed);
}

TEST(Switchboard, AProbePingsOnceAndTellsOfTheAnswer) {
  Tab tab{2};
  tab.run_for(200ms);
  for (int turn = 0; turn < 3; ++turn) EXPECT_LT(tab.board.probe(tab.now, kTracker), tab.now);
  EXPECT_THAT(tab.made[1].sent, ElementsAre(Bytes{static_cast<std::uint8_t>(Signal::kPing)}));
  std::ignore =
      tab.board.handle_message(tab.now, ConnectionId{1}, Bytes{static_cast<std::uint8_t>(Signal::kPong)});
  EXPECT_EQ(tab.board.probe(tab.now, kTracker), tab.now);
}

TEST(Switchboard, AHostThatHasForgottenUsIsDialedAgain) {
  Tab tab{2};
  tab.board.send(tab.now, kTracker, kDatagram, {});
  tab.run_for(1s);
  EXPECT_EQ(tab.made[1].sent.back(), Bytes{static_cast<std::uint8_t>(Signal::kPing)});
  std::ignore =
      tab.board.handle_message(tab.now, ConnectionId{1}, Bytes{static_cast<std::uint8_t>(Signal::kPong)});
  tab.run_for(60s);
  EXPECT_FALSE(tab.made[1].closed);

  tab.board.send(tab.now, kTracker, kDatagram, {});
  tab.run_for(2s);
  EXPECT_TRUE(tab.made[1].closed);
  tab.board.send(tab.now, kTracker, kDatagram, {});
  EXPECT_EQ(tab.made[2].host, kTracker);
}

TEST(Switchboard, TheChannelToATrackerThatWeHaveLeftIsClosed) {
  Tab tab{2};
  const auto ask = [&](const Address& tracker, int id) {
    tab.board.send(tab.now, tracker, kDatagram, {});
    std::ignore = tab.board.handle_message(tab.now, ConnectionId{id}, kDatagram);
  };
  ask(kTracker, 1);
  for (int heartbeat = 0; heartbeat < 3; ++heartbeat) {
    EXPECT_FALSE(tab.made[1].closed);
    ask(kOtherTracker, 2);
    tab.run_for(14s);
  }
  EXPECT_TRUE(tab.made[1].closed);
  EXPECT_FALSE(tab.made[2].closed);
}

TEST(Switchboard, NobodyCanMakeItOpenConnectionsWithoutEnd) {
  Tab tab{2};
  for (std::uint32_t ip = 10; ip < 1510; ++ip) {
    tab.board.send(tab.now, Address::v4(ip, 1), kDatagram, {});
    const Bytes call = rtc::write_signal(Signal::kPassedOn, {browser_at(ip), bytes_of("Cuser secret AB")});
    std::ignore = tab.board.handle_message(tab.now, ConnectionId{1}, call);
    tab.run_for(40ms);
  }
  EXPECT_LT(tab.made.size(), 5 * 60);
  tab.run_for(5s);
  EXPECT_EQ(std::ranges::count(tab.made, false, [](const auto& each) { return each.second.closed; }), 1);
}

TEST(Switchboard, ACallAimsAtNobodyButTheCaller) {
  const std::string hidden = "0a1b2c3d-0a1b-4c2d-8e3f-0a1b2c3d4e5f.local";
  const std::string others = "203.0.113.9 1 192.168.77.1 2 printer.local 3 " + hidden + " 4 ";
  Tab tab{2};
  const int stranger = tab.take_call(browser_at(3), others + "0.0.0.3 5 0.0.0.3 6");
  const int housemate = tab.take_call(browser_at(2), others + "0.0.0.2 5");

  const auto dialed = [&](int id) {
    return tab.made[id].answer.substr(tab.made[id].answer.find("a=candidate"));
  };
  EXPECT_EQ(dialed(stranger), "a=candidate:1 1 udp 2000000001 0.0.0.3 5 typ host\r\n");
  EXPECT_EQ(dialed(housemate),
            "a=candidate:1 1 udp 2000000001 0.0.0.2 5 typ host\r\n"
            "a=candidate:2 1 udp 2000000002 " +
                hidden + " 4 typ host\r\n");
}

TEST(Switchboard, ANeighborThatPassesOnACallHasSentAThirdOfWhatItCosts) {
  Tab tab{2};
  const int neighbor = tab.take_call(browser_at(3), "0.0.0.3 1");
  EXPECT_EQ(tab.take_call(browser_at(4), "0.0.0.4 1", neighbor), 0);
  for (int i = 0; i < 2; ++i)
    std::ignore = tab.board.handle_message(tab.now, ConnectionId{neighbor}, Bytes(1000, 0x40));
  EXPECT_NE(tab.take_call(browser_at(4), "0.0.0.4 1", neighbor), 0);
  EXPECT_EQ(tab.take_call(browser_at(5), "0.0.0.5 1", neighbor), 0);
}

TEST(Switchboard, SitesThatKeepCallingKeepNobodyElseOut) {
  for (const std::uint32_t sites : {1, 16}) {
    Tab tab{2};
    for (std::uint16_t port = 1; port <= 1500; ++port) {
      tab.take_call({browser_at(10 + port % sites).ip, port, true}, "0.0.0.9 1");
      for (const auto& [id, connection] : tab.made)
        std::ignore = tab.board.handle_message(tab.now, ConnectionId{id}, kDatagram);
      tab.run_for(40ms);
    }
    EXPECT_NE(tab.take_call(browser_at(3), "0.0.0.3 1"), 0) << sites;
    EXPECT_LE(std::ranges::count(tab.made, false, [](const auto& each) { return each.second.closed; }), 57);
  }
}

TEST(Endpoint, KeepsUdpCandidatesAndPutsThePublicOneFirst) {
  EXPECT_EQ(Endpoint::from_offer(offer_of("user"))->to_string(),
            "user secret AB:CD 203.0.113.9 4001 name.local 4000");
}

TEST(Endpoint, CannotWriteLinesIntoADescription) {
  for (const char* text : {"user\r\na=x secret AB", "user secret", "user secret AB host", "user secret A=B"})
    EXPECT_FALSE(Endpoint::parse(text)) << text;
}

}  // namespace
}  // namespace mixcast::browser
