#include "origin/api/key_change.h"

#include <gtest/gtest.h>

namespace mixcast::api {
namespace {

constexpr Instant kNow{1h};
constexpr EventTime kWallNow{1000h};

Instant held_until(Duration checked_ago, Duration replaced_ago) {
  Snapshot latest{.stream_key = "new", .key_checked_at = kNow - checked_ago};
  latest.settings.note_replaced_key(sha256_hex(bytes_of("old")), kWallNow - replaced_ago);
  return key_held_until(latest, "old", kNow, kWallNow);
}

TEST(KeyChange, AnEncoderThatCameBetweenTheLastCheckAndTheChangeIsSpared) {
  EXPECT_EQ(held_until(10s, 2s), kNow - 2s);
}

TEST(KeyChange, AWrongClockAtThePartnerCountsForNothing) {
  EXPECT_EQ(held_until(10s, 1min), kNow - 10s);
  EXPECT_EQ(held_until(10s, -1min), kNow - 10s);
}

}  // namespace
}  // namespace mixcast::api
