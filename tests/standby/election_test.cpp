#include "origin/failover/election.h"

#include <gtest/gtest.h>

namespace mixcast::standby {
namespace {

// Two members, their heartbeats, and a register that stands for etcd, in virtual time.
class Electing : public ::testing::Test {
 protected:
  struct Server {
    Server(Instant now, MemberId id, const EventKey& key, int port)
        : id(id),
          address(Address::v4(1, port)),
          partners(key, id, {Address::v4(1, 3 - port)}),
          election(now, id, {static_cast<Term>(port - 1), 2}, false) {}

    [[nodiscard]] bool acts() const { return election.state().role == Role::kActing; }

    MemberId id;
    Address address;
    Partners partners;
    Election election;
    Fitness fitness{.has_room = true, .caught_up = true, .gets_copies = true, .has_clock = true};
    Registrar registrar;
    std::optional<Takeover> takeover;
    bool running = true;
    bool has_input = true;
    bool reaches_etcd = true;
    bool mute = false;
  };

  Electing() {
    b.running = false;
    run_for(1s);
    b.running = true;
    run_for(2s);
    EXPECT_TRUE(a.acts() && !b.acts());
  }

  void run_for(Duration span) {
    for (const Instant until = now + span; now < until; now += 10ms) {
      turn(a, b);
      turn(b, a);
    }
  }

  void turn(Server& self, Server& other) {
    if (!self.running) return;
    if (self.has_input) self.fitness.last_input = now;
    self.fitness.reached_audience = now;
    consult_etcd(self);
    self.election.advance(now, self.registrar, self.partners.all(), self.fitness);
    if (const auto takeover = self.election.take_takeover()) self.takeover = takeover;
    if (self.election.state().role == Role::kDeposed) self.election.step_down(kLast);
    self.partners.set_state(self.election.state());
    std::array<std::uint8_t, kMaxDatagram> buffer;
    while (const auto sent = self.partners.poll_transmit(now, buffer)) {
      if (connected && other.running && !self.mute)
        other.partners.handle_datagram(now, {self.address, ByteSpan{buffer}.first(sent->size), now});
    }
  }

  void consult_etcd(Server& self) {
    const auto call = self.registrar.poll_call(now, self.election.proposal());
    if (!call) return;
    if (self.reaches_etcd && call->swap.revision == record.revision) {
      record = call->swap;
      record.revision = ++revision;
    }
    self.registrar.handle_answer(now, self.reaches_etcd ? Result<Record>{record} : fail("no answer"));
  }

