#include "protocol/webrtc/gateway.h"

#include <gmock/gmock.h>
#include <malloc.h>
#include <openssl/pem.h>
#include <openssl/ssl.h>

#include <fstream>

#include "protocol/webrtc/host_identity.h"
#include "protocol/webrtc/signals.h"
#include "tests/rtc/caller.h"

namespace mixcast::rtc {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class Echo final : public Node {
 public:
  void handle_datagram(Instant, const Datagram& datagram) override {
    heard_from.push_back(datagram.from);
    replies_.emplace_back(datagram.from, Bytes{datagram.bytes.begin(), datagram.bytes.end()});
  }
  void handle_wakeup(Instant) override {}
  void handle_stop(Instant) override {}
  void note_overhead(Instant, std::size_t bytes) override { counted += bytes; }
  void forward(Instant, const Address& browser, ByteView) override { forwarded_to.push_back(browser); }
  std::optional<Transmit> poll_transmit(Instant, ByteSpan buffer) override {
    if (replies_.empty()) return std::nullopt;
    const auto [to, bytes] = replies_.front();
    replies_.pop_front();
    copy_bytes(bytes, buffer);
    counted += bytes.size() + to.header_bytes();
    return Transmit{.to = to, .size = bytes.size()};
  }
  Instant next_wakeup() const override { return kNever; }
  bool finished() const override { return false; }

  std::vector<Address> heard_from;
  std::vector<Address> forwarded_to;
  std::size_t counted = 0;  // As a pacer would.

 private:
  std::deque<std::pair<Address, Bytes>> replies_;
};

class GatewayTest : public testing::Test {
 protected:
  static constexpr int kChannels = 12;

  explicit GatewayTest(int channels = kChannels) : gateway(node, real_crypto(), channels, {}) {}

  // Returns the bytes that go back to the sender.
  std::size_t inject(const Address& from, Bytes datagram) {
    gateway.handle_datagram(now, {from, datagram, now});
    std::size_t replied = 0;
    std::array<std::uint8_t, kMaxDatagram> buffer;
    while (const auto transmit = gateway.poll_transmit(now, buffer)) {
      EXPECT_FALSE(transmit->to.browser);
      on_the_line += transmit->size + transmit->to.header_bytes();
      if (transmit->to == from) replied += transmit->size;
      if (callers.contains(transmit->to))
        callers.at(transmit->to).receive(ByteView{buffer}.first(transmit->size));
    }
    return replied;
  }
  void flush(Caller& caller) {
    for (Bytes out; !(out = caller.take_output()).empty();) inject(caller.address, out);
  }
  void write(Caller& caller, const Bytes& packet) {
    SSL_write(caller.ssl.get(), packet.data(), static_cast<int>(packet.size()));
    flush(caller);
  }
  void say(Caller& caller, const Bytes& message) { write(caller, data_packet(caller.tsn++, message)); }
  Caller& connect(const Address& from) {
    Caller& caller = callers.insert_or_assign(from, Caller{from}).first->second;
    flush(caller);
    write(caller, init_packet(1));
    return caller;
  }
  // The node answers with a link's datagram, and so takes it in.
  Caller& join(const Address& from) {
    Caller& caller = connect(from);
    say(caller, {0x40});
    caller.messages.clear();
    return caller;
  }
  // It returns the cookie, and then falls silent.
  void half_open(const Address& from) {
    Caller& caller = callers.insert_or_assign(from, Caller{from}).first->second;
    inject(from, caller.take_output());
    const Bytes hello = caller.take_output();
    callers.erase(from);
    inject(from, hello);
  }
  bool is_served(Caller& caller) {
    caller.messages.clear();
    say(caller, datagram);
    return !caller.messages.empty();
  }
  void run_for(Duration span) {
    for (const Instant end = now + span; now < end; now += 10ms) {
      if (now >= gateway.next_wakeup()) gateway.handle_wakeup(now);
    }
  }

