#include <gmock/gmock.h>

#include "tests/tracker/harness.h"

namespace mixcast::tracker_test {
namespace {

using namespace tracking;
using testing::Each;
using testing::ElementsAre;

class Spread : public testing::Test {
 protected:
  static constexpr int kTrackers = 4;

  explicit Spread(OriginOptions options = {}) : origin(world.add_origin(options)) { world.run_for(500ms); }

  // Like a real one, it has another port at each tracker.
  Host& join(int home, const std::string& ticket = {}) {
    Host& host = world.add_browser(home, {.nat = NatKind::kSymmetric}, ticket);
    world.call(host, [&](Instant) { host.viewer->set_presence({.receiving = true, .spare_lanes = 6}); });
    fed.push_back(&host);
    return host;
  }
  void run_for(Duration span) {
    for (; span > 0ms; span -= 100ms) {
      for (Host* host : fed) world.call(*host, [&](Instant now) { host->viewer->note_birth(now, {}); });
      world.run_for(100ms);
    }
  }
  std::vector<int> on_each(const std::function<int(const Tracker&)>& figure) {
    std::vector<int> figures;
    for (int i = 0; i < kTrackers; ++i) {
      if (world.tracker(i).tracker) figures.push_back(figure(*world.tracker(i).tracker));
    }
    return figures;
  }
  std::vector<int> census() {
    return on_each([](const Tracker& tracker) { return tracker.audience().receiving; });
  }
  std::vector<int> at_home() {
    return on_each(
        [](const Tracker& each) { return each.stats().browsers - each.stats().browsers_elsewhere; });
  }
  Verdict verdict_on(const Host& subject, Host& asker) {
    world.call(asker, [&](Instant) { asker.viewer->state({.dealings = {{subject.contact.id}}}); });
    run_for(100ms);
    return asker.verdicts.back().peers.at(0);
  }

