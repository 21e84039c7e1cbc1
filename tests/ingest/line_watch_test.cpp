#include "origin/ingest/line_watch.h"

#include <gtest/gtest.h>

namespace mixcast::ingest {
namespace {

TEST(LineWatch, ALineIsClearOnlyWhileItKeepsRunningEmpty) {
  LineWatch watch;
  Instant now{1h};
  for (int i = 0; i < 100; ++i) EXPECT_EQ(watch.note(now += 50ms, true), i >= 6) << i;
  for (int i = 0; i < 100; ++i) EXPECT_EQ(watch.note(now += 50ms, false), i < 12) << i;
}

TEST(LineWatch, ABurstOfSignsOrAFewByChanceProveNothing) {
  LineWatch watch;
  Instant now{1h};
  for (int i = 0; i < 10'000; ++i) ASSERT_FALSE(watch.note(now += 1ms, i % 400 < 50)) << i;
}

}  // namespace
}  // namespace mixcast::ingest
