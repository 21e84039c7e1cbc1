#include <gtest/gtest.h>

#include "edge/tracker/door.h"
#include "edge/tracker/seat_registry.h"
#include "tests/support/known_issue.h"

namespace mixcast::tracking {
namespace {

using Standing = Door::Standing;

constexpr std::uint64_t kSeat = 7;

// Viewers that show one ticket at doors of their own, and two registries.
class OneSeat : public testing::Test {
 protected:
  struct Guest {
    Door door;
    std::uint64_t holder = 0;
    bool asks = true;
    bool door_lives = true;
    Duration served{};
    Door::Use use = Door::Use::kWhole;
    std::uint32_t site = 1;
  };

  Guest& enter(std::uint64_t holder, bool by_http = false) {
    const Crypto& crypto = real_crypto();
    Guest& guest = guests_.emplace_back(
        Guest{{crypto, {}, by_http, Seed{static_cast<std::uint8_t>(guests_.size())}}, holder});
    guest.door.set_trackers({Address::loopback(0), Address::loopback(1)});
    guest.door.set_secrets(ticket::Secrets::of_event(crypto, crypto.event_key({}), {}));
    run_for(300ms);
    return guest;
  }
  void run_for(Duration span) {
    for (Guest& guest : guests_) guest.served = {};
    for (const Instant end = now_ + span; now_ < end; now_ += 100ms) {
      for (Guest& guest : guests_) {
        if (guest.door_lives) step(guest);
      }
      for (SeatRegistry& registry : registries_) registry.sweep(now_, 1);
    }
  }
  void step(Guest& guest) {
    if (guest.asks &&
        guest.door.hold(now_, kSeat, guest.holder, now_ + 1s, guest.use, guest.site) == Standing::kGranted)
      guest.served += 100ms;
    std::array<std::uint8_t, kMaxDatagram> buffer{};
    while (const auto sent = guest.door.poll_transmit(now_, buffer)) {
      if (trackers_down_ || sent->to.port == unreachable_) continue;
      const auto all = std::get<SeatClaims>(decode({}, ByteView{buffer}.first(sent->size)).value());
      SeatAnswer answer{all.token};
      for (std::size_t i = 0; i < all.claims.size(); ++i) {
        if (!registries_.at(sent->to.port).hear(now_, {all.door, all.by_http}, all.claims[i]))
          answer.refused |= 1U << i;
      }
      guest.door.handle_answer(now_, answer);
    }
  }

