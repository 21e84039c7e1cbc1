#include <gmock/gmock.h>

#include "tests/support/known_issue.h"
#include "tests/tracker/harness.h"

namespace mixcast::tracker_test {
namespace {

using namespace tracking;

Bytes encoded(const World& world, const Message& message) {
  Bytes bytes(kMaxDatagram);
  bytes.resize(encode(world.key().channel, message, bytes));
  return bytes;
}

// A host that speaks to tracker 0 by hand.
struct Attacker {
  World& world;
  Host& host = world.add_host();

  void send(const Message& message) {
    world.inject({host.contact.address, world.tracker(0).contact.address, encoded(world, message)});
  }
  Cookie fetch_cookie() {
    Cookie cookie;
    world.wiretap = [&](const Packet& packet) {
      if (packet.to == host.contact.address)
        cookie = std::get<Reply>(*decode(world.key().channel, packet.bytes)).cookie;
    };
    send(Request{});
    world.run_for(1us);
    world.wiretap = nullptr;
    return cookie;
  }
};

std::vector<Packet> record(World& world, const std::function<void()>& story) {
  std::vector<Packet> packets;
  world.wiretap = [&](const Packet& packet) { packets.push_back(packet); };
  story();
  world.wiretap = nullptr;
  return packets;
}

TEST(Attack, AnUnprovenAddressGetsNoMoreThanItSentAndLeavesNoTrace) {
  World world(1);
  world.start_event();
  world.add_audience(30);
  world.add_audience(30, {.nat = NatKind::kPortRestricted});
  const TrackerStats before = world.tracker(0).tracker->stats();
  Attacker attacker{world};
  const Cookie borrowed = Attacker{world}.fetch_cookie();

  for (const Message& message : {Message{Request{.cookie = borrowed, .wants_candidates = true}},
                                 {Request{.wants_candidates = true, .padded = true}},
                                 {Announce{}}}) {
    attacker.host.inbox.clear();
    attacker.send(message);
    world.run_for(1s);
    ASSERT_EQ(attacker.host.inbox.size(), 1);
    EXPECT_LE(attacker.host.inbox[0].bytes.size(), encoded(world, message).size());
  }
  EXPECT_EQ(world.tracker(0).tracker->stats().introductions, before.introductions);
  EXPECT_EQ(world.tracker(0).tracker->stats().joins, before.joins);
}

TEST(Attack, TheLargestAnswerFitsInThePadding) {
  const Address v6 = *Address::parse("[2001:db8::1]:7000");
  const Batch batch{std::vector(kMaxCandidates, Contact{v6}), std::vector(kMaxStrangers, v6)};
  const Reply reply{.time = kEpoch, .seen_as = v6, .beacon = SignedBeacon{}, .origin = v6, .batch = batch};
  const World world;
  const auto decoded = decode(world.key().channel, encoded(world, reply));
  EXPECT_EQ(std::get<Reply>(decoded.value()).batch->candidates, batch.candidates);
}

TEST(Attack, ReplayedAnnouncementsMoveNeitherTheOriginNorTheClock) {
  World world(1);
  const Host& origin = world.start_event();
  auto packets = record(world, [&] { world.run_for(1s); });
  std::erase_if(packets, [&](const Packet& packet) { return packet.from != origin.contact.address; });
  world.run_for(5s);

  const Host& attacker = world.add_host();
  for (const Packet& packet : packets) {
    world.inject(packet);
    world.inject({attacker.contact.address, packet.to, packet.bytes});
  }
  const Host& joiner = world.add_viewer({.delay = 1ms});
  world.run_until([&] { return !joiner.batches.empty(); });
  EXPECT_EQ(world.tracker(0).tracker->stats().dropped, 2 * packets.size());
  EXPECT_EQ(joiner.viewer->origin(), origin.contact);
  EXPECT_LT(std::chrono::abs(world.event_time(joiner) - world.event_time(origin)), 2ms);
}

TEST(Attack, AnotherKeyCannotAnnounceOrBeRetold) {
  World world(1);
  const Host& origin = world.start_event();
  Attacker attacker{world};
  const Cookie cookie = attacker.fetch_cookie();
  const EventKey wrong = real_crypto().event_key(Seed{8});
  const SignedBeacon beacon = sign_beacon(real_crypto(), wrong, {*origin.origin->first_segment() + 1000});
  attacker.send(
      Announce{.signed_claim = sign_claim(real_crypto(), wrong, {.cookie = cookie, .beacon = beacon})});
  attacker.send(Request{.cookie = cookie, .retelling = Retelling{beacon, kEpoch}});

  const Host& joiner = world.add_viewer();
  world.run_for(40ms);
  EXPECT_EQ(joiner.viewer->origin(), origin.contact);
}

TEST(Attack, ForgedAnnouncementsDoNotKeepTheOriginOut) {
  const EventKey key = real_crypto().event_key(Seed{7});
  const auto claim_by = [&](const EventKey& signer) {
    return sign_claim(real_crypto(), signer,
                      {.time = kEpoch, .beacon = sign_beacon(real_crypto(), signer, {1})});
  };
  OriginRecord record{Instant{}, real_crypto(), key.channel, kEpoch};
  const SignedClaim forged = claim_by(real_crypto().event_key(Seed{8}));
  for (std::uint32_t n = 0; n < 2000; ++n)
    ASSERT_FALSE(record.accept({.from = Address::v4(n % 16, 1)}, forged, {}));
  EXPECT_TRUE(record.accept({.from = Address::v4(99, 1)}, claim_by(key), {}));
}

TEST(Attack, AFalseRetellingCannotSetTheNextRunBackOrFarAhead) {
  World world(1);
  Host& origin = world.start_event();
  const SignedBeacon beacon =
      sign_beacon(real_crypto(), world.key(), *world.add_audience(1)[0]->viewer->beacon());
  world.kill(origin);
  world.restart_trackers(-1h);
  world.run_for(3s);
  Attacker attacker{world};
  const Cookie cookie = attacker.fetch_cookie();
  attacker.send(Request{.cookie = cookie, .retelling = Retelling{beacon, kEpoch + 10'000h}});
  attacker.send(Request{.cookie = cookie, .retelling = Retelling{beacon, kEpoch}});

  const Host& next = world.start_event();
  EXPECT_NEAR(to_seconds(world.event_time(next) - kEpoch), 6.6, 0.2);
}

TEST(Attack, AViewerDropsReplayedAndForgedAnswers) {
  World world(1);
  world.start_event();
  Host* viewer = nullptr;
  auto packets = record(world, [&] { viewer = world.add_audience(1)[0]; });
  std::erase_if(packets, [&](const Packet& packet) { return packet.to != viewer->contact.address; });
  const Address tracker = world.tracker(0).contact.address;
  packets.push_back({tracker, viewer->contact.address, encoded(world, Introduce{.token = 1})});
  viewer->batches.clear();

  for (const Packet& packet : packets) world.inject(packet);
  world.run_for(1ms);
  EXPECT_EQ(viewer->viewer->dropped(), packets.size());
  EXPECT_TRUE(viewer->batches.empty());
  EXPECT_TRUE(viewer->callers.empty());
}

TEST(Attack, AMemberCannotTurnTheTrackerIntoAFloodOfIntroductions) {
  World world(1);
  world.start_event();
  world.add_audience(40, {.nat = NatKind::kPortRestricted});
  Attacker attacker{world};
  const Cookie cookie = attacker.fetch_cookie();
  const std::uint64_t before = world.tracker(0).tracker->stats().introductions;
  for (int i = 0; i < 100; ++i) attacker.send(Request{.cookie = cookie, .wants_candidates = true});
  world.run_for(50ms);
  EXPECT_LE(world.tracker(0).tracker->stats().introductions - before, kMaxCandidates);
}

TEST(Attack, AMinorityOfBoastersDoesNotMoveTheMedianUpload) {
  Census census;
  for (int i = 0; i < 51; ++i) census.add({.receiving = true, .upload_capacity = Rate::kbps(3020)});
  for (int i = 0; i < 49; ++i) census.add({.receiving = true, .upload_capacity = Rate::kbps(UINT32_MAX)});
  EXPECT_EQ(census.summary(100, 0).upload_median, Rate::kbps(3000));
}

TEST(Attack, ManyIdentitiesAtOneAddressFillNeitherTheTableNorTheCandidates) {
  World world(1);
  world.start_event();
  world.add_audience(40);
  Attacker attacker{world};
  for (std::uint16_t port = 1; port <= 1200; ++port) {
    attacker.host.contact.address.port = port;
    attacker.send(
        Request{.cookie = attacker.fetch_cookie(), .presence = {.receiving = true, .spare_lanes = 99}});
  }
  world.run_for(1ms);
  EXPECT_EQ(world.tracker(0).tracker->audience().viewers, 40 + 1000);
  EXPECT_EQ(world.tracker(0).tracker->audience().receiving, 40 + 8);

  Host& joiner = world.add_viewer();
  world.run_for(200ms);
  ASSERT_FALSE(joiner.batches.empty());
  for (const Candidates& batch : joiner.batches) {
    const auto hostile = [&](const Contact& contact) {
      return contact.address.ip == attacker.host.contact.address.ip;
    };
    EXPECT_LE(std::ranges::count_if(batch.contacts, hostile), 3);
    EXPECT_GE(batch.contacts.size(), 7);
  }
}

TEST(Attack, NorDoHundredsOfAddressesKeepJoinersFromTheAudience) {
  World world(1);
  world.start_event();
  const std::vector<Host*> audience = world.add_audience(40);
  for (int site = 0; site < 300; ++site) {
    Attacker attacker{world};
    for (std::uint16_t port = 1; port <= 10; ++port) {
      attacker.host.contact.address.port = port;
      attacker.send(Request{.cookie = attacker.fetch_cookie(),
                            .reach = Reach::kOpen,
                            .presence = {.receiving = true, .spare_lanes = 99}});
    }
  }
  std::vector<Host*> joiners;
  for (int n = 0; n < 10; ++n) joiners.push_back(&world.add_viewer());
  world.run_for(200ms);

  const auto has_the_stream = [&](const Contact& contact) {
    return std::ranges::count(audience, contact, &Host::contact) > 0;
  };
  int eclipsed = 0;
  for (const Host* joiner : joiners) {
    ASSERT_FALSE(joiner->batches.empty());
    eclipsed += std::ranges::none_of(joiner->batches, [&](const Candidates& batch) {
      return std::ranges::any_of(batch.contacts, has_the_stream);
    });
  }
  known_issue([&] { EXPECT_EQ(eclipsed, 0); });
}

TEST(Attack, OneAddressCannotMakeAGoodShowLookBad) {
  for (const Presence& lie :
       {Presence{.waiting = true, .shed = true}, {.receiving = true, .on_time_share = 0}}) {
    World world(1);
    world.start_event();
    world.add_audience(12);
    Attacker attacker{world};
    for (std::uint16_t port = 1; port <= 900; ++port) {
      attacker.host.contact.address.port = port;
      attacker.send(Request{.cookie = attacker.fetch_cookie(), .presence = lie});
    }
    world.run_for(1ms);
    EXPECT_NEAR(world.tracker(0).tracker->audience().served_share(), 12.0 / 13, 0.001);
    EXPECT_LE(world.tracker(0).tracker->audience().shed, 8);
  }
}

TEST(Attack, RequestsDrawOnlyTheirShareOfAnOriginsUplinkAndOthersStillJoin) {
  constexpr Rate kUplink = Rate::kbps(10'000);
  for (const int sites : {1, 16}) {
    World world(1, {.budget = std::make_shared<AnswerBudget>(kUplink)});
    world.start_event();
    world.add_audience(8);
    std::vector<std::pair<Attacker, Cookie>> members;
    for (int site = 0; site < sites; ++site) {
      Attacker attacker{world};
      members.emplace_back(attacker, attacker.fetch_cookie());
    }
    const auto flood = [&](Duration span) {
      for (int n = 0; n < span / 250us; ++n, world.run_for(250us)) {
        auto& [attacker, cookie] = members[n % sites];
        attacker.send(Request{.cookie = cookie, .wants_candidates = true});
        attacker.send(Request{.wants_candidates = true, .padded = true});
      }
    };
    flood(2s);
    const std::int64_t before = world.tracker(0).bytes_sent;
    const Host& joiner = world.add_viewer();
    flood(2s);
    EXPECT_LE(world.tracker(0).bytes_sent - before, kUplink.bytes_in(2s) / 4) << sites;
    EXPECT_FALSE(joiner.batches.empty()) << sites;
    EXPECT_TRUE(joiner.retries.empty()) << sites;
  }
}

TEST(Attack, ForgedRequestsFarBelowTheLinesRateKeepNoJoinerOut) {
  World world(1, {.budget = std::make_shared<AnswerBudget>(Rate::kbps(10'000))});
  world.start_event();
  Tracker& tracker = *world.tracker(0).tracker;
  Bytes request = encoded(world, Request{.wants_candidates = true, .padded = true});
  const auto is_answered = [&](std::uint32_t ip) {
    world.run_for(1ms);
    const Instant now = world.clock_of(world.tracker(0));
    tracker.handle_datagram(now, {Address::v4(ip, 1), request, now});
    std::array<std::uint8_t, kMaxDatagram> buffer;
    return tracker.poll_transmit(now, buffer).has_value();
  };
  ASSERT_TRUE(is_answered(1));
  int answered = 0;
  for (std::uint32_t ip = 2; ip < 3002; ++ip) answered += is_answered(ip) ? 1 : 0;
  EXPECT_EQ(answered, 3000);
}

// Short requests draw most for their size, and padded ones draw on the reserve too.
TEST(Attack, ViewersJoinInAForgedFloodOfEightTenthsOfTheLine) {
  constexpr Rate kUplink = Rate::kbps(10'000);
  for (const bool padded : {false, true}) {
    World world(1, {.budget = std::make_shared<AnswerBudget>(kUplink)});
    world.start_event();
    world.add_audience(8);
    Tracker& tracker = *world.tracker(0).tracker;
    Bytes request = encoded(world, Request{.wants_candidates = true, .padded = padded});
    const Duration gap = (kUplink * 0.8).time_for(std::ssize(request) + 28);
    std::uint32_t ip = 0x0b000000;
    std::int64_t drawn = 0;
    const auto flood = [&](Duration span) {
      for (int n = 0; n < span / gap; ++n, world.run_for(gap)) {
        const Instant now = world.clock_of(world.tracker(0));
        tracker.handle_datagram(now, {Address::v4(++ip, 1), request, now});
        std::array<std::uint8_t, kMaxDatagram> buffer;
        while (const auto answer = tracker.poll_transmit(now, buffer)) drawn += answer->size + 28;
      }
    };
    flood(2s);
    drawn = 0;
    for (int n = 0; n < 10; ++n) {
      const Host& joiner = world.add_viewer();
      flood(100ms);
      EXPECT_FALSE(joiner.batches.empty()) << padded;
    }
    EXPECT_LE(drawn, kUplink.bytes_in(1s) / 5);
  }
}

TEST(Attack, ForgedKnocksDoNotMakeAGuardedViewerPassForOpen) {
  World world(1);
  world.start_event();
  Host& viewer = *world.add_audience(1, {.nat = NatKind::kPortRestricted})[0];
  ASSERT_EQ(viewer.viewer->reach(), Reach::kGuarded);
  for (const PeerId caller : {PeerId{1}, PeerId{2}})
    world.inject({world.tracker(0).contact.address, viewer.contact.address, encoded(world, Knock{caller})});
  world.run_for(100ms);
  EXPECT_EQ(viewer.viewer->reach(), Reach::kGuarded);
}

TEST(Attack, AnswersThatCannotLeaveDoNotPileUp) {
  const ChannelId channel{};
  Tracker tracker{Instant{}, real_crypto(), {.channel = channel}, {}};
  Bytes buffer(kMaxDatagram);
  Bytes request(tracking::kPaddedBytes);
  request.resize(tracking::encode(channel, tracking::Request{}, request));
  for (std::uint32_t i = 0; i < 100'000; ++i)
    tracker.handle_datagram(Instant{}, {Address::v4(0x0b000000 + i, 7000), request, Instant{}});

  int answers = 0;
  while (tracker.poll_transmit(Instant{}, buffer)) ++answers;
  EXPECT_EQ(answers, 65'536);
}

TEST(Attack, TruncatedDatagramsAndOtherVersionsAndChannelsDoNotParse) {
  World world;
  const auto packets = record(world, [&] {
    world.start_event();
    world.add_audience(3);
  });
  const ChannelId& channel = world.key().channel;
  for (Packet packet : packets) {
    ASSERT_TRUE(is_tracker_datagram(packet.bytes));
    ASSERT_EQ(encoded(world, decode(channel, packet.bytes).value()), packet.bytes);
    for (std::size_t size = 0; size < packet.bytes.size(); ++size) {
      ASSERT_FALSE(decode(channel, ByteView{packet.bytes}.first(size)));
    }
    ASSERT_FALSE(decode(ChannelId{}, packet.bytes));
    ++packet.bytes[1];
    ASSERT_FALSE(decode(channel, packet.bytes));
  }
}

}  // namespace
}  // namespace mixcast::tracker_test
