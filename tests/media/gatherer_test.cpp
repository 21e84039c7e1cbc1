#include "media/gatherer.h"

#include <gtest/gtest.h>

namespace mixcast {
namespace {

class Gathering : public testing::Test {
 protected:
  // Thirty frames a second, each with a keyframe first. They are handed over `late` after their birth.
  void feed(int seconds, std::size_t frame_bytes, Duration late = 1ms) {
    for (int i = 0; i < 30 * seconds; ++i, born += 33'333us) {
      const Cut cut{born, i % 30 == 0, frame_bytes, Bytes(frame_bytes, static_cast<std::uint8_t>(i))};
      input.insert(input.end(), cut.media.begin(), cut.media.end());
      keep(born + late, gatherer.add(born + late, cut));
      if (late > 1s) continue;  // More is waiting.
      const Instant poll = std::clamp(gatherer.next_wakeup(), born + late, born + 33ms);
      keep(poll, gatherer.poll(poll));
    }
  }
  void keep(Instant now, const std::optional<Cut>& cut) {
    if (!cut) return;
    ++segments;
    keyframes += cut->keyframe;
    longest_wait = std::max(longest_wait, now - cut->born);
    EXPECT_EQ(cut->size, cut->media.size());
    EXPECT_LE(cut->size, kMaxSegmentBytes);
    EXPECT_EQ(cut->keyframe, cut->media.front() % 30 == 0);
    output.insert(output.end(), cut->media.begin(), cut->media.end());
  }
  void TearDown() override {
    keep(born, gatherer.poll(born + 1s));
    EXPECT_EQ(output, input);
  }

  Gatherer gatherer;
  Instant born{1h};
  Bytes input;
  Bytes output;
  int segments = 0;
  int keyframes = 0;
  Duration longest_wait{};
};

TEST_F(Gathering, AnOrdinaryStreamsFramesDoNotWait) {
  feed(8, 9000);

  EXPECT_EQ(segments, 240);
  EXPECT_EQ(longest_wait, 1ms);
}

TEST_F(Gathering, ASlowStreamsFramesAreJoinedForAtMostATenthOfASecond) {
  feed(4, 1500);
  segments = keyframes = 0;
  feed(8, 1500);

  EXPECT_LE(segments, 90);
  EXPECT_NEAR(keyframes, 8, 1);
  EXPECT_LE(longest_wait, 101ms);
}

TEST_F(Gathering, InputTooOldToPlayTakesFewNumbers) {
  feed(8, 9000, 30s);

  EXPECT_LE(segments, 40);
}

TEST(Gatherer, JoinedCutsKeepTheirSourceOnlyIfTheyAreOnePieceOfATake) {
  for (const int gap : {0, 188}) {
    Gatherer gatherer;
    const TakeOffset first{TakeId{7}, 376};
    const Instant now{1min};
    ASSERT_FALSE(gatherer.add(now, {.size = 188, .source = first}));
    ASSERT_FALSE(gatherer.add(now, {.size = 188, .source = first.plus(188 + gap)}));
    EXPECT_EQ(gatherer.poll(now)->source, gap == 0 ? first : TakeOffset{});
  }
}

}  // namespace
}  // namespace mixcast
