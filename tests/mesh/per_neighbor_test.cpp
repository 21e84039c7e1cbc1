#include <gtest/gtest.h>

#include "protocol/mesh/neighbors/outbox.h"

namespace mixcast {
namespace {

TEST(PerNeighbor, BeginsAfreshWhenALinkReturnsToTheRung) {
  PerNeighbor<int> values{4};
  const Neighbor first{.id = {2, 7}, .opened = Instant{1s}};
  const Neighbor returned{.id = first.id, .opened = Instant{9s}};
  values[first] = 5;

  EXPECT_EQ(std::as_const(values)[first], 5);
  EXPECT_EQ(std::as_const(values)[returned], 0);
  EXPECT_EQ(values[returned], 0);
}

TEST(PerNeighbor, ALinkThatLeftWhileItsStatusWasQueuedGetsAStatusWhenItReturns) {
  Outbox outbox{4};
  const Neighbor first{.id = {2, 7}, .opened = Instant{1s}};
  outbox.send_status(first);
  ASSERT_EQ(outbox.poll(), first.id);

  outbox.send_status({.id = first.id, .opened = Instant{9s}});
  EXPECT_EQ(outbox.poll(), first.id);
}

TEST(PerLink, OutlastsAReturnButNotTheLink) {
  PerLink<int> values{4};
  values[{.id = {2, 7}, .opened = Instant{1s}}] = 5;

  EXPECT_EQ((values[{.id = {2, 7}, .opened = Instant{9s}}]), 5);
  EXPECT_EQ((values[{.id = {2, 8}, .opened = Instant{9s}}]), 0);
}

}  // namespace
}  // namespace mixcast
