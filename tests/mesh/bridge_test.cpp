#include <gtest/gtest.h>

#include "lab/stand_in_crypto.h"
#include "protocol/mesh/segments/held_segment.h"

namespace mixcast {
namespace {

// Two packets for each lane, of which lane 0 has brought none.
class Bridge : public testing::Test {
 protected:
  void receive(int packets) {
    for (; packets > 0; --packets, ++received_) {
      Bytes row(channel_.stored_shape(segment_.header()).row_bytes());
      row[received_] = 1;
      const auto lane = static_cast<wire::Lane>(1 + received_ % (wire::kLanes - 1));
      ASSERT_TRUE(segment_.add({.header = segment_.header(), .lane = lane, .row = row}, {}));
    }
  }
  HeldSegment& segment() { return segment_; }

 private:
  Channel channel_{lab::stand_in_crypto(), {}, true};
  HeldSegment segment_{channel_, {.id = 1, .size = 13'000, .small_rows = true}, Instant{1h}, 0};
  int received_ = 0;
};

TEST_F(Bridge, ALateLaneOpensWithTheRankAndOnlyToItsShare) {
  ASSERT_EQ(segment().owed(0), 2);
  receive(5);
  EXPECT_EQ(segment().gate(0, false), 0);
  segment().bridge(0);
  EXPECT_EQ(segment().gate(0, false), 1);
  receive(5);
  EXPECT_EQ(segment().gate(0, false), 2);
}

TEST_F(Bridge, ThoseWhoTakeOnlySealedRowsGetNoMix) {
  receive(10);
  segment().bridge(0);
  EXPECT_EQ(segment().gate(0, true), 0);
}

}  // namespace
}  // namespace mixcast
