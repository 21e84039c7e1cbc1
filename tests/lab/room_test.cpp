#include "lab/check/room.h"

#include <gtest/gtest.h>

#include "tests/lab/story.h"

namespace mixcast::lab {
namespace {

// Two viewers with this many streams of upload each. The first is shed from the 10th second on.
std::int64_t waited(double streams, Duration shed_for, std::optional<Change> change = {}) {
  const Story story;
  Record record(story.facts, 1);
  for (const Publication& segment : story.published) record.publications.add(segment);
  Tally& tally = record.tallies[0];
  const ViewerFacts viewer{.uplink = Rate::of(188, 100ms) * streams};
  ViewerJudge shed(record, viewer, 0s);
  ViewerJudge other(record, viewer, 0s);
  if (change) other.observe(tally, 0s, *change);
  for (Duration at = 1s; at < 60s; at += 1s) {
    shed.observe(tally, at, ViewerStats{.waiting = at > 10s && at <= 10s + shed_for});
    other.observe(tally, at, ViewerStats{});
  }
  return seconds_waited_with_room(record, tally);
}

TEST(Room, ALongWaitCountsWhileUploadIsAmple) { EXPECT_EQ(waited(2, 15s), 5); }

TEST(Room, AShortWaitDoesNot) { EXPECT_EQ(waited(2, 10s), 0); }

TEST(Room, NorDoesAWaitInAShortage) {
  EXPECT_EQ(waited(1.3, 40s), 0);
  EXPECT_EQ(waited(2, 40s, Change::kThrottled), 0);
  EXPECT_EQ(waited(2, 40s, Change::kCutOff), 0);
}

}  // namespace
}  // namespace mixcast::lab