  Instant now_{1h};
  int unreachable_ = -1;
  std::array<SeatRegistry, 2> registries_;
  std::deque<Guest> guests_;
  bool trackers_down_ = false;
};

TEST_F(OneSeat, GoesToTheNextHolderOnlyWhenTheFirstHasLeft) {
  Guest& first = enter(1);
  const Guest& second = enter(2, true);
  run_for(1min);
  EXPECT_EQ(first.served, 1min);
  EXPECT_EQ(second.served, 0s);
  first.asks = false;
  run_for(10s);
  EXPECT_GE(second.served, 8s);
}

TEST_F(OneSeat, ServesAPageByTheMeshAndByHttpAfterItHasTriedSeveralEdges) {
  const Guest& mesh = enter(1);
  const Guest& stream = enter(1, true);
  for (int i = 0; i < 8; ++i) enter(1, true).asks = false;
  run_for(2min);
  EXPECT_EQ(mesh.served, 2min);
  EXPECT_EQ(stream.served, 2min);
}

TEST_F(OneSeat, FollowsItsHolderAtOnceFromAnEdgeThatHasDied) {
  Guest& before = enter(1);
  run_for(30s);
  before.door_lives = false;
  const Guest& after = enter(1);
  run_for(1min);
  EXPECT_EQ(after.served, 1min);
}

TEST_F(OneSeat, ServesOnlyOneOfTwoWhoPoseAsOneHolder) {
  const Guest& first = enter(1);
  const Guest& second = enter(1);
  run_for(1min);
  run_for(10min);
  EXPECT_LT(first.served + second.served, 13min);
}

TEST_F(OneSeat, ComesBackToItsHolderAfterAllTrackersHaveRestarted) {
  const Guest& first = enter(1);
  const Guest& second = enter(2);
  run_for(20s);
  registries_ = {};
  run_for(1min);
  EXPECT_EQ(first.served, 1min);
  EXPECT_LE(second.served, kSeatRenewal);
}

TEST_F(OneSeat, StaysWithItsHolderWhenOneTrackerHasRestartedAndTheOthersRefusalsAreLost) {
  Guest& first = enter(1);
  const Guest& second = enter(2);
  run_for(17s);
  registries_[0] = {};
  unreachable_ = 1;
  run_for(2s);
  EXPECT_EQ(second.served, 0s);
  first.asks = false;
  run_for(5s);
  EXPECT_GE(second.served, 3s);
}

TEST_F(OneSeat, IsGivenAndKeptWhileTheTrackersAreDown) {
  trackers_down_ = true;
  const Guest& guest = enter(1);
  run_for(1min);
  EXPECT_GE(guest.served, 58s);
}

TEST_F(OneSeat, FollowsItsHolderThroughAnyNumberOfMoves) {
  for (int move = 0; move < 30; ++move) {
    Guest& guest = enter(1);
    run_for(12s);
    ASSERT_EQ(guest.served, 12s) << move;
    guest.door_lives = false;
  }
}

TEST_F(OneSeat, LetsItsHolderRewindAtSeveralServersBesideTheStream) {
  for (int server = 0; server < 3; ++server) enter(1, true).use = Door::Use::kPart;
  const Guest& other = enter(2, true);
  run_for(30s);
  EXPECT_EQ(other.served, 0s);
  enter(1, true);
  run_for(5min);
  for (const Guest& guest : guests_) EXPECT_EQ(guest.served, &guest == &other ? 0min : 5min);
}

// They make the very claims of ServesAPageByTheMeshAndByHttpAfterItHasTriedSeveralEdges.
TEST_F(OneSeat, ServesOnlyOneOfThoseWhoPoseAsOneHolderByTheMeshAndByHttpAtOneSite) {
  for (const bool by_http : {false, true, false, true}) enter(1, by_http);
  run_for(1min);
  run_for(10min);
  Duration served{};
  for (const Guest& guest : guests_) served += guest.served;
  EXPECT_LT(served, 26min);
  known_issue([&] { EXPECT_LT(served, 13min); });
}

TEST_F(OneSeat, ServesOnlyOneOfThoseWhoPoseAsOneHolderByTheMeshAndByHttp) {
  std::uint32_t site = 0;
  for (const bool by_http : {false, true, false, true}) enter(1, by_http).site = ++site;
  run_for(1min);
  run_for(10min);
  Duration served{};
  for (const Guest& guest : guests_) served += guest.served;
  EXPECT_LT(served, 13min);
}

TEST_F(OneSeat, APageKeepsItsStreamBesideTheMeshAtOneSiteOrWhileTheMeshGivesItNothing) {
  for (const std::uint32_t mesh_site : {0, 1}) {
    guests_.clear();
    registries_ = {};
    enter(1).site = mesh_site;
    const Guest& stream = enter(1, true);
    run_for(10min);
    EXPECT_EQ(stream.served, 10min);
  }
}

TEST_F(OneSeat, APageWithTwoAddressesMayRewindAndFallBackOnTheStreamOften) {
  enter(1).site = 2;
  Guest& stream = enter(1, true);
  for (int falls = 0; falls < 30; ++falls) {
    stream.asks = true;
    run_for(6s);
    EXPECT_GE(stream.served, 5800ms);
    stream.asks = false;
    run_for(10s);
  }
  stream.asks = true;
  stream.use = Door::Use::kPart;
  run_for(10min);
  EXPECT_GE(stream.served, 10min - 200ms);
}

TEST_F(OneSeat, IsNotGivenToOneWhoWasRefusedWhenTheTrackersFallSilent) {
  const Guest& first = enter(1);
  const Guest& second = enter(2);
  run_for(20s);
  trackers_down_ = true;
  run_for(1min);
  EXPECT_EQ(first.served, 1min);
  EXPECT_EQ(second.served, 0s);
  registries_ = {};
  trackers_down_ = false;
  run_for(10s);
  run_for(1min);
  EXPECT_EQ(first.served, 1min);
  EXPECT_EQ(second.served, 0s);
}

}  // namespace
}  // namespace mixcast::tracking