  static constexpr SegmentId kLast = 777;
  Instant now{1h};
  EventKey key = real_crypto().event_key({});
  Server a{now, MemberId{11}, key, 1};
  Server b{now, MemberId{22}, key, 2};
  Record record;
  std::int64_t revision = 0;
  bool connected = true;
};

TEST_F(Electing, TheStandbyReplacesASilentOriginWhichThenStandsBy) {
  a.running = false;
  run_for(600ms);
  ASSERT_TRUE(b.acts());
  EXPECT_EQ(b.takeover->term, 2);
  EXPECT_FALSE(b.takeover->after);

  a.running = true;
  run_for(10s);
  EXPECT_TRUE(a.election.state().ready());
  EXPECT_EQ(record.term, 2);
}

TEST_F(Electing, AnOriginThatThawsAsItIsReplacedIsNotContinued) {
  a.running = false;
  while (!b.election.proposal()) run_for(10ms);
  const Record in_flight = *b.election.proposal();
  b.reaches_etcd = false;
  a.running = true;
  run_for(200ms);
  record = in_flight;
  record.revision = ++revision;
  b.reaches_etcd = true;
  run_for(1s);
  ASSERT_TRUE(b.acts() && !a.acts());
  EXPECT_FALSE(b.takeover->after);
}

TEST_F(Electing, AShortHiccupOrAFrozenStandbyChangesNothing) {
  a.running = false;
  run_for(300ms);
  a.running = true;
  b.running = false;
  run_for(5s);
  b.running = true;
  run_for(5s);
  EXPECT_EQ(record.term, 1);
}

TEST_F(Electing, WithoutEtcdTheOriginGoesOnAndNobodyIsReady) {
  a.reaches_etcd = b.reaches_etcd = false;
  run_for(1min);
  EXPECT_TRUE(a.acts());
  EXPECT_FALSE(b.election.state().ready());
}

TEST_F(Electing, AnEtcdThatComesBackEmptyIsToldTheTermAgain) {
  record = {};
  run_for(5s);
  EXPECT_EQ(record.holder, a.id);
  a.running = false;
  run_for(1s);
  EXPECT_EQ(b.takeover->term, 2);
}

TEST_F(Electing, AnOriginThatIsCutOffGoesOnUntilItHearsOfItsSuccessor) {
  connected = a.reaches_etcd = false;
  run_for(5s);
  EXPECT_TRUE(a.acts() && b.acts());
  connected = true;
  run_for(200ms);
  EXPECT_TRUE(!a.acts() && b.acts());
}

TEST_F(Electing, AStandbyThatWasCutOffDeposesNobody) {
  connected = b.reaches_etcd = false;
  run_for(5s);
  connected = b.reaches_etcd = true;
  run_for(5s);
  EXPECT_EQ(record.term, 1);
}

TEST_F(Electing, TwoThatReachOnlyEtcdDoNotDeposeEachOtherByTurns) {
  connected = false;
  run_for(1min);
  EXPECT_EQ(record.term, 2);
  b.running = false;
  run_for(4s);
  EXPECT_TRUE(a.acts());
}

TEST_F(Electing, ALinkThatFailsOneWayCostsOneTakeoverWhoeverWasHeardLast) {
  for (int round = 0; round < 25; ++round) {
    Server& acting = a.acts() ? a : b;
    (a.acts() ? b : a).running = false;
    run_for(kHeartbeatPeriod + round / 5 * 10ms);
    a.running = b.running = true;
    run_for(1s + round % 5 * 10ms);
    const Term before = record.term;
    acting.mute = true;
    run_for(5s);
    EXPECT_EQ(record.term, before + 1);
    acting.mute = false;
    run_for(1s);
  }
}

TEST_F(Electing, OneThatHasBecomeUnfitWhileEtcdWasSlowDeclinesItsTerm) {
  a.running = false;
  while (!b.election.proposal()) run_for(10ms);
  record = *b.election.proposal();
  record.revision = ++revision;
  b.fitness.has_room = false;
  run_for(5s);
  EXPECT_FALSE(b.acts());
  a.running = true;
  run_for(5s);
  EXPECT_TRUE(a.acts());
}

TEST_F(Electing, AWinnerThatLearnsFromItsPredecessorThatItIsBehindDeclinesItsTerm) {
  a.has_input = false;
  while (b.election.state().role != Role::kElected) run_for(10ms);
  b.fitness.caught_up = false;
  run_for(1s);
  EXPECT_FALSE(b.acts());
  b.fitness.caught_up = true;
  run_for(1s);
  EXPECT_TRUE(b.acts());
}

TEST_F(Electing, AWinnerGoesOnlyByWhatItsPartnersHaveSaidSinceItWon) {
  a = Server{now, MemberId{33}, key, 1};  // It has started again, and nobody acts.
  a.fitness.has_clock = b.fitness.has_clock = false;
  run_for(3s);
  b.fitness.has_clock = true;
  a.running = false;
  while (record.holder != b.id) run_for(10ms);
  run_for(10ms);
  ASSERT_TRUE(b.partners.all()[0].alive(now));
  EXPECT_FALSE(b.acts());
  run_for(kSilence);
  EXPECT_TRUE(b.acts());
}

TEST_F(Electing, TheOneThatHasTheEncoderActs) {
  a.has_input = b.has_input = false;
  run_for(5s);
  a.has_input = b.has_input = true;
  run_for(5s);
  EXPECT_EQ(record.term, 1);

  a.has_input = false;
  run_for(900ms);
  ASSERT_TRUE(b.acts());
  EXPECT_EQ(b.takeover->after, kLast);
}

TEST_F(Electing, AHandoverGoesOnFromTheLastNumberAtEitherServersWish) {
  a.election.ask(Request::kHandOver, now + 3s);
  run_for(2s);
  EXPECT_EQ(b.takeover.value().after, kLast);
  a.election.ask(Request::kHandOver, now + 3s);
  run_for(5s);
  EXPECT_TRUE(a.acts());
  EXPECT_EQ(record.term, 3);
}

TEST_F(Electing, ASuccessorThatNoViewerHasCalledGetsTimeToBeFound) {
  const auto run_with_viewers_at_a = [&](Duration span) {
    for (const Instant until = now + span; now < until; run_for(10ms)) a.fitness.reached_viewers = now;
  };
  run_with_viewers_at_a(10s);
  a.election.ask(Request::kHandOver, now + 1s);
  run_with_viewers_at_a(4s);
  EXPECT_EQ(record.term, 2);
  run_with_viewers_at_a(3s);
  EXPECT_EQ(record.term, 3);
}

TEST_F(Electing, AStandbyThatIsStillCatchingUpDoesNotStand) {
  b.fitness.caught_up = false;
  a.has_input = false;
  a.election.ask(Request::kHandOver, now + 3s);
  run_for(5s);
  EXPECT_EQ(record.term, 1);
}

TEST_F(Electing, AStandbyWithoutTicketsOpensTheEventOnlyByOrder) {
  a.fitness.gate = 7;
  run_for(1s);
  EXPECT_EQ(b.election.state().flaw, Flaw::kDropsTickets);
  a.running = false;
  run_for(10s);
  EXPECT_FALSE(b.acts());
  b = Server{now, MemberId{33}, key, 2};  // Only etcd can tell it now.
  record = parse_record(to_text(record)).value();
  run_for(10s);
  EXPECT_FALSE(b.acts());
  b.election.ask(Request::kForce, now + 3s);
  run_for(1s);
  EXPECT_TRUE(b.acts());
}

TEST_F(Electing, AnEventOpensIfAllItsServersStartAgainWithoutTickets) {
  a.fitness.gate = b.fitness.gate = 7;
  run_for(1s);
  ASSERT_TRUE(b.election.state().ready());
  a = Server{now, MemberId{33}, key, 1};
  b = Server{now, MemberId{44}, key, 2};
  run_for(5s);
  EXPECT_TRUE(a.acts() || b.acts());
}

TEST_F(Electing, AStandbyWithOtherTicketsGetsNoHandoverButFillsAVacancy) {
  b.fitness.gate = 7;
  a.election.ask(Request::kHandOver, now + 3s);
  run_for(3s);
  EXPECT_EQ(b.election.state().flaw, Flaw::kOtherTickets);
  EXPECT_TRUE(a.acts());
  a.running = false;
  run_for(1s);
  EXPECT_TRUE(b.acts());
}

TEST_F(Electing, AReplayedOrForgedAnswerIsNoSignOfLife) {
  std::array<std::uint8_t, kMaxDatagram> buffer;
  while (a.partners.poll_transmit(now, buffer)) continue;
  now += kHeartbeatPeriod;
  std::size_t size = 0;
  while (const auto sent = b.partners.poll_transmit(now, buffer)) size = sent->size;
  a.partners.handle_datagram(now, {b.address, ByteSpan{buffer}.first(size)});
  size = a.partners.poll_transmit(now, buffer)->size;
  const auto answer = decode(partner_key(key, "heartbeats"), ByteSpan{buffer}.first(size));
  ASSERT_TRUE(answer && answer->answer);

  now += 1s;
  b.partners.handle_datagram(now, {a.address, ByteSpan{buffer}.first(size)});
  Heartbeat forged = *answer;
  forged.stamp += Duration{1s}.count();
  b.partners.handle_datagram(now, {a.address, ByteSpan{buffer}.first(encode({}, forged, buffer))});
  EXPECT_FALSE(b.partners.all()[0].alive(now));
}

}  // namespace
}  // namespace mixcast::standby
