#include "base/fair_share.h"

#include <gtest/gtest.h>

namespace mixcast {
namespace {

Address host(std::uint32_t site, std::uint16_t port = 1) { return Address::v4(0x0b000000 + site, port); }

TEST(FairTable, OneSiteMayFillIt) {
  FairTable<int> table{300};
  for (int key = 0; key < 300; ++key) EXPECT_FALSE(table.add(host(1, key), key));
  EXPECT_EQ(table.held_by(host(1)), 300);
}

TEST(FairTable, TheSiteThatHoldsMostGivesUpItsLeastRecentlyUsedPlace) {
  FairTable<int> table{4};
  ASSERT_FALSE(table.add(host(1), 10));
  for (const int key : {20, 21, 22}) ASSERT_FALSE(table.add(host(2, key), key));
  table.touch(20);

  EXPECT_EQ(table.add(host(3), 30), 21);
  EXPECT_EQ(table.add(host(2), 23), 22);
  EXPECT_EQ(table.size(), 4);
}

TEST(FairTable, SixteenSitesThatKeepCallingNeverPushOutAModestOne) {
  FairTable<int> table{64};
  for (const int key : {-1, -2, -3}) ASSERT_FALSE(table.add(host(99), key));
  for (int key = 0; key < 10'000; ++key) ASSERT_GE(table.add(host(key % 16), key).value_or(0), 0);
}

TEST(FairTable, EqualsHaveNoRoomAtEachOthersCost) {
  FairTable<int> table{3};
  for (const int key : {10, 11, 20}) ASSERT_FALSE(table.add(host(key / 10), key));

  EXPECT_FALSE(table.has_room_for(host(1)));
  EXPECT_FALSE(table.has_room_for(host(2)));
  EXPECT_TRUE(table.has_room_for(host(3)));
  EXPECT_TRUE(table.remove(10));
  EXPECT_TRUE(table.has_room_for(host(1)));
}

TEST(FairRate, OneSiteGetsTheWholeRateThatNobodyElseWants) {
  FairRate rate{100};
  int granted = 0;
  for (Instant now; now < Instant{20s}; now += 1ms) granted += rate.take(now, host(1));
  EXPECT_NEAR(granted, 2000, 100);
}

TEST(FairRate, GreedySitesLeaveRoomForModestOnes) {
  for (const std::uint32_t greedy : {1, 16}) {
    FairRate rate{50};
    int granted = 0;
    for (std::uint32_t ms = 0; ms < 20'000; ++ms) {
      const Instant now{ms * 1ms};
      for (std::uint32_t site = 0; site < greedy; ++site) granted += rate.take(now, host(site));
      if (ms % 200 != 199) continue;
      EXPECT_TRUE(rate.take(now, host(100 + ms))) << greedy << " sites, at " << ms << " ms";
      ++granted;
    }
    EXPECT_LE(granted, 21 * 50);
  }
}

TEST(FairRate, ForgedAddressesLeaveLittleBehind) {
  FairRate rate{1000};
  for (std::uint32_t site = 0; site < 100'000; ++site) {
    std::ignore = rate.take(Instant{site * 100us}, host(site));
    ASSERT_LE(rate.sites(), 2000);
  }
}

// Downloads over an uplink of 1 MB a second, in turns of 10 kB. A key is its site times 1,000, plus any
// number.
struct Downloads : testing::Test {
  static constexpr std::int64_t kPage = 500'000, kTurn = 10'000;

  void ask(std::uint32_t key) { queue.push(host(key / 1000), key, kTurn); }
  // Until the site has had so much in all. Whoever has had a turn asks again.
  Duration serve(std::uint32_t site, std::int64_t bytes) {
    const Instant began = now;
    while (served[site] < bytes) {
      now = std::max(now, queue.next_turn());
      const std::uint32_t key = queue.poll(now).value();
      served[key / 1000] += kTurn;
      ask(key);
    }
    return now - began;
  }

  Instant now{1h};
  FairQueue<std::uint32_t> queue{Rate::kbps(8000), kPage};
  std::map<std::uint32_t, std::int64_t> served;
};

TEST_F(Downloads, GoAtTheRateFromTheFirstByte) {
  ask(1000);
  EXPECT_EQ(serve(1, 2 * kPage), 980ms);  // Two turns go at once.
}

TEST_F(Downloads, SitesGetEqualPartsHoweverManyConnectionsTheyHave) {
  for (std::uint32_t key = 1000; key < 1100; ++key) ask(key);
  ask(2000);
  serve(1, 20 * kPage);
  EXPECT_NEAR(served[2], served[1], kTurn);
}

TEST_F(Downloads, ANewcomersPageGoesBeforeSixteenGreedySites) {
  for (std::uint32_t n = 0; n < 160; ++n) ask(1000 * (1 + n % 16) + n);
  serve(1, 2 * kPage);
  ask(99'000);
  EXPECT_LE(serve(99, kPage - kTurn), 500ms);
}

}  // namespace
}  // namespace mixcast
