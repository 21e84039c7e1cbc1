#include "protocol/transport/fast_path.h"

#include <gtest/gtest.h>

namespace mixcast {
namespace {

class FastLink : public testing::Test {
 protected:
  // Returns how long it used the fast path.
  Duration run_for(Duration span, bool bulk) {
    Duration used{};
    for (const Instant end = now_ + span; now_ < end; now_ += 10ms) {
      if (now_ == answer_at_) path_.note_heard();
      departures_ += path_.poll_left(now_, allowed_) ? 1 : 0;
      if (allowed_ && path_.poll_knock(now_)) {
        ++knocks_;
        if (works_ && answer_at_ <= now_) answer_at_ = now_ + 110ms;
      }
      used += path_.carries(now_, bulk) ? 10ms : 0ms;
    }
    return used;
  }

  FastPath path_;
  Instant now_{1h};
  Instant answer_at_ = kLongAgo;
  bool works_ = true;
  bool allowed_ = true;
  int knocks_ = 0;
  int departures_ = 0;
};

TEST_F(FastLink, AnIdleLinkKnocksOnceAndIsReadyForItsFirstBulk) {
  EXPECT_EQ(run_for(60s, false), 0ms);
  EXPECT_EQ(knocks_, 1);
  EXPECT_EQ(run_for(10s, true), 10s);
}

TEST_F(FastLink, ItIsLeftWithinALeaseOfItsFailureAndTakenAgain) {
  run_for(5s, true);
  works_ = false;
  EXPECT_LT(run_for(30s, true), 1200ms);
  EXPECT_EQ(departures_, 1);
  works_ = true;
  EXPECT_GT(run_for(30s, true), 24s);
}

TEST_F(FastLink, AnEndThatCannotTakeItIsSeldomAsked) {
  works_ = false;
  EXPECT_EQ(run_for(60s, true), 0ms);
  EXPECT_LT(knocks_, 30);
}

TEST_F(FastLink, TheSwitchEndsItAtOnceThoughAnAnswerIsOnItsWay) {
  run_for(950ms, true);
  allowed_ = false;
  EXPECT_EQ(run_for(10s, true), 0ms);
  EXPECT_EQ(departures_, 1);
  allowed_ = true;
  EXPECT_GT(run_for(10s, true), 9s);
}

}  // namespace
}  // namespace mixcast
