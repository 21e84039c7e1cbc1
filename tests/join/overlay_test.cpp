#include "origin/join/overlay.h"

#include <gtest/gtest.h>

#include "base/random.h"
#include "media/pes_writer.h"

namespace mixcast::joiner {
namespace {

constexpr int kPid = 0x101;

// The audio frames in those ranges. From frame 100 on they are all alike.
Bytes frames(std::initializer_list<std::pair<int, int>> ranges) {
  Bytes media;
  int counter = 0;
  for (const auto& [from, to] : ranges) {
    for (int frame = from; frame < to; ++frame) {
      Random random(std::min(frame, 100));
      Bytes sound(150);
      for (std::uint8_t& byte : sound) byte = random.below(256);
      append_pes(media, kPid, counter, {PesPacket::kAudioStream, {{{frame * 1920, frame * 1920}}}, sound});
    }
  }
  return media;
}

bool proves(const Bytes& old, const Bytes& next, const Bytes& result, bool may_abut = false) {
  Overlay overlay{kPid, {old, {}}, {{}, next}, {}, may_abut};
  for (const TsPacket packet : ts_packets(result)) overlay.add(packet);
  return overlay.is_proved();
}

TEST(Overlay, ItProvesOnlyATrackThatHasEachFrameOfBothOnce) {
  const Bytes old = frames({{10, 50}});
  const Bytes next = frames({{48, 90}});
  EXPECT_TRUE(proves(old, next, frames({{0, 99}})));
  EXPECT_FALSE(proves(old, next, frames({{0, 50}, {48, 99}})));
  EXPECT_FALSE(proves(old, next, frames({{0, 50}, {49, 99}})));
  EXPECT_FALSE(proves(old, next, frames({{0, 50}, {51, 99}})));
}

TEST(Overlay, TracksThatOnlyMeetMayLackSomethingUnlessAnEncoderBeganThere) {
  const Bytes old = frames({{10, 50}});
  const Bytes next = frames({{55, 90}});
  const Bytes result = frames({{0, 50}, {55, 99}});
  EXPECT_FALSE(proves(old, next, result));
  EXPECT_TRUE(proves(old, next, result, true));
}

TEST(Overlay, SilenceProvesNothing) {
  EXPECT_FALSE(proves(frames({{110, 150}}), frames({{140, 180}}), frames({{90, 145}, {150, 199}})));
}

}  // namespace
}  // namespace mixcast::joiner
