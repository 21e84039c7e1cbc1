#include "edge/http/feed_watch.h"

#include <gtest/gtest.h>

namespace mixcast {
namespace {

class ServerWithoutVideo : public ::testing::Test {
 protected:
  ServerWithoutVideo() { watch.set_witnesses({tracker}, {edge}); }

  // Those who answer have `step` more segments at each tick.
  Outage after(Duration span, const std::vector<Address>& answering, SegmentId step = 0) {
    for (; span > 0s; span -= FeedWatch::kPeriod) {
      newest += step;
      for (const Address& asked : watch.tick()) {
        if (std::ranges::count(answering, asked) > 0) watch.hear(asked, {token, true, newest});
      }
    }
    return watch.outage();
  }

  Address tracker = Address::v4(1, 1);
  Address edge = Address::v4(2, 1);
  std::uint32_t token = 7;
  FeedWatch watch{token};
  SegmentId newest = 100;
};

TEST_F(ServerWithoutVideo, IsCutOffOnlyOnceTheEventGoesOnElsewhereAndUntilVideoComes) {
  EXPECT_EQ(after(1h, {tracker, edge}), Outage::kNone);
  EXPECT_EQ(after(2s, {tracker}, 5), Outage::kNone);
  EXPECT_EQ(after(2s, {tracker}, 5), Outage::kCutOff);
  EXPECT_EQ(after(5s, {tracker}), Outage::kCutOff);
  watch.reset();
  EXPECT_EQ(watch.outage(), Outage::kNone);
  EXPECT_TRUE(watch.tick().empty());
}

TEST_F(ServerWithoutVideo, WaitsWhileOnlyTheTrackerGoesOnAndAnotherEdgeStandsStill) {
  for (int tick = 0; tick < 40; ++tick) {
    watch.hear(edge, {token, true, 100});
    ASSERT_EQ(after(FeedWatch::kPeriod, {tracker}, 5), Outage::kNone);
  }
  EXPECT_EQ(after(4s, {tracker, edge}, 5), Outage::kCutOff);
}

TEST_F(ServerWithoutVideo, WaitsForADeadOriginWhileAnotherEdgeAnswers) {
  EXPECT_EQ(after(1h, {edge}), Outage::kNone);
  EXPECT_EQ(after(3s, {}), Outage::kCutOff);
}

TEST_F(ServerWithoutVideo, WaitsForSilentOriginsIfItKnowsNoOtherEdge) {
  watch.set_witnesses({tracker, Address::v4(3, 1)}, {});
  EXPECT_EQ(after(3s, {}), Outage::kNone);
  EXPECT_EQ(after(1s, {}), Outage::kUnknown);
  EXPECT_EQ(after(1h, {}), Outage::kUnknown);
  EXPECT_EQ(after(1s, {tracker}), Outage::kNone);
}

TEST_F(ServerWithoutVideo, BelievesNoAnswerWithAnotherToken) {
  watch.set_witnesses({tracker}, {});
  ++token;
  EXPECT_EQ(after(10s, {tracker}, 5), Outage::kUnknown);
}

}  // namespace
}  // namespace mixcast
