#include "protocol/mesh/neighbors/poll.h"

#include <gtest/gtest.h>

namespace mixcast {
namespace {

class Poll : public testing::Test {
 protected:
  Poll() {
    for (Neighbor& neighbor : neighbors_) {
      neighbor = {.status_heard = Instant{1h}};
      all_.push_back(&neighbor);
    }
  }

  std::array<Neighbor, 6> neighbors_;
  Neighbors all_;
};

TEST_F(Poll, OneLiarDoesNotSetTheRateBeforeTheFirstSegment) {
  neighbors_[0].offer.stream_rate = Rate::kbps(60'000);
  EXPECT_EQ(polled_rate(all_), Rate{});
  EXPECT_EQ(polled_rate(std::span{all_}.first(2)), Rate{});
  for (int i = 1; i < 5; ++i) neighbors_[i].offer.stream_rate = Rate::kbps(2500);
  EXPECT_EQ(polled_rate(all_), Rate::kbps(2500));
}

TEST_F(Poll, OnlyAMajorityOfThreeOrMoreRaisesTheAlarm) {
  neighbors_[0].alarm = neighbors_[1].alarm = neighbors_[2].alarm = 10min;
  EXPECT_EQ(polled_alarm(all_), 0ms);
  EXPECT_EQ(polled_alarm(std::span{all_}.first(2)), 0ms);
  neighbors_[3].alarm = 1min;
  EXPECT_EQ(polled_alarm(all_), 1min);
}

TEST(PollOfTwenty, ItTakesMoreThanHalfToRaiseTheAlarm) {
  std::array<Neighbor, 20> neighbors;
  Neighbors all;
  for (Neighbor& neighbor : neighbors) all.push_back(&(neighbor = {.status_heard = Instant{}}));
  for (int i = 0; i < 10; ++i) neighbors[i].alarm = 10min;
  EXPECT_EQ(polled_alarm(all), 0ms);
  neighbors[10].alarm = 1min;
  EXPECT_EQ(polled_alarm(all), 1min);
}

TEST(PollOfTwenty, OrMoreThanTwoFifthsOfThoseThatHaveDelivered) {
  std::array<Neighbor, 20> neighbors;
  Neighbors all;
  for (Neighbor& neighbor : neighbors) all.push_back(&(neighbor = {.status_heard = Instant{}}));
  for (int i = 0; i < 10; ++i) neighbors[i].path.note_delivery();
  for (int i = 6; i < 14; ++i) neighbors[i].alarm = 10min;
  EXPECT_EQ(polled_alarm(all), 0ms);
  neighbors[5].alarm = 1min;
  EXPECT_EQ(polled_alarm(all), 1min);
}

TEST(PollOfTwenty, ItTakesAQuarterAndAtLeastThreeToMakeAHostWary) {
  std::array<Neighbor, 20> neighbors;
  Neighbors all;
  for (Neighbor& neighbor : neighbors) all.push_back(&neighbor);
  for (int i = 0; i < 4; ++i) neighbors[i].offer.cheated = true;
  EXPECT_FALSE(polled_cheats(all));
  EXPECT_FALSE(polled_cheats(std::span{all}.first(2)));
  neighbors[4].offer.cheated = true;
  EXPECT_TRUE(polled_cheats(all));
}

TEST_F(Poll, StrangersHaveNoVote) {
  for (int i = 0; i < 4; ++i) neighbors_[i] = {};
  neighbors_[4].offer.stream_rate = neighbors_[5].offer.stream_rate = Rate::kbps(2500);
  EXPECT_EQ(polled_rate(all_), Rate::kbps(2500));
}

}  // namespace
}  // namespace mixcast
