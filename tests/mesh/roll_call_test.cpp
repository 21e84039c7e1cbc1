#include "protocol/mesh/neighbors/roll_call.h"

#include <gtest/gtest.h>

namespace mixcast {
namespace {

constexpr Instant kFault{1h};

// Four suppliers and four idle neighbors, all last heard at the fault.
class RollCallTest : public testing::Test {
 protected:
  RollCallTest() {
    for (std::uint16_t link = 0; Neighbor & each : hosts_) {
      each = {.id = {link}, .path = {kFault, 50ms, 0ms}};
      if (link++ < 4) each.granted_lanes = each.ordered_lanes = 1;
      neighbors_.push_back(&each);
    }
  }

  void hear(int host, Duration at) {
    std::ignore = hosts_[host].path.note_datagram(kFault + at, ++counter_, wire::stamp_of(kFault + at));
  }
  int pings_at(Duration at) {
    roll_call_.tick(kFault + at, kFault + at, neighbors_);
    int pings = 0;
    while (roll_call_.poll()) ++pings;
    return pings;
  }

  std::array<Neighbor, 8> hosts_;
  Neighbors neighbors_;
  RollCall roll_call_;
  std::uint64_t counter_ = 0;
};

TEST_F(RollCallTest, WhenMostSuppliersFallSilentAllAreAbsentUntilTheyAnswer) {
  EXPECT_EQ(pings_at(100ms), 0);
  hear(0, 110ms);
  EXPECT_EQ(pings_at(120ms), 8);
  hear(5, 170ms);

  EXPECT_FALSE(roll_call_.is_absent(hosts_[5]));
  EXPECT_TRUE(roll_call_.is_absent(hosts_[6]));
}

TEST_F(RollCallTest, TheLossOfHalfTheSuppliersCastsNoDoubtOnOthers) {
  hear(0, 110ms);
  hear(1, 110ms);

  EXPECT_EQ(pings_at(120ms), 0);
  EXPECT_FALSE(roll_call_.is_absent(hosts_[6]));
}

TEST_F(RollCallTest, OneFaultIsOneCall) {
  EXPECT_EQ(pings_at(120ms), 8);
  hear(5, 170ms);

  EXPECT_EQ(pings_at(2s), 0);
  EXPECT_FALSE(roll_call_.is_absent(hosts_[5]));
}

}  // namespace
}  // namespace mixcast
