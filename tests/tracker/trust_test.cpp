// What trackers and relays are trusted with.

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

bool can_let_a_stranger_in(const ticket::Secrets* secrets, const Host& origin) {
  constexpr PeerId kStranger{666};
  return secrets != nullptr &&
         ticket::is_authentic(real_crypto(), origin.origin->ticket_keys()->passes, kStranger,
                              ticket::sign_pass(real_crypto(), secrets->passes(), kStranger, {}));
}

// Neighbors let the passes of an earlier generation go stale.
bool can_keep_a_stranger_in(const ticket::Secrets* secrets, const Host& origin) {
  return can_let_a_stranger_in(secrets, origin) &&
         secrets->passes().certificate == origin.origin->pass()->certificate;
}

// It answers the origin before the tracker does, with a key of its own.
bool path_can_let_a_stranger_in(World& world, const Host& origin, std::optional<Vouch> vouch = {}) {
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
                        .key = real_crypto().public_key(secret),
                        .vouch = vouch};
    world.inject({packet.to, packet.from, encoded(world, status)});
  };
  world.run_for(10s);
  world.wiretap = nullptr;
  return can_let_a_stranger_in(stolen ? &*stolen : nullptr, origin);
}

std::string relays_ticket(const World& world, const std::string& subject) {
  return ticket::write_ticket(real_crypto(), world.key(), world.key().channel, {subject, kEpoch + 1h, true});
}

TEST(Trust, WhoeverReadsATrackersPathCannotLetAnyoneIn) {
  World world(1);
  EXPECT_FALSE(path_can_let_a_stranger_in(world, world.add_origin({.tickets = true})));
}

EdgeCredential credential(const std::string& name, Duration valid = 1h) {
  return *EdgeCredential::issue(real_crypto(), World{1}.key(), name, kEpoch + valid, {5});
}

bool admits(World& world) {
  const Host& relay = world.add_viewer({}, relays_ticket(world, "rome"));
  world.run_for(3s);
  return relay.viewer->wallet().pass() != nullptr;
}

TEST(Trust, WithCredentialsNorCanWhoeverTakesATrackersPlace) {
  World world(1, {.credential = credential("t1")});
  const Host& origin = world.add_origin({.tickets = true, .tracker_credentials = true});
  EXPECT_TRUE(admits(world));
  world.tracker(0).line.cut = true;
  world.kill(world.tracker(0));
  EXPECT_FALSE(path_can_let_a_stranger_in(world, origin));
  EXPECT_FALSE(path_can_let_a_stranger_in(world, origin, vouch_for(real_crypto(), credential("t1"), Key{1})));
  const auto foreign =
      EdgeCredential::issue(real_crypto(), real_crypto().event_key({77}), "t1", kEpoch + 1h, {});
  const Key key = real_crypto().public_key(Key{6});
  EXPECT_FALSE(path_can_let_a_stranger_in(world, origin, vouch_for(real_crypto(), *foreign, key)));
  EXPECT_TRUE(path_can_let_a_stranger_in(world, origin, vouch_for(real_crypto(), credential("t2"), key)));
}

TEST(Trust, ATrackerWhoseCredentialIsMissingExpiredOrRevokedAdmitsNobodyAndIsNamed) {
  for (const auto& held : {std::optional<EdgeCredential>{}, {credential("t1", 0s)}, {credential("oslo")}}) {
    World world(1, {.credential = held});
    const Host& origin = world.add_origin({.tickets = true, .tracker_credentials = true});
    world.run_for(2s);
    origin.origin->set_revoked_edges({tag_of_edge(real_crypto(), "oslo")});
    world.run_for(1s);
    EXPECT_FALSE(admits(world));
    EXPECT_THAT(origin.warnings, testing::Contains(testing::HasSubstr("--credential")));
  }
}

TEST(Trust, ARevocationTakesAllSecretsFromAnEdgeDuringTheRun) {
  World world(2);
  Host& origin = world.add_origin({.tickets = true});
  const Host& revoked = world.add_viewer({}, relays_ticket(world, "oslo"));
  const Host& good = world.add_viewer({}, relays_ticket(world, "rome"));
  const Host& fan =
      world.add_viewer({}, ticket::write_ticket(real_crypto(), ticket::own_issuer(real_crypto(), world.key()),
                                                world.key().channel, {"ada", kEpoch + 1h}));
  world.run_for(3s);
  ASSERT_TRUE(can_keep_a_stranger_in(revoked.viewer->wallet().secrets(), origin));
  origin.origin->set_revoked_edges({tag_of_edge(real_crypto(), "oslo")});
  world.run_for(3s);

  const ticket::Secrets& kept = *revoked.viewer->wallet().secrets();
  const ticket::Secrets& renewed = *good.viewer->wallet().secrets();
  EXPECT_FALSE(can_keep_a_stranger_in(&kept, origin));
  EXPECT_TRUE(can_keep_a_stranger_in(&renewed, origin));
  EXPECT_NE(kept.shared(), renewed.shared());
  EXPECT_EQ(kept.tag_of(real_crypto(), "ada"), renewed.tag_of(real_crypto(), "ada"));
  const ticket::SignedPass& pass = *fan.viewer->wallet().pass();
  EXPECT_EQ(pass.certificate, origin.origin->pass()->certificate);
  EXPECT_NE(fan.viewer->wallet().net_folder(),
            kept.net_folder(real_crypto(), ticket::read_pass(pass).issued));

  // As when the line of an expired credential is removed.
  origin.origin->set_revoked_edges({});
  world.run_for(3s);
  EXPECT_FALSE(can_keep_a_stranger_in(revoked.viewer->wallet().secrets(), origin));
}

TEST(Trust, ASuccessorGoesOnWithTheGenerationOnAirOrBeginsANewOneIfItMissedTheRevocation) {
  for (const bool was_told : {true, false}) {
    World world(1);
    Host& primary = world.add_origin({.tickets = true});
    Host& standby = world.add_origin({.tickets = true, .elected = true});
    const Host& revoked = world.add_viewer({}, relays_ticket(world, "oslo"));
    world.run_for(3s);
    primary.origin->set_revoked_edges({tag_of_edge(real_crypto(), "oslo")});
    if (was_told) standby.origin->set_revoked_edges({tag_of_edge(real_crypto(), "oslo")});
    world.run_for(2s);
    const ticket::Certificate on_air = primary.origin->pass()->certificate;
    world.kill(primary);
    world.call(standby, [&](Instant now) { standby.origin->appoint(now, {.term = 1}); });
    world.run_for(5s);

    ASSERT_TRUE(standby.origin->first_segment());
    EXPECT_EQ(standby.origin->pass()->certificate == on_air, was_told);
    EXPECT_GE(ticket::read_key(standby.origin->pass()->certificate).since, ticket::read_key(on_air).since);
    EXPECT_FALSE(can_keep_a_stranger_in(revoked.viewer->wallet().secrets(), standby));
    EXPECT_TRUE(admits(world));
  }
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
