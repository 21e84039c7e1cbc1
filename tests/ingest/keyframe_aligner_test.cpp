#include "origin/ingest/keyframe_aligner.h"

#include <gtest/gtest.h>

#include "tests/support/packer.h"

namespace mixcast::testing {
namespace {

// Two programs with B-frames, at 60 and at 15 pictures a second. The first has a keyframe each second.
Bytes ladder(int second_keyframe_interval) {
  const Scratch folder;
  run_ffmpeg(
      folder,
      fmt::format("-f lavfi -i testsrc2=size=128x72:rate=60 -f lavfi -i sine -t 4 -map 0 -map 0 -map 1 "
                  "-filter:v:1 fps=15 -c:v libx264 -preset veryfast -threads 1 -sc_threshold 0 "
                  "-g:v:0 60 -g:v:1 {} -c:a aac -program st=0:st=2 -program st=1:st=2 ladder.ts",
                  second_keyframe_interval));
  return contents(folder / "ladder.ts");
}

std::map<int, Bytes> by_pid(const Bytes& stream) {
  std::map<int, Bytes> packets;
  for (const TsPacket packet : ts_packets(stream))
    std::ranges::copy(packet.bytes(), std::back_inserter(packets[packet.pid()]));
  return packets;
}

// The first program's keyframes that follow a table, and after which the second's next picture is one too.
int switch_points(const Bytes& stream) {
  int count = 0;
  bool after_table = false;
  bool open = false;
  for (const TsPacket packet : ts_packets(stream)) {
    if (packet.pid() == 0x100 && packet.random_access()) open = after_table;
    if (packet.pid() == 0x101 && packet.starts_unit() && std::exchange(open, false) && packet.random_access())
      ++count;
    after_table = packet.pid() >= 0x1000;
  }
  return count;
}

TEST(KeyframeAligner, EveryKeyframeOfALadderBecomesASwitchPoint) {
  const Bytes stream = ladder(15);
  const Bytes aligned = ingest::KeyframeAligner{}.pass(stream);
  EXPECT_EQ(switch_points(stream), 0);
  EXPECT_EQ(switch_points(aligned), 4);
  EXPECT_TRUE(by_pid(aligned) == by_pid(stream));
}

TEST(KeyframeAligner, AKeyframeWithoutAPartnerIsHeldOnlyUntilItsMomentHasPassed) {
  const Bytes stream = ladder(22);
  ingest::KeyframeAligner aligner;
  Bytes aligned;
  int held_pictures = 0;
  const auto is_picture = [](const TsPacket& packet) {
    return packet.pid() == 0x100 && packet.starts_unit();
  };
  for (const TsPacket packet : ts_packets(stream)) {
    const Bytes out = aligner.pass(packet.bytes());
    held_pictures +=
        (is_picture(packet) ? 1 : 0) - static_cast<int>(std::ranges::count_if(ts_packets(out), is_picture));
    ASSERT_LE(held_pictures, 8);
    std::ranges::copy(out, std::back_inserter(aligned));
  }
  EXPECT_TRUE(by_pid(aligned) == by_pid(stream));
}

TEST(KeyframeAligner, OneProgramPassesAtOnceAndByteForByte) {
  const CodedClip clip = encode_clip("-c:v libx264 -preset veryfast -c:a aac");
  for (int seed = 0; seed < 30; ++seed) {
    const Bytes stream = Packer{clip, Packing::draw(seed)}.stream();
    ingest::KeyframeAligner aligner;
    for (const TsPacket packet : ts_packets(stream))
      ASSERT_TRUE(std::ranges::equal(aligner.pass(packet.bytes()), packet.bytes())) << seed;
  }
}

}  // namespace
}  // namespace mixcast::testing
