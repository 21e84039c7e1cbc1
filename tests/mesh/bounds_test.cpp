// What a neighbor can make us keep.
#include <gtest/gtest.h>

#include "lab/stand_in_crypto.h"
#include "mesh/neighbors/neighborhood.h"
#include "mesh/supply/push_queue.h"

namespace mixcast {
namespace {

constexpr Instant kNow{1h};

TEST(Bounds, BacklogTakesHalfOfThePushQueueAndLivePacketsTheRest) {
  PushQueue queue{100};
  for (const bool backlog : {true, false}) {
    for (int i = 0; i < 1'000; ++i) queue.add({.turn = kNow, .segment = i, .backlog = backlog});
  }
  std::array<int, 2> taken{};
  while (const auto push = queue.take(kNow)) ++taken[push->backlog ? 1 : 0];
  EXPECT_EQ(taken, (std::array{50, 50}));
}

TEST(Bounds, OnlyTheLatestPushesAreRememberedForReplacement) {
  PushQueue queue{80};
  for (std::uint16_t counter = 0; counter < 200; ++counter) queue.note_sent({.segment = counter}, counter);
  const std::vector<Push> lost = queue.take_lost({}, {.first = 0, .count = 200});
  EXPECT_EQ(lost.size(), 10);
  for (const Push& push : lost) EXPECT_GE(push.segment, 190);
}

TEST(Bounds, NotesForOneNeighborFitInADatagram) {
  Neighborhood neighbors{lab::stand_in_crypto(), {.max_links = 4}, 4, {}};
  Neighbor neighbor;
  for (int i = 0; i < 1'000; ++i) neighbors.post(neighbor, wire::RepairRefusal{i});
  EXPECT_GT(neighbor.notes.size(), 0);
  EXPECT_LT(neighbor.notes.size(), kMaxDatagram / 2);
}

}  // namespace
}  // namespace mixcast
