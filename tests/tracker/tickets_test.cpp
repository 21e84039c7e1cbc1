#include <gmock/gmock.h>

#include "tests/support/known_issue.h"
#include "tests/tracker/harness.h"

namespace mixcast::tracker_test {
namespace {

using ticket::Flaw;

class Tickets : public testing::Test {
 protected:
  Tickets() { world.run_for(1s); }

  [[nodiscard]] std::string ticket_of(const std::string& seat, Duration valid = 1h) const {
    return ticket::write_ticket(real_crypto(), ticket::own_issuer(real_crypto(), world.key()),
                                world.key().channel, {seat, kEpoch + valid});
  }
  Host& join(const std::string& ticket, Line line = {}) {
    Host& host = world.add_viewer(line, ticket);
    world.run_for(1s);
    return host;
  }
  void receive(Host& host) {
    world.call(host, [&](Instant) { host.viewer->set_presence({.receiving = true}); });
  }
  tracking::Reply exchange(const Host& host, const tracking::Request& request, int tracker = 0) {
    Bytes bytes(kMaxDatagram);
    bytes.resize(encode(world.key().channel, request, bytes));
    world.inject({host.contact.address, world.tracker(tracker).contact.address, bytes});
    world.run_for(100ms);
    return std::get<tracking::Reply>(tracking::decode(world.key().channel, host.inbox.back().bytes).value());
  }
  static bool has_pass(const Host& host) { return host.viewer->wallet().pass() != nullptr; }
  static std::optional<Flaw> flaw_of(const Host& host) { return host.viewer->wallet().flaw(); }
  static EventTime issued(const Host& host) {
    return ticket::read_pass(*host.viewer->wallet().pass()).issued;
  }

