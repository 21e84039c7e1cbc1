#include "edge/tracker/ledger.h"

#include <gtest/gtest.h>

#include <map>

namespace mixcast::tracking {
namespace {

constexpr Duration kPeriod = 2s;

// Hosts are numbers. Each makes its statement once a period.
class Accounts : public testing::Test {
 protected:
  static PeerId id(int host) { return static_cast<PeerId>(host); }

  Verdicts state(int host, const Statement& statement, int posing_as = 0) {
    const Contact contact{Address::v4(host, 7000), id(posing_as != 0 ? posing_as : host)};
    return ledger_.hear(now_, {contact, voters_[host]}, statement, kPeriod);
  }
  // The lanes that reach a twelfth of the audience through each of the hosts 1 and 2.
  std::pair<int, int> roots(int starving = 0) {
    const Statement statement{.least_reach = 1.0 / 12,
                              .starving = starving,
                              .dealings = {{id(1), 0s, 1 << 4}, {id(2), 0s, 1 << 4}, {id(3), 0s, 1 << 4}}};
    const Verdicts verdicts = ledger_.hear_origin(now_, {}, statement, kPeriod);
    return {verdicts.peers.at(0).lanes, verdicts.peers.at(1).lanes};
  }
  void run_for(Duration span) {
    for (const Instant end = now_ + span; now_ < end; now_ += kPeriod) {
      for (const auto& [host, statement] : statements_) state(host, statement);
    }
  }
  Verdict verdict_on(int host, int asker = 999) {
    return state(asker, {.dealings = {{id(host)}}}).peers.at(0);
  }
  void feed(int supplier, int receiver, double streams) {
    statements_[supplier].dealings.push_back({id(receiver), from_ms(to_ms(kPeriod) * streams)});
  }

