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

}  // namespace
}  // namespace mixcast