  World world;
  Host& origin = world.add_origin({.tickets = true});
};

TEST_F(Tickets, ThePassComesWithTheAnswerToTheEcho) {
  Host& viewer = world.add_viewer({}, ticket_of("ada"));
  EXPECT_LT(world.run_until([&] { return has_pass(viewer); }), 2.5 * 40ms);
  const Key key = origin.origin->ticket_keys()->passes;
  EXPECT_TRUE(ticket::is_authentic(real_crypto(), key, viewer.contact.id, *viewer.viewer->wallet().pass()));
  EXPECT_FALSE(ticket::is_authentic(real_crypto(), key, PeerId{1}, *viewer.viewer->wallet().pass()));
}

TEST_F(Tickets, TheSafetyNetsFolderComesWithThePassAndNobodyOnThePathCanReadIt) {
  Bytes seen;
  world.wiretap = [&](const Packet& packet) {
    seen.insert(seen.end(), packet.bytes.begin(), packet.bytes.end());
  };
  Host& viewer = join(ticket_of("ada"));
  const auto secrets =
      world.tracker(0).tracker->event_state(world.clock_of(world.tracker(0)))->secrets.value();
  const Tag first = secrets.net_folder(real_crypto(), issued(viewer));
  EXPECT_EQ(viewer.viewer->wallet().net_folder(), first);
  EXPECT_TRUE(std::ranges::search(seen, first).empty());

  world.run_for(100s);
  EXPECT_NE(viewer.viewer->wallet().net_folder(), first);
  EXPECT_EQ(viewer.viewer->wallet().net_folder(), secrets.net_folder(real_crypto(), issued(viewer)));
}

TEST_F(Tickets, NobodyOnThePathCanReadOrReplayOne) {
  const std::string ticket = ticket_of("ada");
  std::vector<Packet> seen;
  world.wiretap = [&](const Packet& packet) { seen.push_back(packet); };
  join(ticket);
  world.wiretap = nullptr;
  Host& thief = world.add_host();
  const auto send = [&](const tracking::Request& request) { return exchange(thief, request); };

  int envelopes = 0;
  for (const Packet& packet : seen) {
    EXPECT_THAT(std::string(packet.bytes.begin(), packet.bytes.end()),
                testing::Not(testing::HasSubstr(ticket.substr(40, 20))));
    auto message = tracking::decode(world.key().channel, packet.bytes).value();
    auto* request = std::get_if<tracking::Request>(&message);
    if (request == nullptr || !request->ticket) continue;
    ++envelopes;
    request->cookie = send(*request).cookie;
    EXPECT_EQ(send(*request).flaw, Flaw::kMissing);
  }
  EXPECT_EQ(envelopes, 2);
}

TEST_F(Tickets, WithoutAGoodOneAViewerIsToldWhyAndOfferedToNobody) {
  const std::string forged =
      ticket::write_ticket(real_crypto(), world.key(), world.key().channel, {"eve", kEpoch + 1h});
  EXPECT_EQ(flaw_of(join("")), Flaw::kMissing);
  EXPECT_EQ(flaw_of(join("x.y")), Flaw::kMalformed);
  EXPECT_EQ(flaw_of(join(std::string(2000, 'x'))), Flaw::kMalformed);
  EXPECT_EQ(flaw_of(join(forged)), Flaw::kForged);
  EXPECT_EQ(flaw_of(join(ticket_of("ada", 0s))), Flaw::kExpired);
  EXPECT_EQ(world.tracker(0).tracker->audience().viewers, 0);
}

TEST_F(Tickets, NoViewerIsNamedToAHostThatHasShownNone) {
  for (int i = 0; i < 8; ++i) receive(join(ticket_of(std::to_string(i))));
  const Host& stranger = world.add_host();
  tracking::Request request;
  request.padded = request.wants_candidates = true;
  const tracking::Reply first = exchange(stranger, request);
  EXPECT_THAT(first.batch.value().strangers, testing::IsEmpty());
  for (const Contact& named : first.batch->candidates) EXPECT_EQ(named.address, origin.contact.address);
  request.cookie = first.cookie;
  EXPECT_FALSE(exchange(stranger, request).batch);
}

TEST_F(Tickets, AHolderStillLearnsFromTheNextJoinersThatItIsOpen) {
  Host& first = join(ticket_of("ada"));
  receive(first);
  for (const char* seat : {"bob", "cy"}) join(ticket_of(seat));
  EXPECT_EQ(first.viewer->reach(), Reach::kOpen);
}

TEST_F(Tickets, AViewerThatIsStartedAgainAndAgainAfterTheEndGetsIntoTheNextEventAtOnce) {
  world.run_for(2s);
  world.call(origin,
             [&](Instant now) { origin.origin->end_event(now, *origin.origin->first_segment() + 1); });
  world.run_for(1s);
  for (int starts = 0; starts < 20; ++starts) {
    Host& viewer = join(ticket_of("ada"));
    EXPECT_TRUE(viewer.viewer->beacon()->end);
    EXPECT_EQ(flaw_of(viewer), std::nullopt);
    EXPECT_FALSE(has_pass(viewer));
    world.call(viewer, [&](Instant now) { viewer.viewer->leave(now); });
    world.run_for(1s);
  }
  Host& viewer = join(ticket_of("ada"));
  world.restart_origin(origin, {.tickets = true});
  EXPECT_LT(world.run_until([&] { return has_pass(viewer); }), 3s);
}

TEST_F(Tickets, OneServesTheNextViewerOnlyWhenTheFirstHasGone) {
  Host& first = join(ticket_of("ada"));
  receive(first);
  Host& second = join(ticket_of("ada", 2h));
  world.run_for(20s);
  EXPECT_TRUE(has_pass(first));
  EXPECT_FALSE(has_pass(second));
  EXPECT_EQ(flaw_of(second), Flaw::kInUse);

  world.kill(first);
  EXPECT_LT(world.run_until([&] { return has_pass(second); }, 20s), 15s);
}

TEST_F(Tickets, ARestartedTrackerDoesNotLetASecondViewerIn) {
  Host& first = join(ticket_of("ada"));
  receive(first);
  Host& second = join(ticket_of("ada"));
  first.line.cut = true;
  world.restart_tracker(0);
  EXPECT_EQ(world.run_until([&] { return has_pass(second); }, 3s), 3s);
  first.line.cut = false;
  EXPECT_EQ(world.run_until([&] { return has_pass(second) || !has_pass(first); }, 30s), 30s);
}

TEST_F(Tickets, AHolderThatWasReplacedStandsBackThoughOneTrackerIsDown) {
  Host& first = join(ticket_of("ada"));
  receive(first);
  Host& second = join(ticket_of("ada"));
  world.kill(world.tracker(1));
  first.line.cut = true;
  ASSERT_LT(world.run_until([&] { return has_pass(second); }, 20s), 20s);
  receive(second);
  known_issue([&] { EXPECT_FALSE(has_pass(first)) << "It cannot know, while it hears no tracker."; });

  first.line.cut = false;
  world.run_for(3s);
  EXPECT_EQ(flaw_of(first), Flaw::kInUse);
  EXPECT_EQ(world.run_until([&] { return has_pass(first) || !has_pass(second); }, 20s), 20s);
}

TEST_F(Tickets, AndDoesNotGoOnWithItsOldPassWhenAllAreDown) {
  Host& first = join(ticket_of("ada"));
  Host& second = join(ticket_of("ada"));
  first.line.cut = true;
  ASSERT_LT(world.run_until([&] { return has_pass(second); }, 20s), 20s);
  receive(second);
  first.line.cut = false;
  world.run_for(3s);
  for (const int tracker : {0, 1}) world.kill(world.tracker(tracker));
  EXPECT_EQ(world.run_until([&] { return has_pass(first) || !has_pass(second); }, 20s), 20s);

  world.kill(second);
  world.restart_tracker(0);
  EXPECT_LT(world.run_until([&] { return has_pass(first); }), 5s);
}

TEST_F(Tickets, OneCanBeHandedOnAtOnceButNotAgainAndAgain) {
  int passes = 0;
  for (int i = 0; i < 10; ++i) {
    Host& viewer = join(ticket_of("ada"));
    passes += has_pass(viewer) ? 1 : 0;
    world.call(viewer, [&](Instant now) { viewer.viewer->leave(now); });
    world.run_for(100ms);
  }
  EXPECT_EQ(passes, 5);
}

TEST_F(Tickets, OneIdMayMoveButDoesNotLetManyAddressesIn) {
  const std::string ticket = ticket_of("ada");
  world.run_for(1s);
  int admitted = 0;
  for (int i = 0; i < 20; ++i) {
    Host& host = world.add_host();
    tracking::Request request{.id = PeerId{7}};
    request.cookie = exchange(host, request).cookie;
    request.ticket = ticket::seal(real_crypto(), Key{1}, origin.origin->ticket_keys()->envelopes,
                                  request.cookie.mac, bytes_of(ticket));
    admitted += exchange(host, request).refusal == tracking::Refusal::kNone ? 1 : 0;
  }
  EXPECT_EQ(admitted, 5);
}

TEST_F(Tickets, NorDoesItIfEachAddressLeavesWithItsPass) {
  const std::string ticket = ticket_of("ada");
  world.run_for(1s);
  int passes = 0;
  for (int i = 0; i < 20; ++i) {
    Host& host = world.add_host();
    tracking::Request request{.id = PeerId{7}, .wants_pass = true};
    request.cookie = exchange(host, request).cookie;
    request.ticket = ticket::seal(real_crypto(), Key{1}, origin.origin->ticket_keys()->envelopes,
                                  request.cookie.mac, bytes_of(ticket));
    passes += exchange(host, request).pass ? 1 : 0;
    exchange(host, {.cookie = request.cookie, .leaving = true});
  }
  EXPECT_EQ(passes, 5);
}

// As a page does that falls back to the WebSocket whenever UDP fails.
TEST_F(Tickets, ItsHolderMayGoBackAndForthBetweenTwoAddresses) {
  const std::string ticket = ticket_of("ada");
  world.run_for(1s);
  const std::array hosts{&world.add_host(), &world.add_host()};
  for (int i = 0; i < 20; ++i) {
    const Host& host = *hosts[i % 2];
    tracking::Request request{.id = PeerId{7}};
    request.cookie = exchange(host, request).cookie;
    request.ticket = ticket::seal(real_crypto(), Key{1}, origin.origin->ticket_keys()->envelopes,
                                  request.cookie.mac, bytes_of(ticket));
    ASSERT_EQ(exchange(host, request).refusal, tracking::Refusal::kNone) << i;
  }
}

// To the tracker they look like the holder above. They have one key, and so could also copy one pass.
TEST_F(Tickets, TwoThatShareAKeyCannotKeepTakingTurns) {
  const std::string ticket = ticket_of("ada");
  world.run_for(1s);
  const std::array hosts{&world.add_host(), &world.add_host()};
  std::array<int, 2> passes{};
  for (int turn = 0; turn < 10; ++turn, world.run_for(ticket::kRenewal / 2)) {
    const Host& host = *hosts[turn % 2];
    tracking::Request request{.id = PeerId{7}, .wants_pass = true};
    request.cookie = exchange(host, request).cookie;
    request.ticket = ticket::seal(real_crypto(), Key{1}, origin.origin->ticket_keys()->envelopes,
                                  request.cookie.mac, bytes_of(ticket));
    passes[turn % 2] += exchange(host, request).pass ? 1 : 0;
  }
  ASSERT_GT(passes[0], 0);
  known_issue([&] { EXPECT_LT(passes[0] + passes[1], 10) << "Both had a fresh pass all the time."; });
}

TEST_F(Tickets, OneTicketDoesNotLetInAViewerAtEachTracker) {
  const std::string ticket = ticket_of("ada");
  world.run_for(1s);
  int passes = 0;
  for (const int tracker : {0, 1}) {
    Host& host = world.add_host();
    tracking::Request request{.id = static_cast<PeerId>(7 + tracker), .wants_pass = true};
    request.cookie = exchange(host, request, tracker).cookie;
    request.ticket = ticket::seal(real_crypto(), Key{1}, origin.origin->ticket_keys()->envelopes,
                                  request.cookie.mac, bytes_of(ticket));
    passes += exchange(host, request, tracker).pass ? 1 : 0;
  }
  ASSERT_GT(passes, 0);
  known_issue([&] { EXPECT_EQ(passes, 1); });
}

TEST_F(Tickets, AViewerThatLeavesIsNotToldThatItsTicketIsInUse) {
  Host& viewer = join(ticket_of("ada"));
  receive(viewer);
  world.call(viewer, [&](Instant now) { viewer.viewer->leave(now); });
  world.run_for(100ms);
  EXPECT_EQ(flaw_of(viewer), std::nullopt);
}

TEST_F(Tickets, PassesAreRenewedThroughRestartsUntilTheTicketExpires) {
  Host& viewer = join(ticket_of("ada", 2min));
  const EventTime first = issued(viewer);
  world.restart_trackers();
  world.restart_origin(origin, {.tickets = true});
  world.run_for(1min);
  EXPECT_GT(issued(viewer), first + 40s);
  EXPECT_EQ(flaw_of(viewer), std::nullopt);
  world.run_for(65s);
  EXPECT_EQ(flaw_of(viewer), Flaw::kExpired);
}

// So it says why the picture has stopped, and takes no more from a safety net.
TEST_F(Tickets, AViewerThatHearsNoTrackerKnowsThatItsTicketHasExpired) {
  Host& viewer = join(ticket_of("ada", 30s));
  for (const int tracker : {0, 1}) world.tracker(tracker).line.cut = true;
  world.run_for(25s);
  EXPECT_EQ(flaw_of(viewer), std::nullopt);
  world.run_for(10s);
  EXPECT_EQ(flaw_of(viewer), Flaw::kExpired);
}

TEST_F(Tickets, ViewersFollowAnEventThatTurnsThemOffAndOn) {
  Host& without = join("");
  Host& with = join(ticket_of("ada"));
  world.restart_origin(origin, {});
  world.run_for(7s);
  EXPECT_EQ(flaw_of(without), std::nullopt);
  EXPECT_FALSE(without.batches.empty());
  world.restart_origin(origin, {.tickets = true});
  world.run_for(4s);
  EXPECT_EQ(flaw_of(without), Flaw::kMissing);
  EXPECT_TRUE(has_pass(with));
}

}  // namespace
}  // namespace mixcast::tracker_test