  Ledger ledger_{Random{1}, 1000};
  std::map<int, Statement> statements_;
  std::map<int, Ledger::Voter> voters_;
  Instant now_{1h};
};

TEST_F(Accounts, TheOriginsStatementsCostLittleMoreWhenItHasHadManyCallers) {
  const auto cpu_time_among = [&](int callers) {
    const std::clock_t began = std::clock();
    for (int host = 0; host < 200'000; now_ += 1ms) {
      Statement statement;
      while (statement.dealings.size() < kMaxDealings)
        statement.dealings.push_back({PeerId{Random(++host % callers).next()}, 0s, 1});
      std::ignore = ledger_.hear_origin(now_, {}, statement, kPeriod);
    }
    return std::clock() - began;
  };
  const std::clock_t among_few = cpu_time_among(500);
  EXPECT_LT(cpu_time_among(100'000), 30 * among_few);
}

TEST_F(Accounts, OneStreamAndItsRepairsAreNoOverdraft) {
  for (int supplier = 1; supplier <= 7; ++supplier) feed(supplier, 50, 0.2);
  run_for(10min);
  EXPECT_FALSE(verdict_on(50).overdrawn);
}

TEST_F(Accounts, ALittleFromEachOfManyIsAnOverdraftForAMinute) {
  for (int supplier = 1; supplier <= 20; ++supplier) feed(supplier, 50, 1.0 / 3);
  run_for(kPeriod);
  EXPECT_TRUE(verdict_on(50).overdrawn);
  statements_.clear();
  run_for(50s);
  EXPECT_TRUE(verdict_on(50).overdrawn);
  run_for(10s);
  EXPECT_FALSE(verdict_on(50).overdrawn);
}

TEST_F(Accounts, OneSlandererCannotOverdrawACrowd) {
  for (int victim = 100; victim < 140; ++victim) feed(666, victim, 2);
  run_for(1min);
  int overdrawn = 0;
  for (int victim = 100; victim < 140; ++victim) overdrawn += verdict_on(victim).overdrawn;
  EXPECT_LE(overdrawn, 1);
}

TEST_F(Accounts, AViewerIsHeldToNoWordThatMayNotBeItsOwn) {
  statements_[50].sources[2].supplier = statements_[51].sources[2].supplier = id(1);
  state(666, {}, 51);
  run_for(kPeriod);
  EXPECT_EQ(verdict_on(50, 1).lanes, 1 << 2);
  EXPECT_EQ(verdict_on(50, 2).lanes, 0);
  EXPECT_FALSE(verdict_on(50).unheard);
  EXPECT_TRUE(verdict_on(51).unheard);

  state(666, {}, 50);
  run_for(5min);
  EXPECT_TRUE(verdict_on(50).unheard);
}

TEST_F(Accounts, AViewerThatCannotReachTheTrackerIsHeldToNoWord) {
  state(50, {});
  run_for(4 * kPeriod);
  EXPECT_TRUE(verdict_on(50).unheard);
}

TEST_F(Accounts, AThiefOfAnIdDoesNotTakeItsVotes) {
  state(666, {}, 50);
  statements_[50].sources.fill({id(1), 7});
  for (int round = 0; round < 10; ++round, run_for(kPeriod)) state(666, {}, 50);
  EXPECT_GE(verdict_on(1).given, kLanes);
}

TEST_F(Accounts, AnOverdrawnViewerCannotNameEachSupplierInTurn) {
  for (int supplier = 1; supplier <= 10; ++supplier) feed(supplier, 50, 1);
  run_for(kPeriod);
  int named = 0;
  for (int supplier = 100; supplier < 200; ++supplier) {
    state(50, {.sources = {{{id(supplier)}}}});
    named += verdict_on(50, supplier).lanes;
  }
  EXPECT_EQ(named, 2 * kLanes);
}

TEST_F(Accounts, ASearchInOneLaneDoesNotKeepAnothersSupplierUnnamed) {
  for (int supplier = 1; supplier <= 10; ++supplier) feed(supplier, 50, 1);
  run_for(kPeriod);
  for (int supplier = 100; supplier < 200; ++supplier) state(50, {.sources = {{{id(supplier)}}}});
  state(50, {.sources = {{{id(200)}, {id(201)}}}});
  EXPECT_EQ(verdict_on(50, 201).lanes, 1 << 1);
}

TEST_F(Accounts, GivingIsWhatOthersSayTheyGet) {
  for (int receiver = 10; receiver < 18; ++receiver) statements_[receiver].sources[0] = {id(1), 7};
  statements_[20].sources[0] = {id(2), 0};  // Ordered, but nothing comes.
  statements_[3].sources.fill({id(3), 7});
  run_for(20s);
  EXPECT_GE(verdict_on(1).given, 8);
  EXPECT_LE(verdict_on(1).given, 12);
  EXPECT_EQ(verdict_on(2).given, 0);
  EXPECT_EQ(verdict_on(3).given, 0);
}

TEST_F(Accounts, VotingOftenGainsNothing) {
  for (int i = 0; i < 2000; ++i, now_ += 10ms) state(10, {.sources = {{{id(1), 7}}}});
  EXPECT_LE(verdict_on(1).given, 1);
}

TEST_F(Accounts, VotingUnderManyIdsGainsNothing) {
  for (int i = 0; i < 2000; ++i, now_ += 10ms) state(10, {.sources = {{{id(1), 7}}}}, 1000 + i % 50);
  EXPECT_LE(verdict_on(1).given, 1);
}

TEST_F(Accounts, AccomplicesVouchOnlyWithTheirShareOfTheAudience) {
  for (int viewer = 100; viewer < 200; ++viewer)
    statements_[viewer].sources[4] = {id(9), path_tag(id(viewer < 105 ? 1 : 2))};
  roots();
  run_for(10s);
  EXPECT_EQ(roots(), std::pair(0, 1 << 4));
}

TEST_F(Accounts, ASiteHasOneVoteForRootsHoweverManyPortsItUses) {
  for (int viewer = 100; viewer < 120; ++viewer) statements_[viewer].sources[4] = {id(9), path_tag(id(2))};
  Statement lie;
  lie.sources.fill({id(1), path_tag(id(1))});
  roots();
  for (int round = 0; round < 5; ++round, run_for(kPeriod)) {
    for (int port = 1000; port < 2000; ++port)
      std::ignore =
          ledger_.hear(now_, {{Address::v4(666, port), id(port)}, voters_[port], 1000}, lie, kPeriod);
  }
  EXPECT_EQ(roots(), std::pair(0, 1 << 4));
}

TEST_F(Accounts, NoNumberOfSitesUnseatsARootThatDelivers) {
  for (int viewer = 100; viewer < 200; ++viewer)
    statements_[viewer].sources[4] = {id(9), path_tag(id(2 + viewer % 2))};
  for (int liar = 1000; liar < 2500; ++liar) statements_[liar].sources[4] = {id(9), path_tag(id(1))};
  roots();
  run_for(10s);
  EXPECT_EQ(roots().second, 1 << 4);
}

TEST_F(Accounts, NoNumberOfSitesUnseatsARootOfASmallEvent) {
  for (int viewer = 100; viewer < 110; ++viewer)
    statements_[viewer].sources[4] = {id(9), path_tag(id(2 + viewer % 2))};
  for (int liar = 1000; liar < 1500; ++liar) statements_[liar];
  roots();
  run_for(10s);
  EXPECT_EQ(roots().second, 1 << 4);
}

TEST_F(Accounts, AGangThatHoldsAllPlacesIsNotVouchedForWhileViewersStarveAtTheOrigin) {
  for (int viewer = 100; viewer < 900; ++viewer) statements_[viewer];
  for (const auto& [gang, starving] : {std::pair{16, 2}, {100, 10}}) {
    for (int liar = 1000; liar < 1000 + gang; ++liar)
      statements_[liar].sources[4] = {id(9), path_tag(id(1 + liar % 2))};
    roots();
    run_for(10s);
    EXPECT_EQ(roots(starving), std::pair(0, 0));
  }
}

TEST_F(Accounts, AGangWithAThirdOfTheSitesKeepsOnlyItsBestRootWhileOthersStarve) {
  for (int member = 1000; member < 1080; ++member)
    statements_[member].sources.fill({id(9), path_tag(id(member < 1050 ? 1 : 2))});
  const auto verdict_to_origin = [&](int host) {
    return ledger_.hear_origin(now_, {}, {.dealings = {{id(host)}}}, kPeriod).peers.at(0);
  };
  roots();
  run_for(10s);
  for (int viewer = 100; viewer < 260; ++viewer) statements_[viewer];
  run_for(10s);
  ASSERT_EQ(roots().second & 1 << 4, 1 << 4);
  EXPECT_FALSE(verdict_to_origin(1000).insider);

  const auto [best, second] = roots(3);
  EXPECT_EQ(best & 1 << 4, 1 << 4);
  EXPECT_EQ(second & 1 << 4, 0);
  EXPECT_TRUE(verdict_to_origin(1000).insider);
  EXPECT_TRUE(verdict_to_origin(100).outsider);

  for (int period = 0; period < 35; ++period) {
    run_for(kPeriod);
    roots();
    EXPECT_TRUE(period > 25 || verdict_to_origin(1000).insider);
  }
  EXPECT_FALSE(verdict_to_origin(1000).insider);
}

// Once it has got in, one lane's reach may still dip while that lane changes its root.
TEST_F(Accounts, ACrowdThatStarvedSomePeriodsAgoIsNoFamine) {
  for (int member = 1000; member < 1080; ++member) statements_[member].sources.fill({id(9), path_tag(id(1))});
  roots();
  run_for(kPeriod);
  roots(500);
  for (int period = 0; period < 4; ++period) {
    run_for(kPeriod);
    roots();
  }
  EXPECT_FALSE(ledger_.hear_origin(now_, {}, {.dealings = {{id(1000)}}}, kPeriod).peers.at(0).insider);
}

// All who had played were insiders, so a restarted origin believed no bid and kept its first callers as
// roots.
TEST_F(Accounts, AFamineEndsWithAnOutageOfTheOrigin) {
  const auto is_insider = [&] {
    return ledger_.hear_origin(now_, {}, {.dealings = {{id(1000)}}}, kPeriod).peers.at(0).insider;
  };
  for (int member = 1000; member < 1080; ++member) statements_[member].sources.fill({id(9), path_tag(id(1))});
  for (int viewer = 100; viewer < 260; ++viewer) statements_[viewer];
  roots();
  run_for(20s);
  roots(3);
  ASSERT_TRUE(is_insider());
  run_for(8s);
  EXPECT_FALSE(is_insider());
}

TEST_F(Accounts, NeitherAnOutageNorACrowdThatIsGettingInMakesInsiders) {
  const auto serve = [&](int from, int to, std::uint16_t root) {
    for (int viewer = from; viewer < to; ++viewer) statements_[viewer].sources.fill({id(9), root});
  };
  const auto is_famine = [&] {
    roots(3);
    return ledger_.hear_origin(now_, {}, {.dealings = {{id(1000)}}}, kPeriod).peers.at(0).insider;
  };
  serve(1000, 1080, 0);
  for (int viewer = 100; viewer < 400; ++viewer) statements_[viewer];
  roots();
  run_for(10s);
  EXPECT_FALSE(is_famine());

  serve(1000, 1080, path_tag(id(1)));
  run_for(10s);
  serve(100, 140, path_tag(id(1)));
  run_for(kPeriod);
  EXPECT_FALSE(is_famine());
}

TEST_F(Accounts, OneSiteCannotFillTheLedger) {
  for (int made_up = 10'000; made_up < 20'000; ++made_up)
    state(666, {.sources = {{{id(made_up), 7}}}, .dealings = {{id(-made_up), 1ms}}}, 2 * made_up);
  EXPECT_LT(ledger_.size(), 100);
  state(50, {.sources = {{{id(1)}}}});
  EXPECT_EQ(verdict_on(50, 1).lanes, 1);
}

TEST_F(Accounts, AreBoundedAndClosed) {
  for (int made_up = 10'000; made_up < 20'000; ++made_up)
    state(1 + made_up % 100, {.sources = {{{id(made_up), 7}}}});
  EXPECT_EQ(ledger_.size(), 2000);
  ledger_.sweep(now_ + 2min, 1);
  EXPECT_EQ(ledger_.size(), 0);
}

}  // namespace
}  // namespace mixcast::tracking