  World world{kTrackers};
  Host& origin;
  std::vector<Host*> fed;
};

TEST_F(Spread, ABrowserTalksToOneTrackerAndAllCountIt) {
  std::set<Address> asked;
  world.wiretap = [&](const Packet& packet) {
    if (packet.from.browser) asked.insert(packet.to);
  };
  Host& browser = join(2);
  run_for(1min);
  EXPECT_THAT(asked, ElementsAre(world.tracker(2).contact.address));
  EXPECT_THAT(census(), Each(1));
  world.call(browser, [&](Instant now) { browser.viewer->leave(now); });
  run_for(100ms);
  EXPECT_THAT(census(), Each(0));
}

TEST_F(Spread, TheBrowsersOfALostTrackerSpreadOverTheRestAndAreNeverMiscounted) {
  for (int i = 0; i < 60; ++i) join(0);
  run_for(3s);
  world.kill(world.tracker(0));
  for (int second = 0; second < 30; ++second) {
    run_for(1s);
    ASSERT_THAT(census(), Each(60)) << second;
  }
  EXPECT_THAT(at_home(), Each(testing::Ge(10)));
}

TEST_F(Spread, ATrackerThatComesBackEmptyLearnsTheAudienceFromTheOthers) {
  for (int i = 0; i < 9; ++i) join(i % 3);
  run_for(3s);
  world.restart_tracker(3);
  run_for(7s);
  EXPECT_THAT(census(), Each(9));
}

TEST_F(Spread, ATrackerThatWasPausedDoesNotClaimTheBrowsersThatHaveLeftIt) {
  join(0);
  run_for(1s);
  Host& paused = world.tracker(0);
  const Instant paused_at = world.clock_of(paused);
  auto tracker = std::move(paused.tracker);
  run_for(9s);
  paused.tracker = std::move(tracker);
  for (Packet& packet : paused.inbox) {
    if (!packet.from.browser) continue;
    world.call(paused, [&](Instant now) {
      paused.tracker->handle_datagram(now, {packet.from, packet.bytes, paused_at + 6s});
    });
  }
  run_for(100ms);
  const std::vector<int> homes = at_home();
  EXPECT_EQ(homes[1] + homes[2] + homes[3], 1);
}

TEST_F(Spread, AJoinerWhoseTrackerIsGoneLosesASecond) {
  join(1);
  world.kill(world.tracker(0));
  Host& joiner = world.add_browser(0);
  EXPECT_LT(world.run_until([&] { return !joiner.batches.empty(); }), 1200ms);
}

TEST_F(Spread, OneLostRequestMovesNobody) {
  Host& browser = join(1);
  run_for(1s);
  browser.line.cut = true;
  const auto sent = browser.bytes_sent;
  world.run_until([&] { return browser.bytes_sent > sent; });
  browser.line.cut = false;
  run_for(3s);
  EXPECT_THAT(at_home(), ElementsAre(0, 1, 0, 0));
}

TEST_F(Spread, ABrowserWithoutTheStreamTriesAnotherTrackerEverMoreRarely) {
  Host& browser = world.add_browser(1);
  std::vector<Address> homes;
  world.wiretap = [&](const Packet& packet) {
    if (packet.from == browser.contact.address && (homes.empty() || homes.back() != packet.to))
      homes.push_back(packet.to);
  };
  run_for(11s);
  EXPECT_THAT(homes, testing::Contains(testing::Ne(world.tracker(1).contact.address)));
  run_for(2min);
  EXPECT_LE(homes.size(), 6);
}

TEST_F(Spread, AMoveToATrackerThatIsGoneIsGivenUp) {
  for (const int gone : {0, 2, 3}) world.kill(world.tracker(gone));
  Host& browser = world.add_browser(1);
  run_for(11s);
  fed.push_back(&browser);
  run_for(10s);
  std::set<Address> asked;
  world.wiretap = [&](const Packet& packet) {
    if (packet.from.browser) asked.insert(packet.to);
  };
  run_for(20s);
  EXPECT_THAT(asked, ElementsAre(world.tracker(1).contact.address));
}

TEST_F(Spread, ABrowserIsOfferedIntroducedAndSignaledThroughAnyTracker) {
  Host& callee = join(1);
  run_for(1s);
  Host& caller = join(2);
  run_for(1s);
  const auto offered = std::ranges::find(caller.batches.back().contacts, callee.contact.id, &Contact::id);
  ASSERT_NE(offered, caller.batches.back().contacts.end());

  std::vector<Address> senders;
  const Bytes signal{0x11, 1, 2, 3};
  world.wiretap = [&](const Packet& packet) {
    if (packet.to == offered->address && packet.bytes == signal) senders.push_back(packet.from);
  };
  Host& tracker = world.tracker(2);
  world.call(tracker, [&](Instant now) { tracker.tracker->forward(now, offered->address, signal); });
  run_for(100ms);
  EXPECT_THAT(senders, ElementsAre(world.tracker(1).contact.address));

  // Only one that knows that it is open is sent to browsers.
  world.kill(world.tracker(0));
  Host& native = world.add_viewer();
  world.add_audience(5);
  for (int i = 0; i < 8; ++i) {
    callee.callers.clear();
    world.ask(native);
    run_for(100ms);
    EXPECT_THAT(callee.callers, testing::Contains(native.contact));
  }
}

TEST_F(Spread, EveryLedgerHearsEveryBrowserAlsoAfterAMove) {
  for (int i = 0; i < 8; ++i) join(i % kTrackers);
  Host& giver = join(0);
  Host& taker = join(0);
  const auto state_for = [&](Duration span) {
    for (; span > 0ms; span -= 2s) {
      for (Host* host : fed) {
        Statement statement{.sources = {{{giver.contact.id, 1}}}, .dealings = {{taker.contact.id, 500ms}}};
        world.call(*host, [&](Instant) { host->viewer->state(statement); });
      }
      run_for(2s);
    }
  };
  state_for(20s);
  for (int i = 0; i < kTrackers; ++i) {
    EXPECT_GE(verdict_on(giver, *fed[i]).given, 9);
    EXPECT_TRUE(verdict_on(taker, *fed[i]).overdrawn);
  }
  world.kill(world.tracker(0));
  state_for(14s);
  EXPECT_FALSE(verdict_on(taker, *fed[1]).unheard);
}

TEST_F(Spread, OneBrowserCannotMakeItsTrackerFloodTheSiblings) {
  Host& flooder = join(0);
  run_for(1s);
  int copies = 0;
  world.wiretap = [&](const Packet& packet) {
    copies +=
        packet.from == world.tracker(0).contact.address && packet.to == world.tracker(1).contact.address;
  };
  for (int i = 0; i < 5000; ++i) world.call(flooder, [&](Instant) { flooder.viewer->state({}); });
  run_for(100ms);
  EXPECT_LE(copies, 1001);
  join(0);
  run_for(100ms);
  EXPECT_THAT(on_each([](const Tracker& each) { return each.stats().browsers; }), Each(2));
}

TEST_F(Spread, ACopyOrAnErrandWithoutTheSecretDoesNothing) {
  Host& stranger = world.add_host();
  Host& victim = world.add_host({.browser = true});
  for (const Message& message :
       {Message{Copy{.browser = victim.contact.address, .request = Request{}, .heartbeat = 6s}},
        Message{Errand{.browser = victim.contact.address, .message = {0x11}}}}) {
    Bytes bytes(kMaxDatagram);
    bytes.resize(encode(world.key().channel, message, bytes));
    world.inject({stranger.contact.address, world.tracker(0).contact.address, bytes});
  }
  run_for(100ms);
  EXPECT_EQ(world.tracker(0).tracker->audience().viewers, 0);
  EXPECT_THAT(victim.inbox, testing::IsEmpty());
}

// There each port is a site of its own.
TEST(Roster, FollowsABrowserOnLoopback) {
  Roster roster{Random{1}, 10};
  for (const std::uint16_t port : {1, 2, 1}) {
    const Address from{Address::loopback(port).ip, port, true};
    roster.follow(from, 7);
    EXPECT_EQ(Roster::site_members(roster.hear(Instant{}, from, {.token = 7}, 1s)), 1);
    EXPECT_EQ(roster.size(), 1);
  }
}

class SpreadTickets : public Spread {
 protected:
  SpreadTickets() : Spread({.tickets = true}) { run_for(10s); }  // The trackers have caught up.

