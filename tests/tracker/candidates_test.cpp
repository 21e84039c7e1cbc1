#include <gmock/gmock.h>

#include "edge/tracker/roster.h"
#include "tests/tracker/harness.h"

namespace mixcast::tracker_test {
namespace {

using testing::Contains;
using testing::Not;

// The share of candidates, over many requests, for which `test` holds.
double share_offered(World& world, Host& asker, const std::function<bool(const Host&)>& test) {
  int offered = 0;
  int passed = 0;
  for (int i = 0; i < 30; ++i) {
    for (const Contact& contact : world.ask(asker)) {
      ++offered;
      passed += test(world.host_at(contact.address));
    }
  }
  return static_cast<double>(passed) / offered;
}

TEST(Candidates, AreMostlyNearButNotAll) {
  World world;
  world.start_event();
  Host& asker = *world.add_audience(60, {.delay = 40ms})[0];
  world.add_audience(140, {.delay = 10ms});
  const double near = share_offered(world, asker, [](const Host& host) { return host.line.delay == 40ms; });
  EXPECT_GT(near, 0.6);
  EXPECT_LT(near, 0.9);
}

TEST(Candidates, HaveTheStreamAndMostlySpareUpload) {
  World world;
  world.start_event();
  Host& asker = *world.add_audience(12, {.delay = 10ms}, {.receiving = false, .spare_lanes = 6})[0];
  world.add_audience(100, {.delay = 11ms}, {.receiving = true});
  world.add_audience(30, {.delay = 12ms});
  EXPECT_EQ(share_offered(world, asker, [](const Host& host) { return host.line.delay == 10ms; }), 0);
  EXPECT_GT(share_offered(world, asker, [](const Host& host) { return host.line.delay == 12ms; }), 0.75);
}

TEST(Candidates, ThoseWhoWaitTakeNoMoreThanTheirShare) {
  World world;
  world.start_event();
  Host& asker = *world.add_audience(30, {.delay = 10ms}, {.receiving = false, .spare_lanes = 6})[0];
  world.add_audience(100, {.delay = 11ms}, {.receiving = true});
  world.add_audience(30, {.delay = 12ms});
  const double waiting =
      share_offered(world, asker, [](const Host& host) { return host.line.delay == 10ms; });
  const double spare = share_offered(world, asker, [](const Host& host) { return host.line.delay == 12ms; });
  EXPECT_LE(waiting, 0.1);
  EXPECT_GT(spare / (1 - waiting), 0.75);
}

TEST(Candidates, ACrowdThatWaitsIsIntroducedToItselfButNotOnlyToItself) {
  World world;
  world.start_event();
  Host& asker = *world.add_audience(200, {.delay = 10ms}, {.receiving = false})[0];
  world.add_audience(31, {.delay = 12ms});
  const double waiting =
      share_offered(world, asker, [](const Host& host) { return host.line.delay == 10ms; });
  EXPECT_GT(waiting, 0.5);
  EXPECT_LE(waiting, 0.7);
}

TEST(Candidates, ACrowdDoesNotFlockToOneSpareLane) {
  World world(1);
  world.start_event();
  const auto crowd = world.add_audience(200, {}, {.receiving = true});
  const Host& lone = *world.add_audience(1, {}, {.receiving = true, .spare_lanes = 1})[0];
  int offers = 0;
  for (int i = 0; i < 40; ++i) offers += std::ranges::count(world.ask(*crowd[i]), lone.contact);
  EXPECT_GE(offers, 1);
  EXPECT_LE(offers, 10);
}

TEST(Candidates, CrashedViewersAgeOutAndLeaversGoAtOnce) {
  World world;
  world.start_event();
  const auto audience = world.add_audience(4);
  world.call(*audience[1], [&](Instant now) { audience[1]->viewer->leave(now); });
  world.kill(*audience[2]);
  world.run_for(50ms);
  EXPECT_THAT(world.ask(*audience[0]), Not(Contains(audience[1]->contact)));
  EXPECT_EQ(audience[1]->viewer->next_wakeup(), kNever);

  world.run_for(2500ms);
  EXPECT_THAT(world.ask(*audience[0]), Not(Contains(audience[2]->contact)));
  EXPECT_THAT(world.ask(*audience[0]), Contains(audience[3]->contact));
  world.run_for(5s);
  EXPECT_EQ(world.tracker(0).tracker->audience().viewers, 2);
}

TEST(Candidates, IncludeTheOriginWhileItHasSpareLanesAndElseRarely) {
  World world(1);
  Host& origin = world.start_event();
  const auto audience = world.add_audience(100);
  const auto offers = [&] {
    for (Host* host : audience) {
      host->batches.clear();
      world.call(*host, [&](Instant now) { host->viewer->want_candidates(now); });
    }
    world.run_for(1s);
    return std::ranges::count_if(
        audience, [&](const Host* host) { return host->batches.at(0).contacts[0] == origin.contact; });
  };
  EXPECT_LE(offers(), 2);
  origin.origin->set_spare_lanes(40);
  world.run_for(2s);
  EXPECT_GE(offers(), 40);
}

class MixedHomes : public testing::Test {
 protected:
  MixedHomes() {
    world.start_event();
    for (int round = 0; round < 10; ++round) {
      for (const NatKind nat : {NatKind::kNone, NatKind::kPortRestricted, NatKind::kSymmetric}) {
        std::ranges::copy(world.add_audience(5, {.nat = nat}), std::back_inserter(homes[nat]));
      }
    }
  }

