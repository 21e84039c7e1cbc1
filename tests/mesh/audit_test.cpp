#include "protocol/mesh/supply/audit.h"

#include <gmock/gmock.h>

namespace mixcast {
namespace {

using testing::ElementsAre;

// What is believed of a host that makes the highest bid in every lane, by lane.
std::vector<int> believed_bids(const Credit& credit, std::uint8_t served = 0) {
  wire::Orders orders;
  for (wire::Lane lane = 0; lane < wire::kLanes; ++lane) orders.push_back({.lane = lane, .bid = UINT8_MAX});
  std::vector<int> bids(wire::kLanes);
  for (const wire::StandingOrder& order : credit.believed(orders, served)) bids[order.lane] = order.bid;
  return bids;
}

TEST(Bids, CountTogetherAsFarAsTheBidderIsKnownToGive) {
  EXPECT_THAT(believed_bids({.given = 0}), ElementsAre(20, 20, 20, 20, 20, 70));
  EXPECT_THAT(believed_bids({.given = 12}), ElementsAre(30, 30, 30, 30, 70, 160));
  EXPECT_THAT(believed_bids({.given = 100}), ElementsAre(160, 160, 160, 160, 160, 160));
}

TEST(Bids, CountFirstInTheLanesThatAreServed) {
  EXPECT_THAT(believed_bids({.given = 12}, 0b11), ElementsAre(70, 160, 30, 30, 30, 30));
}

TEST(Bids, OfLeavesDisplaceOnlyWhenUrgentAndOnlyThoseWhoGiveLess) {
  const auto price = [](int bid) { return static_cast<int>(bid * tuning::kOutbid) + 4; };
  EXPECT_LT(leaf_bid(100), price(leaf_bid(0)));
  EXPECT_GE(urgent_bid(leaf_bid(4)), price(leaf_bid(3)));
  EXPECT_LT(urgent_bid(leaf_bid(4)), price(leaf_bid(4)));
}

// A supplier with one neighbor, and a tracker that gives `verdict_` on it.
class Audited : public testing::Test {
 protected:
  explicit Audited(std::optional<std::vector<Address>> relays = {}) : audit_(books_, std::move(relays), 4) {}

  void run_for(Duration span) {
    for (const Instant end = now_ + span; now_ < end; now_ += 100ms) {
      if (const auto statement = books_.poll_statement(now_, linked_, {}, 1)) {
        for (const tracking::Dealing& dealing : statement->dealings) reported_ += dealing.taken;
        books_.handle_verdicts(now_, {.serial = statement->serial,
                                      .period = period_,
                                      .peers = std::vector(statement->dealings.size(), verdict_)});
      }
      audit_.assess(now_, neighbor_, {}, 100ms);
    }
  }
  // Another neighbor takes repairs without end.
  void catch_a_taker() {
    const Neighbor own = std::exchange(neighbor_, {.id = {2, 2}, .peer = PeerId{8}});
    verdict_ = {.overdrawn = true};
    run_for(100ms);
    audit_.note_pushed(now_, neighbor_, 1min);
    run_for(100ms);
    neighbor_ = own;
    now_ += 11s;
  }
  [[nodiscard]] bool allows(wire::Lane lane) const {
    return audit_.credits()[neighbor_].allows(lane, neighbor_.served_lanes);
  }