  Instant now{1h};
  Echo node;
  Gateway gateway;
  std::map<Address, Caller> callers;
  std::size_t on_the_line = 0;
  const Bytes datagram{0x80, 1, 2};
  const Bytes bare_stun{0, 1, 0, 0, 0x21, 0x12, 0xa4, 0x42, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12};
};

TEST_F(GatewayTest, BrowsersAndNativeHostsShareThePort) {
  EXPECT_EQ(inject(Address::v4(9, 9), datagram), datagram.size());
  EXPECT_EQ(gateway.next_wakeup(), kNever);
  Caller& caller = connect(Address::v4(1, 1));
  say(caller, datagram);
  EXPECT_THAT(caller.messages, ElementsAre(datagram));
  EXPECT_THAT(node.heard_from, ElementsAre(Address::v4(9, 9), caller.as_browser()));
}

TEST_F(GatewayTest, WhatCallersDrawFitsInTheBudgetAndTheNodeIsNotHeldToIt) {
  constexpr Rate kUplink = Rate::kbps(2000);
  gateway.set_budget(std::make_shared<AnswerBudget>(kUplink));
  Caller& attacker = join(Address::v4(1, 1));
  for (const Instant end = now + 3s; now < end; now += 500us) {
    write(attacker, sctp_packet(4, 0, {}, Bytes(40)));  // A heartbeat.
    inject(attacker.address, bare_stun);
  }
  EXPECT_LE(on_the_line, kUplink.bytes_in(4s) / 4);
  EXPECT_TRUE(is_served(attacker));
  EXPECT_TRUE(is_served(join(Address::v4(2, 2))));
}

TEST_F(GatewayTest, ASiteThatHasUsedItsShareIsAnsweredLater) {
  const auto budget = std::make_shared<AnswerBudget>(Rate::kbps(2000));
  gateway.set_budget(budget);
  const Caller& fan = join(Address::v4(1, 1));
  while (budget->allows(now, fan.address, true)) budget->charge(now, fan.address, true, 100);
  ASSERT_EQ(inject(fan.address, bare_stun), 0);
  run_for(300ms);
  EXPECT_GT(inject(fan.address, {}), 0);
}

TEST_F(GatewayTest, ABrowserThatHasFetchedThePageGetsInWhileForgedChecksUseUpTheirShare) {
  const auto budget = std::make_shared<AnswerBudget>(Rate::kbps(2000));
  gateway.set_budget(budget);
  budget->charge(now, Address::v4(9, 9), false, 100'000);
  Bytes check = bare_stun;
  check[3] = 60;
  check.insert(check.end(), {0, 6, 0, 56});
  check.resize(80);
  for (std::uint32_t ip = 100; ip < 400; ++ip, now += 10ms) ASSERT_EQ(inject(Address::v4(ip, 1), check), 0);

  budget->note_visit(Address::v4(1, 50'000));
  EXPECT_GT(inject(Address::v4(1, 1), check), 0);
  EXPECT_TRUE(is_served(join(Address::v4(1, 1))));
}

TEST_F(GatewayTest, TheNodeLearnsOfEveryByteOnItsLine) {
  Caller& caller = connect(Address::v4(1, 1));
  Caller& callee = connect(Address::v4(2, 2));
  inject(Address::v4(1, 2), bare_stun);
  inject(Address::v4(9, 9), datagram);
  say(caller, write_signal(Signal::kPassOn, {callee.as_browser(), datagram}));
  for (const std::size_t size : {1, 1000, 1400}) say(caller, Bytes(size, 0x80));
  EXPECT_EQ(node.counted, on_the_line);
}

TEST_F(GatewayTest, ItsCertificateIsTheOneThatThePageExpects) {
  Digest digest;
  X509_digest(SSL_get0_peer_certificate(connect(Address::v4(1, 1)).ssl.get()), EVP_sha256(), digest.data(),
              nullptr);
  std::string text;
  for (const std::uint8_t byte : digest) text += fmt::format(":{:02X}", byte);
  std::stringstream page;
  page << std::ifstream{MIXCAST_SOURCE_DIR "/web/peer.js"}.rdbuf();
  EXPECT_THAT(page.str(), testing::HasSubstr(text.substr(1)));
  EXPECT_THAT(page.str(), testing::HasSubstr(std::string{kHostPassword}));
}

TEST_F(GatewayTest, AForgedAddressLeavesNoStateAndDrawsNoMoreThanItSent) {
  const Address victim = Address::v4(7, 7);
  Caller& attacker = callers.emplace(Address::v4(1, 1), Address::v4(1, 1)).first->second;
  const Bytes hello = attacker.take_output();
  inject(attacker.address, hello);
  for (const Bytes& forged : {hello, attacker.take_output() /* with the attacker's own cookie */, bare_stun})
    EXPECT_LE(inject(victim, forged), forged.size());
  EXPECT_EQ(gateway.channels(), 0);
}

TEST_F(GatewayTest, ABrowserThatHasAChannelIsToldItsOtherPorts) {
  EXPECT_EQ(inject(Address::v4(1, 2), bare_stun), 0);
  connect(Address::v4(1, 1));
  EXPECT_GT(inject(Address::v4(1, 2), bare_stun), 0);
}

TEST_F(GatewayTest, AForgedHelloOrRecordEndsNoChannel) {
  Caller& caller = connect(Address::v4(1, 1));
  Bytes hello = Caller{caller.address}.take_output();
  gateway.handle_datagram(now, {caller.address, hello, now});
  for (std::array<std::uint8_t, kMaxDatagram> buffer; gateway.poll_transmit(now, buffer);) continue;
  for (const std::uint8_t type : {20, 21, 22, 23}) {
    for (const std::uint8_t epoch : {0, 1, 2}) {
      for (const std::uint8_t size : {0, 2, 23, 40}) {
        Bytes record{type, 0xfe, 0xfd, 0, epoch, 0, 0, 0, 0, 0, 50, 0, size};
        record.resize(record.size() + size, 2);
        inject(caller.address, record);
      }
    }
  }
  say(caller, datagram);
  EXPECT_THAT(caller.messages, ElementsAre(datagram));
}

TEST_F(GatewayTest, ARecordCountsOnceAndOnlyAsItWasSealed) {
  Caller& caller = connect(Address::v4(1, 1));
  const Bytes packet = data_packet(caller.tsn++, datagram);
  SSL_write(caller.ssl.get(), packet.data(), static_cast<int>(packet.size()));
  const Bytes record = caller.take_output();
  for (std::size_t bit = 0; bit < 8 * record.size(); ++bit) {
    Bytes forged = record;
    forged[bit / 8] ^= 1 << bit % 8;
    inject(caller.address, forged);
  }
  EXPECT_THAT(caller.messages, IsEmpty());
  for (int n = 0; n < 2; ++n) inject(caller.address, record);
  EXPECT_THAT(caller.messages, ElementsAre(datagram));

  SSL_shutdown(caller.ssl.get());
  flush(caller);
  EXPECT_EQ(gateway.channels(), 0);
}

TEST_F(GatewayTest, AChannelFollowsItsNatToAnotherPortButNotToAnotherHostOrACopy) {
  const Address first = Address::v4(1, 1), second = Address::v4(1, 2), other_host = Address::v4(2, 1);
  join(other_host);
  Caller& housemate = join(Address::v4(1, 9));
  Caller& caller = join(first);
  const auto next_record = [&] {
    const Bytes packet = data_packet(caller.tsn++, datagram);
    SSL_write(caller.ssl.get(), packet.data(), static_cast<int>(packet.size()));
    return caller.take_output();
  };
  EXPECT_EQ(inject(Address::v4(2, 2), next_record()), 0);
  const Bytes record = next_record();
  EXPECT_GT(inject(second, record), 0);
  EXPECT_EQ(node.heard_from.back(), caller.as_browser());
  EXPECT_EQ(inject(Address::v4(1, 3), record), 0);
  EXPECT_GT(inject(second, next_record()), 0);
  EXPECT_GT(inject(first, next_record()), 0);
  EXPECT_GT(inject(second, next_record()), 0);
  EXPECT_TRUE(is_served(housemate));
  EXPECT_TRUE(is_served(connect(second)));
  EXPECT_EQ(gateway.channels(), 3);
}

TEST_F(GatewayTest, OurLastFlightIsRepeatedIfItWasLost) {
  Caller& caller = callers.emplace(Address::v4(1, 1), Address::v4(1, 1)).first->second;
  DTLS_set_timer_cb(caller.ssl.get(), [](SSL*, unsigned) { return 200'000u; });
  for (int flight = 0; flight < 2; ++flight) inject(caller.address, caller.take_output());
  Bytes last = caller.take_output();
  gateway.handle_datagram(now, {caller.address, last, now});
  for (std::array<std::uint8_t, kMaxDatagram> buffer; gateway.poll_transmit(now, buffer);) continue;

  while (DTLSv1_handle_timeout(caller.ssl.get()) == 0) continue;
  flush(caller);
  write(caller, init_packet(1));
  EXPECT_TRUE(is_served(caller));
}

TEST_F(GatewayTest, ACallerThatBeginsASecondHandshakeLosesItsChannel) {
  Caller& caller = callers.emplace(Address::v4(1, 1), Address::v4(1, 1)).first->second;
  flush(caller);
  ASSERT_EQ(gateway.channels(), 1);
  SSL_set_mtu(caller.ssl.get(), 256);
  SSL_set_tlsext_host_name(caller.ssl.get(), std::string(200, 'x').c_str());
  SSL_renegotiate(caller.ssl.get());
  SSL_do_handshake(caller.ssl.get());
  Bytes hello = caller.take_output();
  hello.resize(Records::kHeader + (hello[11] << 8 | hello[12]));  // Its first fragment.
  inject(caller.address, hello);
  EXPECT_EQ(gateway.channels(), 0);
}

// OpenSSL would only decline it, and keep whatever fragments had come along.
TEST_F(GatewayTest, AWholeSecondHelloEndsTheChannelToo) {
  Caller& caller = callers.emplace(Address::v4(1, 1), Address::v4(1, 1)).first->second;
  flush(caller);
  ASSERT_EQ(gateway.channels(), 1);
  SSL_renegotiate(caller.ssl.get());
  SSL_do_handshake(caller.ssl.get());
  Bytes hello = caller.take_output();
  gateway.handle_datagram(now, {caller.address, hello, now});
  EXPECT_EQ(gateway.channels(), 0);
}

TEST_F(GatewayTest, ACallerCannotChooseACostlyCurve) {
  const Address from = Address::v4(1, 1);
  Caller& caller = callers.emplace(from, Caller{from, "P-521:P-384:P-256"}).first->second;
  flush(caller);
  EVP_PKEY* share = nullptr;
  ASSERT_EQ(SSL_get_peer_tmp_key(caller.ssl.get(), &share), 1);
  EXPECT_EQ(EVP_PKEY_bits(share), 256);
  EVP_PKEY_free(share);
}

TEST_F(GatewayTest, APortMayBeUsedAgain) {
  connect(Address::v4(1, 1));
  Caller& second = connect(Address::v4(1, 1));
  say(second, datagram);
  EXPECT_THAT(second.messages, ElementsAre(datagram));
  EXPECT_EQ(gateway.channels(), 1);
}

TEST_F(GatewayTest, ChannelsAreBoundedAndSilentOnesExpire) {
  for (int port = 1; port <= kChannels; ++port) join(Address::v4(1, port));
  EXPECT_EQ(gateway.channels(), kChannels);
  for (int ip = 2; ip <= kChannels; ++ip) join(Address::v4(ip, 1));
  EXPECT_EQ(gateway.channels(), kChannels);
  run_for(10s);
  inject(Address::v4(2, 1), bare_stun);
  run_for(10s);
  EXPECT_EQ(gateway.channels(), 1);
  run_for(10s);
  EXPECT_EQ(gateway.next_wakeup(), kNever);
}

TEST_F(GatewayTest, SignalsGoOnlyToBrowsersThatHaveAChannelAndOnlySoOften) {
  Caller& caller = join(Address::v4(1, 1));
  Caller& callee = join(Address::v4(2, 2));
  node.heard_from.clear();
  const Bytes text{'h', 'i'};
  say(caller, write_signal(Signal::kPassOn, {callee.address, text}));
  EXPECT_THAT(callee.messages, IsEmpty());
  for (int i = 0; i < 1000; ++i) say(caller, write_signal(Signal::kPassOn, {callee.as_browser(), text}));
  EXPECT_EQ(callee.messages.at(0), write_signal(Signal::kPassedOn, {caller.as_browser(), text}));
  EXPECT_LE(callee.messages.size(), kSignalsPerSecond);
  EXPECT_THAT(node.heard_from, IsEmpty());
}

TEST_F(GatewayTest, AStrangerCanNeitherCallNorBeCalled) {
  Caller& fan = join(Address::v4(1, 1));
  Caller& stranger = connect(Address::v4(2, 2));
  say(stranger, write_signal(Signal::kPassOn, {fan.as_browser(), datagram}));
  say(fan, write_signal(Signal::kPassOn, {stranger.as_browser(), datagram}));
  EXPECT_THAT(fan.messages, IsEmpty());
  EXPECT_THAT(stranger.messages, IsEmpty());
}

TEST_F(GatewayTest, AMembersSignalForABrowserWithoutAChannelIsLeftToTheNode) {
  const Address elsewhere{Address::v4(3, 3).ip, 3, true};
  say(connect(Address::v4(2, 2)), write_signal(Signal::kPassOn, {elsewhere, datagram}));
  EXPECT_THAT(node.forwarded_to, IsEmpty());
  say(join(Address::v4(1, 1)), write_signal(Signal::kPassOn, {elsewhere, datagram}));
  EXPECT_THAT(node.forwarded_to, ElementsAre(elsewhere));
}

TEST_F(GatewayTest, ACookieIsGoodForAWhileWheneverItWasIssued) {
  for (const auto& [wait, good] : {std::pair{15s, true}, {15s, true}, {33s, false}}) {
    const Address from = Address::v4(1 + callers.size(), 1);
    Caller& caller = callers.emplace(from, from).first->second;
    inject(from, caller.take_output());
    now += wait;
    flush(caller);
    EXPECT_EQ(SSL_is_init_finished(caller.ssl.get()), good);
  }
}

TEST_F(GatewayTest, AMemberLearnsItsAddressWhateverOthersAsk) {
  join(Address::v4(1, 1));
  Bytes check = bare_stun;
  check.resize(100);
  check[3] = 80;
  for (int ip = 2; ip < 2000; ++ip) inject(Address::v4(ip, 1), check);
  int answers = 0;
  for (int port = 2; port < 100; ++port) answers += inject(Address::v4(1, port), bare_stun) > 0;
  EXPECT_EQ(answers, 5);
}

TEST_F(GatewayTest, StrangersThatStayGiveWayToANewcomerButMembersDoNot) {
  Caller& member = join(Address::v4(100, 1));
  for (int ip = 1; ip <= kChannels; ++ip) connect(Address::v4(ip, 1));
  run_for(6s);
  EXPECT_TRUE(is_served(connect(Address::v4(101, 1))));
  EXPECT_TRUE(is_served(member));
}

TEST_F(GatewayTest, AnUnfinishedHandshakeHoldsLittleWhateverItIsSent) {
  const Address attacker = Address::v4(1, 1);
  half_open(attacker);
  const std::size_t before = mallinfo2().uordblks;
  for (std::uint8_t n = 2; n < 102; ++n) {
    inject(attacker, {22, 0xfe, 0xfd, 0, 1, 0, 0, 0, 0, 0, n, 0, 1, 0});  // Sealed, for the next epoch.
    // The first byte of a later message, which is said to have 16,000.
    inject(attacker,
           {22, 0xfe, 0xfd, 0, 0, 0, 0, 0, 0, 0, n, 0, 13, 16, 0, 0x3e, 0x80, 0, n, 0, 0, 0, 0, 0, 1, 0});
  }
  EXPECT_LT(mallinfo2().uordblks, before + 60'000);
}

TEST_F(GatewayTest, AFloodOfStunKeepsNoOtherSiteFromItsAnswers) {
  Bytes check = bare_stun;
  check[3] = 60;
  check.insert(check.end(), {0, 6, 0, 56});  // A user name.
  check.resize(80);
  const Address linked = join(Address::v4(100, 1)).address;
  for (std::uint32_t ms = 1; ms <= 4000; ++ms, now += 1ms) {
    const bool forged = ms > 2000;
    for (std::uint32_t site = 1; site <= 16; ++site)
      inject(Address::v4(forged ? 16 * ms + site : site, 1), check);
    if (ms % 250 != 0) continue;
    EXPECT_GT(inject(linked, check), 0) << ms;
    if (!forged) {
      EXPECT_GT(inject(Address::v4(101, 1), check), 0) << ms;
    }
  }
}

struct TrackersGateway : GatewayTest {
  TrackersGateway() : GatewayTest(100'000) {}
};

TEST_F(TrackersGateway, ACarriersFansGetInWhileSixteenSitesLeaveHandshakesUnfinished) {
  constexpr std::uint16_t kFans = 300;
  for (std::uint16_t port = 1; port <= 64; ++port) {
    for (std::uint32_t site = 1; site <= 16; ++site, now += 1ms) half_open(Address::v4(site, port));
  }
  for (std::uint16_t port = 1; port <= kFans; ++port, now += 5ms) {
    half_open(Address::v4(1 + port % 16, 100 + port));
    ASSERT_TRUE(is_served(join(Address::v4(99, port)))) << port;
  }
  EXPECT_LE(gateway.channels(), kFans + 384);
}

// Sixteen sites may have 16,000, and each begins messages that it never ends.
TEST_F(TrackersGateway, SixteenSitesOfMembersHoldLessThan64Megabytes) {
  constexpr std::size_t kBatch = 1024;
  std::uint16_t port = 0;
  const auto held_after_a_batch = [&] {
    for (std::size_t n = 0; n < kBatch; ++n, now += 1ms) {
      const Address from = Address::v4(1 + n % 16, ++port);
      Caller& caller = join(from);
      for (int piece = 0; piece < 6; ++piece)
        write(caller, data_packet(caller.tsn++, Bytes(1100), kFirstPiece));
      callers.erase(from);
    }
    return mallinfo2().uordblks;
  };
  const std::size_t before = mallinfo2().uordblks, first = held_after_a_batch(),
                    second = held_after_a_batch();
  ASSERT_EQ(gateway.channels(), 2 * kBatch);
  EXPECT_LE(first - before + 15 * (second - first), 32'000'000);  // The rest is for the node.
}

// Far away, a join takes a second, so a second's joiners are all strangers at once.
TEST_F(TrackersGateway, ACrowdOfManySitesMayAllBeJoining) {
  for (std::uint32_t site = 1; site <= 1500; ++site, now += 666us) half_open(Address::v4(site, 1));
  EXPECT_EQ(gateway.channels(), 1500);
}

}  // namespace
}  // namespace mixcast::rtc
