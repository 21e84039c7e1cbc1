#include <gtest/gtest.h>

#include "base/random.h"
#include "media/cargo.h"
#include "origin/ingest/hls/wrapper.h"

namespace mixcast::ingest::hls {
namespace {

constexpr Duration kSegment = 2s;
constexpr Duration kFrame = Wrapper::kFramePeriod;
constexpr int kFrames = 300;

// The frames of a server that gets each segment of two variants so long after it was made.
std::vector<Segment> carry(Duration lateness, bool is_spare = false) {
  const Instant start{1h};
  Wrapper wrapper{start,
                  {},
                  {{{.program = 1, .height = 720, .rung_name = "720p"},
                    {.program = 2, .height = 360, .rung_name = "360p"}}}};
  std::vector<Segment> frames;
  Random random{1};
  for (int fetched = 0; std::ssize(frames) < kFrames;) {
    const Duration time = (std::ssize(frames) + 1) * kFrame;
    for (; fetched / 2 * kSegment + lateness <= time; ++fetched) {
      Bytes bytes(20'000);
      for (std::uint8_t& byte : bytes) byte = random.below(4);
      const std::string name = std::to_string(fetched / 2) + ".ts";
      EXPECT_TRUE(wrapper.add(start + time, {.track = fetched % 2U,
                                             .name = name,
                                             .address = std::to_string(fetched),
                                             .bytes = bytes,
                                             .duration = kSegment,
                                             .is_spare = is_spare}));
    }
    frames.push_back({.born = EventTime{time}, .media = wrapper.poll(start + time).at(0).packets});
  }
  return frames;
}

// `before` up to frame `seam`, and then `after` without the first `lost` ones.
std::vector<std::string> lacks_of(const std::vector<Segment>& before, const std::vector<Segment>& after,
                                  int seam, int lost = 0) {
  cargo::Inventory inventory;
  for (int i = 0; i < seam; ++i) inventory.add(before[i]);
  for (int i = seam + lost; i < kFrames; ++i) inventory.add(after[i]);
  EXPECT_TRUE(inventory.is_carried());
  std::vector<std::string> names;
  for (const auto& lack : inventory.incomplete()) names.push_back(lack.name);
  std::ranges::sort(names);
  return names;
}

TEST(Carrying, AFailoverLosesNothingThoughTheStandbyFetchesSooner) {
  const auto primary = carry(900ms);
  for (const Duration lateness : {0ms, 700ms, 1500ms}) {
    const auto standby = carry(lateness, true);
    for (int seam = 100; seam < 150; ++seam) EXPECT_TRUE(lacks_of(primary, standby, seam).empty()) << seam;
  }
}

TEST(Carrying, WhatAFailoverHasLeftOutIsNamed) {
  using Names = std::vector<std::string>;
  EXPECT_EQ(lacks_of(carry(200ms), carry(120ms), 120), (Names{"2.ts of track 0", "2.ts of track 1"}));
  // The primary had yet to get it, and the standby is past it.
  EXPECT_EQ(lacks_of(carry(2200ms), carry(280ms), 153), (Names{"2.ts of track 0", "2.ts of track 1"}));
}

TEST(Carrying, ASegmentThatIsCutOffWithTheInputIsNoHole) {
  const auto frames = carry(0ms);
  EXPECT_TRUE(lacks_of(frames, frames, 0, 71).empty());
  EXPECT_TRUE(lacks_of(frames, frames, 70, 73).empty());
}

}  // namespace
}  // namespace mixcast::ingest::hls
