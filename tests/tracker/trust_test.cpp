// What trackers and relays are trusted with.

#include <gtest/gtest.h>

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

bool can_let_a_stranger_in(const ticket::Secrets* secrets, const Host& origin) {
  constexpr PeerId kStranger{666};
  return secrets != nullptr &&
         ticket::is_authentic(real_crypto(), origin.origin->ticket_keys()->passes, kStranger,
                              ticket::sign_pass(real_crypto(), secrets->passes(), kStranger, {}));
}

// It answers the origin before the tracker does, with a key of its own.
bool path_can_let_a_stranger_in(World& world, const Host& origin) {
  world.run_for(1s);
  EXPECT_TRUE(origin.origin->first_segment());

  const Key secret{6};
  std::optional<ticket::Secrets> stolen;
  world.wiretap = [&](const Packet& packet) {
    const Message message = decode(world.key().channel, packet.bytes).value();
    const auto* announce = std::get_if<Announce>(&message);
    if (announce == nullptr || stolen) return;
    if (announce->secrets)
      stolen =
          ticket::Secrets::unwrap(real_crypto(), secret, *announce->secrets, *origin.origin->ticket_keys());
    const Status status{.token = announce->token,
                        .sent_us = announce->sent_us,
                        .accepted = true,
                        .key = real_crypto().public_key(secret)};
    world.inject({packet.to, packet.from, encoded(world, status)});
  };
  world.run_for(1s);
  world.wiretap = nullptr;
  return can_let_a_stranger_in(stolen ? &*stolen : nullptr, origin);
}

std::string relays_ticket(const World& world, const std::string& subject) {
  return ticket::write_ticket(real_crypto(), world.key(), world.key().channel, {subject, kEpoch + 1h, true});
}

TEST(Trust, WhoeverReadsATrackersPathCannotLetAnyoneIn) {
  World world(1);
  const bool can = path_can_let_a_stranger_in(world, world.add_origin({.tickets = true}));
  known_issue([&] { EXPECT_FALSE(can); });
}

TEST(Trust, OnlyAPartnersTrackerCanReadTheSecretsThatAreSentToIt) {
  World world(1, {.secret = ticket::own_trackers_secret(real_crypto(), World{1}.key())});
  EXPECT_FALSE(
      path_can_let_a_stranger_in(world, world.add_origin({.tickets = true, .trackers_are_partners = true})));
  const Host& relay = world.add_viewer({}, relays_ticket(world, "oslo"));
  world.run_for(1s);
  EXPECT_NE(relay.viewer->wallet().pass(), nullptr);
}

TEST(Trust, ARevokedEdgeHasNoSecretsOfTheNextRun) {
  World world(1);
  Host& origin = world.add_origin({.tickets = true});
  const Host& revoked = world.add_viewer({}, relays_ticket(world, "oslo"));
  const Host& good = world.add_viewer({}, relays_ticket(world, "rome"));
  world.run_for(2s);
  const ticket::Secrets kept = *revoked.viewer->wallet().secrets();
  world.restart_origin(origin, {.tickets = true});
  origin.origin->set_revoked_edges({tag_of_edge(real_crypto(), "oslo")});
  world.run_for(10s);

  EXPECT_FALSE(can_let_a_stranger_in(&kept, origin));
  EXPECT_FALSE(can_let_a_stranger_in(revoked.viewer->wallet().secrets(), origin));
  EXPECT_TRUE(can_let_a_stranger_in(good.viewer->wallet().secrets(), origin));
}

TEST(Trust, TheSecretsThatFollowARevocationLeaveASeatWithItsHolder) {
  World world(1);
  Host& origin = world.add_origin({.tickets = true});
  const std::string ticket =
      ticket::write_ticket(real_crypto(), ticket::own_issuer(real_crypto(), world.key()), world.key().channel,
                           {"ada", kEpoch + 1h});
  const Host& holder = world.add_viewer({}, ticket);
  world.run_for(2s);
  world.restart_origin(origin, {.tickets = true});
  origin.origin->set_revoked_edges({1});
  world.run_for(200ms);
  const Host& second = world.add_viewer({}, ticket);
  world.run_for(30s);

  EXPECT_NE(holder.viewer->wallet().pass(), nullptr);
  EXPECT_EQ(second.viewer->wallet().pass(), nullptr);
}

TEST(Trust, AStandbyKeepsTheSecretsOfTheEventThatIsOnAir) {
  World world(1);
  Host& primary = world.add_origin({.tickets = true});
  const Host& standby = world.add_origin({.tickets = true, .elected = true});
  world.run_for(2s);
  for (Announcer* each : {primary.origin.get(), standby.origin.get()}) each->set_revoked_edges({1});
  EXPECT_EQ(standby.origin->ticket_keys(), primary.origin->ticket_keys());

  world.call(primary,
             [&](Instant now) { primary.origin->end_event(now, *primary.origin->first_segment() + 1); });
  world.run_for(1s);
  standby.origin->set_revoked_edges({1});
  EXPECT_NE(standby.origin->ticket_keys(), primary.origin->ticket_keys());
  EXPECT_EQ(standby.origin->ticket_rule(), primary.origin->ticket_rule());
}

TEST(Trust, NorCanARelay) {
  World world(1);
  const Host& origin = world.add_origin({.tickets = true});
  const Host& relay =
      world.add_viewer({}, ticket::write_ticket(real_crypto(), ticket::own_issuer(real_crypto(), world.key()),
                                                world.key().channel,
                                                {.seat = "relay", .expires = kEpoch + 1h, .relay = true}));
  world.run_for(2s);
  ASSERT_NE(relay.viewer->wallet().pass(), nullptr);

  known_issue([&] { EXPECT_FALSE(can_let_a_stranger_in(relay.viewer->wallet().secrets(), origin)); });
}

// A relay answers its guests in the same way.
TEST(Trust, AJoinerCannotBeToldOfAnEarlierEvent) {
  World world(1);
  Host& origin = world.start_event();
  const SignedBeacon rehearsal =
      sign_beacon(real_crypto(), world.key(), *world.add_audience(1)[0]->viewer->beacon());
  const EventTime then = world.event_time(origin);
  world.run_for(1min);
  world.restart_origin(origin, {});
  world.run_for(3s);
  ASSERT_GT(origin.origin->first_segment(), rehearsal.beacon.first_segment);

  world.wiretap = [&](const Packet& packet) {
    const Message message = decode(world.key().channel, packet.bytes).value();
    const auto* request = std::get_if<Request>(&message);
    if (request == nullptr) return;
    const Reply reply{.token = request->token,
                      .sent_us = request->sent_us,
                      .edition = edition_of(rehearsal),
                      .proven = true,
                      .time = then,
                      .beacon = rehearsal};
    world.inject({packet.to, packet.from, encoded(world, reply)});
  };
  const Host& joiner = world.add_viewer();
  world.run_for(3s);

  known_issue([&] { EXPECT_FALSE(joiner.viewer->beacon() == rehearsal.beacon); });
}

}  // namespace
}  // namespace mixcast::tracker_test
