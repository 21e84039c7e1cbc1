// Whether the picture goes on across a failover, where numbers jump.

#include "protocol/delivery/continuity.h"

#include <gtest/gtest.h>

#include "base/term.h"
#include "media/ts_packet.h"

namespace mixcast::delivery {
namespace {

constexpr std::int64_t kFrameTicks = 3600;

// One TS packet, in which a picture begins.
Bytes packet_of(int picture, std::int64_t ticks) {
  Bytes packet(kTsPacketBytes, static_cast<std::uint8_t>(picture));
  Writer out{packet};
  for (const int byte : {0x47, 0x41, 0, 0x10, 0, 0, 1, 0xe0, 0, 0, 0x80, 0x80, 5}) out.u8(byte);
  for (const auto byte :
       {0x21 | (ticks >> 29 & 0x0e), ticks >> 22, ticks >> 14 | 1, ticks >> 7, ticks << 1 | 1})
    out.u8(byte);
  return packet;
}

// Born at `frame` times 40 ms. Every 25th picture is a keyframe.
Clip clip_of(SegmentId id, int frame, int picture, std::int64_t shift = 0) {
  return {.id = id,
          .keyframe = picture % 25 == 0,
          .pictures = Pictures::in(packet_of(picture, (1000 + picture) * kFrameTicks + shift)),
          .born = Instant{frame * 40ms}};
}

Continuity played_up_to(int last) {
  Continuity continuity;
  for (int frame = 0; frame <= last; ++frame) continuity.note_played(clip_of(frame, frame, frame));
  return continuity;
}

TEST(Continuity, GoesByNumbersWithinATerm) {
  EXPECT_TRUE(played_up_to(59).goes_on(clip_of(60, 60, 60)));
  EXPECT_FALSE(played_up_to(59).goes_on(clip_of(61, 61, 60)));
}

TEST(Continuity, GoesOnWithTheVeryNextPictureOfANewOriginAlsoUnderOtherTimestamps) {
  for (const std::int64_t shift : {0, -900'000, 900'000})
    EXPECT_TRUE(played_up_to(59).goes_on(clip_of(kTermSpan, 60, 60, shift))) << shift;
}

TEST(Continuity, BreaksIfANewOriginLeavesAPictureOut) {
  EXPECT_FALSE(played_up_to(59).goes_on(clip_of(kTermSpan, 61, 61)));
}

TEST(Continuity, JudgesAFailoverThatBeginsWithoutAPictureByItsFirst) {
  for (const int picture : {60, 91}) {
    Continuity continuity = played_up_to(59);
    const Clip audio{.id = kTermSpan, .born = Instant{picture * 40ms}};
    ASSERT_TRUE(continuity.goes_on(audio));
    continuity.note_played(audio);
    EXPECT_EQ(continuity.goes_on(clip_of(kTermSpan + 1, picture, picture)), picture == 60);
  }
}

TEST(Continuity, KnowsPicturesAgainThatANewOriginWithALateInputRepeats) {
  const Continuity continuity = played_up_to(59);
  EXPECT_FALSE(continuity.goes_on(clip_of(kTermSpan, 60, 10, -900'000)));
  EXPECT_TRUE(continuity.repeats(clip_of(kTermSpan, 75, 25, -900'000)));
  EXPECT_FALSE(continuity.repeats(clip_of(kTermSpan, 125, 75)));
}

TEST(Continuity, TakesTheKeyframesOfAStillForNoRepeats) {
  Continuity continuity;
  for (const int frame : {0, 25}) continuity.note_played(clip_of(frame, frame, 0));
  EXPECT_FALSE(continuity.repeats(clip_of(kTermSpan, 50, 0)));
}

}  // namespace
}  // namespace mixcast::delivery
