#include <gtest/gtest.h>

#include "tests/lab/story.h"

namespace mixcast::lab {
namespace {

// A browser that is cut off from 0.5 to 6 s, retries in the cut and at 7 s, and plays from `plays` on.
std::string broken_with(std::optional<Duration> first_byte, Duration plays, Change cut = Change::kCutOff) {
  Story story;
  story.omit(0, (plays - story.facts.delay) / 100ms - 1);
  story.add(0s, PageLoad::kRequested);
  story.add(500ms, cut);
  story.add(6s, Change::kRecovered);
  if (!first_byte) {
    story.add(3s, PageLoad::kRequested);
    story.add(7s, PageLoad::kRequested);
  }
  story.add(first_byte.value_or(7200ms), PageLoad::kFirstByte);
  return story.broken();
}

TEST(PageLoad, ACutBeforeTheFirstByteStopsTheClockUntilTheFirstRetryAfterIt) {
  EXPECT_EQ(broken_with(std::nullopt, 10s), "");
  EXPECT_EQ(broken_with(std::nullopt, 11s), "stall");
}

TEST(PageLoad, APartitionIsNoCutOfItsOwnLine) {
  EXPECT_EQ(broken_with(std::nullopt, 10s, Change::kPartitioned), "stall");
}

TEST(PageLoad, ACutJustAfterItExcusesNothing) { EXPECT_EQ(broken_with(400ms, 7s), "stall"); }

}  // namespace
}  // namespace mixcast::lab
