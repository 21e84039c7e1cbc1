#include "origin/failover/parting.h"

#include <gtest/gtest.h>

#include "tests/support/known_issue.h"

namespace mixcast::standby {
namespace {

constexpr Instant kEnd{1h};
constexpr LinkId kDialed{1};
constexpr LinkId kAnswered{2};

struct PartingTest : testing::Test {
  PartingTest() {
    for (const LinkId link : {kDialed, kAnswered}) parting.note_heard(kEnd, link);
    EXPECT_FALSE(parting.is_done(kEnd, true));
  }

  Parting parting;
};

TEST_F(PartingTest, WithNothingToCopyOneWordEachWayIsEnough) {
  parting.note_no_more(kEnd, kDialed);
  EXPECT_FALSE(parting.is_done(kEnd + 100ms, true));
  parting.note_no_more(kEnd + 100ms, kAnswered);
  EXPECT_TRUE(parting.is_done(kEnd + 200ms, true));
}

TEST_F(PartingTest, TheLiveInputOfAPartnerThatHasStartedSinceIsNoReasonToStay) {
  Instant now = kEnd;
  for (; !parting.is_done(now, true); now += 100ms) {
    parting.note_piece(now, kDialed);
    parting.note_only_live_input(now, now >= kEnd + 20s);
  }
  EXPECT_GT(now, kEnd + 22s);
  EXPECT_LT(now, kEnd + 24s);
}

TEST_F(PartingTest, SilenceInMidCopyDoesNotPassForItsEnd) {
  for (const LinkId link : {kDialed, kAnswered}) parting.note_no_more(kEnd, link);
  parting.note_piece(kEnd + 1s, kAnswered);
  EXPECT_FALSE(parting.is_done(kEnd + 9s, false));
  parting.note_piece(kEnd + 9s, kAnswered);
  EXPECT_FALSE(parting.is_done(kEnd + 18s, false));
  parting.note_no_more(kEnd + 18s, kAnswered);
  EXPECT_TRUE(parting.is_done(kEnd + 18500ms, false));
}

TEST_F(PartingTest, APartnerThatIsSilentFromTheEndOnDoesNotPassForHavingNothing) {
  known_issue([&] { EXPECT_FALSE(parting.is_done(kEnd + 14s, true)); });
}

TEST_F(PartingTest, APartnerThatIsGoneIsAwaitedFromWhenItWasLastHeard) {
  Parting later;
  later.note_heard(kEnd - 8s, kDialed);
  EXPECT_FALSE(later.is_done(kEnd, true));
  EXPECT_TRUE(later.is_done(kEnd + 3s, true));
}

TEST_F(PartingTest, NorDoesOneThatNeverAsksHoldItForLong) {
  parting.note_heard(kEnd + Parting::kPatience, kAnswered);
  EXPECT_TRUE(parting.is_done(kEnd + Parting::kPatience + 1ms, true));
}

TEST_F(PartingTest, NorOneThatAsksForEver) {
  parting.note_piece(kEnd + Parting::kLongestStay, kAnswered);
  EXPECT_TRUE(parting.is_done(kEnd + Parting::kLongestStay + 1ms, false));
}

}  // namespace
}  // namespace mixcast::standby
