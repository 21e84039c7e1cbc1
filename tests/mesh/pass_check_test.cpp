#include "protocol/mesh/neighbors/pass_check.h"

#include <gtest/gtest.h>

#include "lab/stand_in_crypto.h"

namespace mixcast {
namespace {

constexpr EventTime kStart{1'800'000'000s};

// A host that checks passes, and callers that say what they like.
class Passes : public testing::Test {
 protected:
  struct Host {
    Address address;
    Neighborhood neighbors{
        lab::stand_in_crypto(), {.max_links = 4}, 4, {static_cast<std::uint8_t>(address.port)}};
    PassCheck passes{lab::stand_in_crypto(), neighbors};
    std::optional<ticket::SignedPass> pass;
    int heard = 0;  // Datagrams that counted.
  };

  Passes() {
    revoke();
    renew(add_host(), 1);
  }

  Host& add_host() {
    const auto number = static_cast<std::uint16_t>(hosts.size() + 1);
    return hosts.emplace_back(Address::v4(0x0a000000 + number, number));
  }
  Host& call(std::uint64_t seat, Duration valid = 24h) {
    Host& caller = add_host();
    renew(caller, seat, valid);
    caller.neighbors.dial(now, {hosts[0].address, hosts[0].neighbors.self()});
    return caller;
  }
  void renew(Host& host, std::uint64_t seat, Duration valid = 24h) {
    host.pass = ticket::sign_pass(lab::stand_in_crypto(), signer, host.neighbors.self(),
                                  {seat, clock(), kStart + valid});
  }
  // The origin begins a generation. Returns the key of the one before.
  ticket::Signer revoke() {
    const EventKey next = lab::stand_in_crypto().event_key({++generations});
    const EventTime last = ticket::read_key(signer.certificate).since;
    return std::exchange(signer,
                         {next, ticket::certify(lab::stand_in_crypto(), key, {next.channel, clock(), last})});
  }
  static void sign_for_good(Host& host, const ticket::Signer& by) {
    host.pass = ticket::sign_pass(lab::stand_in_crypto(), by, host.neighbors.self(),
                                  {host.address.port, ticket::kForever, ticket::kForever});
  }
  [[nodiscard]] bool linked(const Host& caller) const {
    return hosts[0].neighbors.find(caller.neighbors.self()) != nullptr;
  }

  void run_for(Duration span) {
    for (const Instant end = now + span; now < end; now += 100ms) {
      for (Host& host : hosts) {
        host.passes.set_credentials(ticket::PublicKeys{.passes = key.channel},
                                    host.pass ? &*host.pass : nullptr, clock());
        host.neighbors.tick(now);
        if (&host == &hosts[0]) host.passes.tick(now);
        transmit(host);
      }
    }
  }
  // While trackers are up, and these callers reach them.
  void renew_for(Duration span, std::vector<std::size_t> callers) {
    for (callers.push_back(0); span > 0s; span -= ticket::kRenewal) {
      for (const std::size_t index : callers) renew(hosts[index], index + 1);
      run_for(ticket::kRenewal);
    }
  }

  const EventKey key = lab::stand_in_crypto().event_key({});
  ticket::Signer signer;
  std::uint8_t generations = 0;
  std::deque<Host> hosts;
  Instant now;
  int passes_to_lose = 0;

 private:
  [[nodiscard]] EventTime clock() const { return kStart + now.time_since_epoch(); }

  void transmit(Host& host) {
    std::array<std::uint8_t, kMaxDatagram> buffer;
    while (const auto sent = host.neighbors.poll_transmit(now, buffer)) deliver(host, *sent, buffer);
    while (const Neighbor* to = host.neighbors.next_to_tell(now, {})) {
      Writer out = Neighborhood::begin(now, buffer);
      host.passes.write(*to, out);
      out.bytes(host.neighbors.take_notes(*to));
      const Transmit sent = host.neighbors.finish(now, *to, buffer, out);
      if (&host == &hosts[0] || out.size() == wire::kStampBytes || passes_to_lose-- <= 0)
        deliver(host, sent, buffer);
    }
  }
  void deliver(const Host& from, const Transmit& sent, ByteSpan buffer) {
    Host& to = hosts[sent.to.port - 1];
    wire::Packet packet;
    const Neighbor* sender = to.neighbors.receive(now, {from.address, buffer.first(sent.size), now}, packet);
    if (sender != nullptr && to.passes.admit(now, *sender, packet)) ++to.heard;
  }
};

TEST_F(Passes, TheFirstDatagramOfALinkCounts) {
  Host& caller = call(2);
  while (!linked(caller)) run_for(1ms);
  EXPECT_EQ(hosts[0].heard, 1);
  run_for(5s);
  EXPECT_TRUE(linked(caller));
}

TEST_F(Passes, OneThatIsLostIsAskedFor) {
  passes_to_lose = 2;
  Host& caller = call(2);
  run_for(5s);
  EXPECT_TRUE(linked(caller));
}

TEST_F(Passes, NothingCountsWithoutOneForTheCallersOwnKey) {
  call(2).pass.reset();
  call(3).pass = hosts[0].pass;
  Host& forger = call(4);
  forger.pass =
      ticket::sign_pass(lab::stand_in_crypto(), {lab::stand_in_crypto().event_key({99}), signer.certificate},
                        forger.neighbors.self(), {4, kStart, kStart + 1h});
  run_for(1s);
  EXPECT_EQ(hosts[0].neighbors.size(), 3);
  run_for(2s);
  EXPECT_EQ(hosts[0].neighbors.size(), 0);
  EXPECT_EQ(hosts[0].heard, 0);
}

TEST_F(Passes, OneSeatIsOneNeighbor) {
  Host& first = call(2);
  run_for(1s);
  Host& second = call(2);
  run_for(3s);
  EXPECT_TRUE(linked(first));
  EXPECT_FALSE(linked(second));
}

TEST_F(Passes, EndWithTheirTickets) {
  Host& caller = call(2, 10s);
  run_for(9s);
  EXPECT_TRUE(linked(caller));
  run_for(2s);
  EXPECT_FALSE(linked(caller));
}

TEST_F(Passes, GoStaleWhileOthersAreRenewed) {
  Host& renewing = call(2);
  Host& replaced = call(3);
  renew_for(225s, {1});
  EXPECT_TRUE(linked(renewing));
  EXPECT_FALSE(linked(replaced));
}

TEST_F(Passes, OutlastAnyOutageOfTheTrackersAndTheRushAfterIt) {
  Host& caller = call(2);
  run_for(20min);
  renew(hosts[0], 1);
  run_for(40s);
  renew_for(3min, {1});
  EXPECT_TRUE(linked(caller));
}

TEST_F(Passes, OutlastAnOutageInWhichATrackerIsBackNowAndThenForAMoment) {
  Host& unlucky = call(2);
  for (int returns = 0; returns < 3; ++returns) {
    run_for(100s);
    renew(hosts[0], 1);
  }
  run_for(5min);
  EXPECT_TRUE(linked(unlucky));
}

TEST_F(Passes, AKeyThatTheOriginHasNotCertifiedCountsForNothing) {
  const EventKey own = lab::stand_in_crypto().event_key({99});
  sign_for_good(call(2), {own, ticket::certify(lab::stand_in_crypto(), own, {own.channel, kStart + 1s})});
  run_for(3s);
  EXPECT_EQ(hosts[0].neighbors.size(), 0);
  EXPECT_EQ(hosts[0].heard, 0);
}

TEST_F(Passes, OfARevokedServerGoStaleWhateverTimeTheyName) {
  Host& honest = call(2);
  Host& guest = call(3);
  Host& server = call(4);
  for (Host* each : {&guest, &server}) sign_for_good(*each, signer);
  renew_for(90s, {1});
  ASSERT_TRUE(linked(guest));

  const ticket::Signer kept = revoke();
  sign_for_good(server, signer);
  renew_for(225s, {1});
  EXPECT_TRUE(linked(honest));
  EXPECT_TRUE(linked(server));
  EXPECT_FALSE(linked(guest));

  // Nor does the next revocation give them a new lease.
  revoke();
  renew(hosts[0], 1);
  Host& late = call(5);
  sign_for_good(late, kept);
  run_for(3s);
  EXPECT_FALSE(linked(late));
}

TEST_F(Passes, OfBothGenerationsCountWhileTheAudienceRenews) {
  Host& behind = call(2);
  run_for(1s);
  revoke();
  Host& ahead = call(3);
  run_for(40s);
  EXPECT_TRUE(linked(ahead));
  EXPECT_TRUE(linked(behind));
}

TEST_F(Passes, AJoinerOfTheNewGenerationAcceptsThoseWhoHaveNotRenewedYet) {
  now += 1s;
  const ticket::Signer old = revoke();
  renew(hosts[0], 1);
  signer = old;
  Host& caller = call(2);
  run_for(40s);
  EXPECT_TRUE(linked(caller));
}

TEST_F(Passes, OutlastARevocationWhileTheTrackersAreDown) {
  Host& caller = call(2);
  run_for(1s);
  revoke();
  sign_for_good(hosts[0], signer);
  run_for(20min);
  EXPECT_TRUE(linked(caller));
}

}  // namespace
}  // namespace mixcast