  static bool has_pass(const Host& host) { return host.viewer->wallet().pass() != nullptr; }

  const std::string ticket =
      ticket::write_ticket(real_crypto(), ticket::own_issuer(real_crypto(), world.key()), world.key().channel,
                           {"ada", kEpoch + 1h});
};

TEST_F(SpreadTickets, ASeatIsTakenAtEveryTrackerAndMovesWithItsHolder) {
  Host& first = join(0, ticket);
  run_for(1s);
  Host& second = join(1, ticket);
  run_for(1s);
  world.kill(world.tracker(0));
  for (int i = 0; i < 60; ++i) {
    run_for(1s);
    ASSERT_TRUE(has_pass(first) && !first.viewer->wallet().flaw()) << i;
    ASSERT_EQ(second.viewer->wallet().flaw(), ticket::Flaw::kInUse) << i;
  }
  world.call(first, [&](Instant now) { first.viewer->leave(now); });
  run_for(6s);
  EXPECT_TRUE(has_pass(second));
}

TEST_F(SpreadTickets, ATrackerThatComesBackEmptyGivesAwayNoSeatThatIsTaken) {
  Host& first = world.add_viewer({}, ticket);
  world.call(first, [&](Instant) { first.viewer->set_presence({.receiving = true}); });
  run_for(1s);
  world.restart_tracker(1);
  run_for(500ms);
  Host& second = world.add_browser(1, {}, ticket);
  for (int i = 0; i < 30; ++i) {
    run_for(1s);
    ASSERT_TRUE(has_pass(first) && !has_pass(second)) << i;
  }
}

TEST_F(SpreadTickets, OfTwoThatAreSeatedAtTheSameMomentOneStays) {
  Host& first = join(0, ticket);
  Host& second = join(1, ticket);
  run_for(8s);
  for (int i = 0; i < 60; ++i) {
    run_for(1s);
    ASSERT_NE(has_pass(first), has_pass(second)) << i;
  }
}

}  // namespace
}  // namespace mixcast::tracker_test
