#include "origin/publish/rival_guard.h"

#include <gtest/gtest.h>

namespace mixcast {
namespace {

constexpr Instant kStart{1h};

TEST(RivalGuard, ARunThatBeginsAtOnceIsHeldUpOnlyUntilItWouldHaveHeardOfARival) {
  RivalGuard guard;
  guard.advance(kStart, true);
  guard.advance(kStart + 300ms, false);
  EXPECT_EQ(guard.put_off(kStart + 300ms), kStart + 300ms + RivalGuard::kNews);
  guard.note_answered(kStart + 449ms);
  EXPECT_EQ(guard.put_off(kStart + 300ms), kStart + 300ms + RivalGuard::kNews);
  guard.note_answered(kStart + 450ms);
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

}  // namespace
}  // namespace mixcast