  Books books_{4};
  Audit audit_;
  Neighbor neighbor_{.id = {1, 1}, .peer = PeerId{7}};
  Neighbors linked_{&neighbor_};
  tracking::Verdict verdict_;
  Duration period_ = 2s;
  Duration reported_{};
  Instant now_{1h};
};

TEST_F(Audited, AViewerThatCannotGiveIsStillServed) {
  run_for(10s);
  neighbor_.served_lanes = 0b11111;
  EXPECT_TRUE(allows(5));
  EXPECT_TRUE(audit_.allows_extras(now_, neighbor_));
}

TEST_F(Audited, LeavingDoesNotWipeTheSlate) {
  run_for(100ms);
  audit_.note_pushed(now_, neighbor_, 700ms);
  Neighbor other{.id = {2, 2}, .peer = PeerId{8}};
  linked_ = {&other};
  run_for(3s);
  EXPECT_EQ(reported_, 700ms);
}

TEST_F(Audited, NorDoesComingBackOnANewLink) {
  verdict_ = {.overdrawn = true};
  run_for(100ms);
  neighbor_.id = {2, 2};
  EXPECT_TRUE(books_.record(neighbor_).verdict.value_or(tracking::Verdict{}).overdrawn);
}

TEST_F(Audited, AGluttonKeepsOnlyTheLaneThatItNamesUsFor) {
  catch_a_taker();
  verdict_ = {.overdrawn = true, .lanes = 0b1};
  neighbor_.served_lanes = 0b11;
  run_for(100ms);
  EXPECT_TRUE(allows(1));
  EXPECT_FALSE(allows(2));
  run_for(500ms);
  EXPECT_TRUE(allows(0));
  EXPECT_FALSE(allows(1));
  EXPECT_EQ(audit_.credits()[neighbor_].highest(0), 0);
}

TEST_F(Audited, SlanderAloneCostsAViewerNothing) {
  verdict_ = {.overdrawn = true};
  neighbor_.served_lanes = 0b111;
  run_for(5s);  // Two of its statements are lost.
  for (wire::Lane lane = 0; lane < wire::kLanes; ++lane) EXPECT_TRUE(allows(lane));
  verdict_.lanes = 0b111;
  run_for(3s);
  neighbor_.served_lanes = 0;
  audit_.note_pushed(now_, neighbor_, 3s);  // A backlog.
  run_for(1s);
  EXPECT_TRUE(audit_.allows_extras(now_, neighbor_));
  EXPECT_EQ(audit_.credits()[neighbor_].highest(0), Credit{.given = 0}.highest(0));
  EXPECT_FALSE(audit_.wary(now_));
}

TEST_F(Audited, AGluttonThatGivesCannotNameUsOnceAndKeepTheLane) {
  verdict_ = {.given = 6, .overdrawn = true, .lanes = 0b1};
  neighbor_.served_lanes = 0b1;
  run_for(3s);
  verdict_.lanes = 0;
  run_for(9s);
  EXPECT_FALSE(allows(0));
}

TEST_F(Audited, RepairsFarBeyondTheRationAreCheating) {
  verdict_ = {.given = 6, .overdrawn = true};
  run_for(100ms);
  audit_.note_pushed(now_, neighbor_, 5s);
  run_for(100ms);
  EXPECT_FALSE(audit_.allows_extras(now_, neighbor_));
}

TEST_F(Audited, ASlanderedViewerCanMoveALaneToUsAndKeepsItsBid) {
  verdict_ = {.given = 9, .overdrawn = true};
  run_for(100ms);
  EXPECT_TRUE(allows(3));
  neighbor_.served_lanes = verdict_.lanes = 1 << 3;
  run_for(5s);
  EXPECT_TRUE(allows(3));
  EXPECT_TRUE(allows(4));
  EXPECT_EQ(audit_.credits()[neighbor_].highest(3), wire::kHighestBid);
}

TEST_F(Audited, AViewerWhoseIdIsStolenKeepsItsLanes) {
  verdict_ = {.overdrawn = true, .unheard = true};
  neighbor_.served_lanes = 0b111;
  run_for(10s);
  for (const wire::Lane lane : {0, 1, 2}) EXPECT_TRUE(allows(lane));
  EXPECT_TRUE(audit_.allows_extras(now_, neighbor_));
}

TEST_F(Audited, SlanderMakesNobodyWaryButABrokenWordDoes) {
  verdict_ = {.overdrawn = true, .lanes = 0b1};
  neighbor_.served_lanes = 0b1;
  run_for(10s);
  EXPECT_FALSE(audit_.wary(now_));
  neighbor_.served_lanes = 0b11;
  run_for(tracking::kLapse * 2s + 1s);
  EXPECT_TRUE(audit_.wary(now_));
}

TEST_F(Audited, IsCaptiveOnlyIfATrackerSeesItAtAnotherPort) {
  const auto believed_at = [&](std::uint16_t port) {
    verdict_.port = port;
    run_for(3s);
    audit_.assess(now_, neighbor_, {.port = 7000});
    return audit_.believed(now_, neighbor_, {.captive = true}).captive;
  };
  EXPECT_FALSE(believed_at(0));
  EXPECT_FALSE(believed_at(7000));
  EXPECT_TRUE(believed_at(7001));
  EXPECT_TRUE(believed_at(7000));  // By a second tracker, which shares our port.
}

TEST_F(Audited, ARationAllowsAQuarterOfALaneInRepairs) {
  catch_a_taker();
  verdict_ = {.overdrawn = true, .lanes = 0b1};
  neighbor_.served_lanes = 0b1;
  Duration pushed{};
  for (int i = 0; i < 1000; ++i) {
    run_for(100ms);
    for (; audit_.allows_extras(now_, neighbor_); pushed += 5ms) audit_.note_pushed(now_, neighbor_, 5ms);
  }
  EXPECT_NEAR(to_seconds(pushed), 100 * 1.25 / wire::kLanes, 0.5);
}

TEST_F(Audited, AWaryHostGivesAStrangerLittleAndDoubtsItsOffers) {
  wire::Offer offer{.room = 6};
  offer.lanes[0].age = 8ms;
  EXPECT_EQ(audit_.believed(now_, neighbor_, offer).lanes[0].age, 8ms);
  audit_.note_cheat(now_);
  audit_.assess(now_, neighbor_, {});
  EXPECT_EQ(audit_.credits()[neighbor_].highest(0), 70);
  EXPECT_TRUE(audit_.allows_extras(now_, neighbor_));  // Or whoever makes us wary would delay every joiner.
  EXPECT_GT(audit_.believed(now_, neighbor_, offer).lanes[0].age, 8ms);
  EXPECT_EQ(audit_.believed(now_, neighbor_, offer).room, 1);
  neighbor_.path.note_delivery();
  EXPECT_EQ(audit_.believed(now_, neighbor_, offer).lanes[0].age, 8ms);
}

class AtTheOrigin : public Audited {
 protected:
  AtTheOrigin() : Audited(std::vector<Address>{}) {}
};

TEST_F(AtTheOrigin, ABidCountsAfterItsTrialOnlyInTheLanesThatSpread) {
  verdict_ = {.given = 12};
  neighbor_.served_lanes = 0b11;
  run_for(1s);
  EXPECT_GT(audit_.credits()[neighbor_].highest(0), 100);
  run_for(4s);
  EXPECT_EQ(audit_.credits()[neighbor_].highest(0), tuning::kPlayingBid);
  verdict_.lanes = 0b1;
  run_for(3s);
  EXPECT_EQ(audit_.credits()[neighbor_].highest(0), wire::kHighestBid);
  EXPECT_LT(audit_.credits()[neighbor_].highest(1), wire::kHighestBid);
}

// With 200,000 viewers, a new root's witnesses speak only every ten seconds.
TEST_F(AtTheOrigin, ATrialLastsUntilItsWitnessesCanHaveSpoken) {
  period_ = 10s;
  verdict_ = {.given = 12};
  neighbor_.served_lanes = 0b1;
  run_for(15s);
  EXPECT_GT(audit_.credits()[neighbor_].highest(0), 100);
  run_for(5s);
  EXPECT_EQ(audit_.credits()[neighbor_].highest(0), tuning::kPlayingBid);
}

TEST_F(AtTheOrigin, WhileCheatsAreAboutARealHubOutbidsAnAccompliceOnTrial) {
  audit_.note_cheat(now_);
  const auto bid = [&](int given) {
    verdict_ = {.given = given};
    run_for(3s);
    return audit_.credits()[neighbor_].highest(0);
  };
  EXPECT_GT(bid(tuning::kReceivers), bid(wire::kLanes) * tuning::kOutbid);
}

TEST(RootTrials, ARootThatLosesItsWitnessesGoesAtOnceOnlyIfViewersStarve) {
  const auto believed_after_a_second = [](bool vouched, bool starving) {
    const Instant now{1h};
    const Contact root{Address::v4(1, 7000), PeerId{7}};
    RootTrials trials;
    Credit credit{.vouched = vouched};
    trials.review(now, root, true, 0ms, credit);
    if (starving) trials.note_starving(now);
    credit.vouched = 0;
    for (Duration at = 100ms; at <= 1s; at += 100ms) trials.review(now + at, root, true, 100ms, credit);
    return credit.ceiling > tuning::kPlayingBid;
  };
  EXPECT_FALSE(believed_after_a_second(true, true));
  EXPECT_TRUE(believed_after_a_second(true, false));
  EXPECT_TRUE(believed_after_a_second(false, true));  // A new root needs all of its trial.
}

TEST_F(AtTheOrigin, OnlyAHostThatGivesCanSaveTheRestOfItsTrial) {
  const auto bid_after_a_break = [&](int given) {
    verdict_ = {.given = given};
    run_for(3s);
    neighbor_.served_lanes = 0b1;
    run_for(1s);
    neighbor_.served_lanes = 0;
    run_for(5s);
    return audit_.credits()[neighbor_].highest(0);
  };
  EXPECT_EQ(bid_after_a_break(0), tuning::kPlayingBid);
  EXPECT_GT(bid_after_a_break(12), 100);
}

TEST_F(AtTheOrigin, AHostThatGivesNothingCannotSaveItsTrialForLater) {
  audit_.assess(now_, neighbor_, {});
  run_for(5s);
  EXPECT_EQ(audit_.credits()[neighbor_].highest(0), tuning::kPlayingBid);
}

TEST_F(AtTheOrigin, AStrangersBidsCountInTwoLanesOnly) {
  audit_.assess(now_, neighbor_, {});
  EXPECT_THAT(believed_bids(audit_.credits()[neighbor_]), ElementsAre(30, 30, 30, 30, 90, 130));
}

TEST_F(AtTheOrigin, ANewKeyAtTheSameSiteGetsNoNewTrial) {
  neighbor_.served_lanes = 0b1;
  run_for(5s);
  neighbor_ = {.id = {1, 2}, .peer = PeerId{8}};
  run_for(100ms);
  EXPECT_EQ(audit_.credits()[neighbor_].highest(0), tuning::kPlayingBid);
}

}  // namespace
}  // namespace mixcast
