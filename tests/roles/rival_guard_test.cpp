#include "origin/publish/rival_guard.h"

#include <gtest/gtest.h>

#include "tests/support/known_issue.h"

namespace mixcast {
namespace {

constexpr Instant kStart{1h};

TEST(RivalGuard, ARunThatBeginsAtOnceIsNotHeldUp) {
  RivalGuard guard;
  guard.advance(kStart, true);
  guard.advance(kStart + 300ms, false);
  EXPECT_EQ(guard.put_off(kStart + 300ms), kStart + 300ms);
}

TEST(RivalGuard, OneThatHadToWaitStaysBehindTheClockAlsoWithNumbersFromBeforeItsStart) {
  RivalGuard guard;
  guard.advance(kStart, true);
  guard.advance(kStart + 10s, false);
  EXPECT_EQ(guard.put_off(kStart + 8s), kStart + 10s + RivalGuard::kNews);
  EXPECT_EQ(guard.put_off(kStart + 12s), kStart + 12s + RivalGuard::kNews);
  EXPECT_EQ(guard.put_off(kNever), kNever);
}

// Another may have begun in the same millisecond.
TEST(KnownIssue, TwoLoneOriginsThatBeginAtOnceDoNotWaitToHearOfEachOther) {
  RivalGuard guard;
  guard.advance(kStart, true);
  guard.advance(kStart + 20ms, false);
  known_issue([&] { EXPECT_GT(guard.put_off(kStart + 20ms), kStart + 20ms); });
}

}  // namespace
}  // namespace mixcast