  double share_believing(NatKind nat, Reach reach) {
    const auto believes = [&](const Host* host) { return host->viewer->reach() == reach; };
    return static_cast<double>(std::ranges::count_if(homes[nat], believes)) / homes[nat].size();
  }

  World world;
  std::map<NatKind, std::vector<Host*>> homes;
};

TEST_F(MixedHomes, ViewersFindOutTheirNat) {
  EXPECT_GT(share_believing(NatKind::kNone, Reach::kOpen), 0.7);
  EXPECT_EQ(share_believing(NatKind::kPortRestricted, Reach::kGuarded), 1);
  EXPECT_EQ(share_believing(NatKind::kSymmetric, Reach::kSymmetric), 1);
}

// In a crowd, all who could reach only open hosts piled up at the few that were known.
TEST(Candidates, AnOpenHostIsOfferedAsSuchOnceTwoOthersHaveJoined) {
  World world;
  world.start_event();
  world.add_audience(100, {.nat = NatKind::kPortRestricted});
  const Host& open = *world.add_audience(1)[0];
  for (int i = 0; i < 2; ++i) {
    world.run_for(100ms);
    world.add_viewer({.nat = NatKind::kPortRestricted});
  }
  world.run_for(100ms);
  const Host& joiner = world.add_viewer();
  world.run_for(50ms);
  EXPECT_THAT(joiner.batches.at(0).contacts, Contains(open.contact));
}

TEST(Candidates, AJoinerKnocksAtThreeDifferentStrangers) {
  World world{1};  // Each tracker names its own.
  world.start_event();
  world.add_audience(3, {.nat = NatKind::kPortRestricted});
  std::map<Address, std::set<Address>> sent_to;
  world.wiretap = [&](const Packet& packet) { sent_to[packet.from].insert(packet.to); };
  for (const Host* joiner : world.add_audience(10, {.nat = NatKind::kPortRestricted})) {
    const auto is_viewer = [&](const Address& to) { return world.host_at(to).viewer != nullptr; };
    EXPECT_EQ(std::ranges::count_if(sent_to[joiner->contact.address], is_viewer), 3);
  }
}

// Its first echo leaves before it knows, and brings hosts that it cannot reach.
TEST_F(MixedHomes, ASymmetricJoinerAsksForOpenHostsAsSoonAsItKnows) {
  world.tracker(1).line.delay += 5ms;
  const Host& joiner = world.add_viewer({.nat = NatKind::kSymmetric});
  world.run_for(150ms);
  const auto is_open = [&](const Contact& each) {
    return world.host_at(each.address).line.nat == NatKind::kNone;
  };
  EXPECT_EQ(std::ranges::count_if(joiner.batches.back().contacts, is_open), tracking::kMaxCandidates);
}

TEST_F(MixedHomes, OnlyReachablePairsAreMade) {
  const auto has_nat = [](const Host& host) { return host.line.nat != NatKind::kNone; };
  const auto symmetric = [](const Host& host) { return host.line.nat == NatKind::kSymmetric; };
  EXPECT_EQ(share_offered(world, *homes[NatKind::kSymmetric][0], has_nat), 0);
  EXPECT_EQ(share_offered(world, *homes[NatKind::kPortRestricted][0], symmetric), 0);
}

// Their tables of links were full of joiners, so that those who can reach nobody else found no room.
TEST(Candidates, AFewOpenHostsAreNotTheFirstAnswerToEveryone) {
  const auto first_answer = [](int open, int guarded) {
    World world(1);
    world.start_event();
    world.add_audience(open);
    world.add_audience(guarded, {.nat = NatKind::kPortRestricted});
    const Host& joiner = world.add_viewer();
    world.run_for(1s);
    return joiner.batches.at(0).contacts.size();
  };
  EXPECT_LE(first_answer(30, 170), 4);
  EXPECT_GE(first_answer(200, 0), 8);
}

TEST_F(MixedHomes, BrowsersMeetEachOtherAndOpenHostsOnly) {
  Host& browser = *world.add_audience(40, {.browser = true})[0];
  const auto is_browser = [](const Host& host) { return host.line.browser; };
  const auto has_nat = [](const Host& host) { return host.line.nat != NatKind::kNone; };
  EXPECT_EQ(world.tracker(0).tracker->stats().browsers, 40);
  EXPECT_GT(share_offered(world, browser, is_browser), 0.2);
  EXPECT_EQ(share_offered(world, browser, has_nat), 0);
  EXPECT_EQ(share_offered(world, *homes[NatKind::kPortRestricted][0], is_browser), 0);
  for (const Contact& contact : world.ask(browser))
    EXPECT_EQ(contact.address.browser, is_browser(world.host_at(contact.address)));
}

// Like a symmetric NAT, a browser shows each tracker another port.
TEST_F(MixedHomes, ABrowserJudgesItsNatByItsCalls) {
  Host& browser = world.add_viewer({.nat = NatKind::kSymmetric, .browser = true});
  browser.viewer->set_reaches_browsers(true);
  world.run_for(1s);
  EXPECT_EQ(browser.viewer->reach(), Reach::kGuarded);
}

TEST_F(MixedHomes, ABrowserThatReachesNoOtherIsSentToOpenHostsAndOfferedToNobody) {
  const auto browsers = world.add_audience(200, {.browser = true});
  for (Host* browser : std::span{browsers}.subspan(20))
    world.call(*browser, [&](Instant) { browser->viewer->set_reaches_browsers(false); });
  world.run_for(8s);
  const auto is_browser = [](const Host& host) { return host.line.browser; };
  const auto secluded = [](const Host& host) {
    return host.viewer && host.viewer->reach() == Reach::kSymmetric;
  };
  EXPECT_LE(share_offered(world, *browsers[20], is_browser), 0.15);
  EXPECT_EQ(share_offered(world, *browsers[0], secluded), 0);
}

TEST_F(MixedHomes, ABrowserThatReachesNoOtherGetsItsOpenHostsInTheFirstAnswer) {
  world.add_audience(400, {.browser = true});
  world.run_for(8s);
  const auto first_batch = [&](bool reaches_browsers) {
    Host& joiner = world.add_viewer({.cut = true, .browser = true});  // Until its channel opens.
    joiner.viewer->set_reaches_browsers(reaches_browsers);
    world.run_for(300ms);
    joiner.line.cut = false;
    world.run_for(1s);
    return joiner.batches.front().contacts.size();
  };
  EXPECT_LE(first_batch(true), 3);
  EXPECT_GE(first_batch(false), 8);
}

TEST(Browsers, MakeFewerStatementsThanNativeViewers) {
  EXPECT_EQ(tracking::Load::statement_period(1000, 0), tracking::Load::heartbeat(1000));
  EXPECT_EQ(tracking::Load::statement_period(1000, 1000), tracking::Load::browser_heartbeat(1000));
}

TEST(Browsers, ACrowdIsSentToFewOthersAndDoesNotAskAgainWhileItCallsThem) {
  World world(1);
  world.start_event();
  const auto crowd = world.add_audience(200, {.browser = true});
  Host& last = *crowd.back();
  for (int i = 0; i < 10; ++i) {
    world.call(last, [&](Instant now) { last.viewer->want_candidates(now); });
    world.run_for(20ms);
  }
  EXPECT_LE(last.batches.size(), 2);
  EXPECT_LE(last.batches.back().contacts.size(), 3);
  EXPECT_THAT(crowd.front()->callers, testing::IsEmpty());
  world.run_for(6s);
  EXPECT_EQ(world.ask(*crowd.front()).size(), tracking::kMaxCandidates);
}

TEST_F(MixedHomes, EveryCandidateBehindANatIsToldToPunch) {
  const Host& joiner = world.add_viewer({.nat = NatKind::kPortRestricted});
  world.run_for(61ms);
  ASSERT_EQ(joiner.batches.size(), 2);
  int behind_nat = 0;
  for (const Candidates& batch : joiner.batches) {
    for (const Contact& contact : batch.contacts) {
      const Host& candidate = world.host_at(contact.address);
      if (candidate.line.nat == NatKind::kNone) continue;
      ++behind_nat;
      EXPECT_THAT(candidate.callers, Contains(joiner.contact));
    }
  }
  EXPECT_GT(behind_nat, 0);
}

TEST(Audience, IsSummedUpForTheOriginDespiteLiars) {
  World world;
  const Host& origin = world.start_event();
  world.add_audience(5, {}, {});
  world.add_audience(80, {}, {true, 1, Rate::kbps(4000), Rate::kbps(3000), 300ms, 1});
  world.add_audience(19, {}, {true, 1, Rate::kbps(2000), Rate::kbps(1000), 700ms, 1});
  world.add_audience(1, {}, {true, 1 << 30, Rate::kbps(1e12), Rate::kbps(-5), 1000h, -7});

  const AudienceSummary audience = origin.origin->audience(world.clock_of(origin)).value();
  EXPECT_EQ(audience.viewers, 105);
  EXPECT_EQ(audience.receiving, 100);
  EXPECT_EQ(audience.decode_age_p50, 300ms);
  EXPECT_EQ(audience.decode_age_p99, 700ms);
  EXPECT_NEAR(audience.on_time_share, 0.99, 0.001);
  EXPECT_EQ(audience.upload_capacity, Rate::kbps(80 * 4000 + 19 * 2000 + 100'000));
  EXPECT_EQ(audience.upload_used, Rate::kbps(80 * 3000 + 19 * 1000));
}

}  // namespace
}  // namespace mixcast::tracker_test
