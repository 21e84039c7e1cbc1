#include "origin/ingest/rung_merger.h"

#include <gmock/gmock.h>

#include "media/pes_writer.h"
#include "origin/ingest/program_chooser.h"
#include "tests/support/coded_ladder.h"
#include "tests/support/packets.h"

namespace mixcast::ingest {
namespace {

using testing::kVideoPid;
constexpr int kRungPid = 0x1e00;
constexpr std::int64_t kFrameTicks = 3600;

// 25 pictures a second, with a keyframe each second, whose timestamps wrap after 2 s.
class Merging : public ::testing::Test {
 protected:
  // The transcoder delivers each picture so many frames late.
  void run(int frames, int lateness) {
    for (const int end = sent + frames; sent < end; ++sent) {
      const Bytes packets = picture(sent, 2, source_counter);
      source.insert(source.end(), packets.begin(), packets.end());
      starts += merger.add_source(now, packets).begins_anew ? 1 : 0;
      for (; transcoded <= sent - lateness; ++transcoded)
        merger.add_transcoded(picture(transcoded, 0, rung_counter));
      std::ranges::copy(merger.poll(now += 40ms), std::back_inserter(out));
    }
  }
  static Bytes picture(int number, int reordering, int& counter) {
    const bool key = number % 25 == 0;
    const std::int64_t pts = (number - 50) * kFrameTicks;
    const Bytes slice{0, 0, 0, 1, static_cast<std::uint8_t>(key ? 0x65 : 0x41), 0x88, 0x84, 1, 2, 3, 4, 5,
                      6, 7, 8, 9};
    Bytes packets = key ? testing::tables() : Bytes{};
    append_pes(packets, kVideoPid, counter,
               {PesPacket::kVideoStream, {{{pts, pts - reordering * kFrameTicks}}, key}, slice});
    return packets;
  }
  // By their DTS.
  [[nodiscard]] std::vector<int> numbers(int pid) const {
    std::vector<int> all;
    for (const AccessUnit& unit : read_units(out)) {
      if (unit.pid == pid) all.push_back(static_cast<int>(ticks_between(0, unit.dts) / kFrameTicks) + 52);
    }
    return all;
  }
  static std::vector<int> ranges(std::initializer_list<std::pair<int, int>> parts) {
    std::vector<int> all;
    for (auto [number, end] : parts) {
      while (number < end) all.push_back(number++);
    }
    return all;
  }

  RungMerger merger{1};
  Instant now{1h};
  Bytes source, out;
  int sent = 0, transcoded = 0, starts = 0, source_counter = 0, rung_counter = 0;
};

Bytes packets_of(int pid, ByteView stream) {
  Bytes packets;
  for (const TsPacket packet : ts_packets(stream)) {
    if (packet.pid() == pid) std::ranges::copy(packet.bytes(), std::back_inserter(packets));
  }
  return packets;
}

TEST_F(Merging, EachPictureOfTheSourceGetsOneInTheRungWithTheSameDts) {
  run(110, 7);
  run(1, 0);
  merger.end_transcoded(true);
  out = testing::join({out, merger.poll(kNever), merger.finish()});
  EXPECT_EQ(packets_of(kVideoPid, out), packets_of(kVideoPid, source));
  EXPECT_EQ(numbers(kRungPid), ranges({{0, 111}}));
  EXPECT_EQ(starts, 1);
}

TEST_F(Merging, ATranscoderThatFallsBehindCostsItsRungUntilAKeyframeAndNeverHoldsTheSourceUp) {
  run(40, 5);
  run(60, 1000);
  EXPECT_EQ(numbers(kVideoPid), ranges({{0, 87}}));  // All that came 530 ms ago.
  EXPECT_EQ(merger.missed_keyframes(), 2);
  run(50, 5);
  EXPECT_EQ(numbers(kVideoPid), ranges({{0, 137}}));
  EXPECT_EQ(numbers(kRungPid), ranges({{0, 34}, {100, 137}}));
}

TEST_F(Merging, ATranscoderThatFallsBehindAgainMustKeepUpForTenKeyframes) {
  for (int lapse = 0; lapse < 2; ++lapse) {
    run(40, 5);
    run(35, 1000);
  }
  run(275, 5);
  EXPECT_EQ(numbers(kRungPid), ranges({{0, 34}, {75, 109}, {375, 412}}));
}

TEST_F(Merging, ANewTranscoderBeginsAtTheNextKeyframe) {
  run(30, 5);
  merger.end_transcoded(false);
  run(20, 1000);
  EXPECT_EQ(starts, 1);
  transcoded = 50;
  run(40, 5);
  EXPECT_EQ(starts, 2);
  EXPECT_EQ(numbers(kRungPid), ranges({{0, 24}, {50, 77}}));
}

TEST(RungMerger, ASourceThatCanHaveNoRungsPassesUnchangedAndIsToldWhy) {
  for (const auto& [stream, cause] : {std::pair{testing::encode_ladder(), "--program"},
                                      {testing::encode_clip("-c:v mpeg2video -c:a aac").muxed, "to H.264"}}) {
    RungMerger merger{1};
    EXPECT_FALSE(merger.add_source({}, stream).begins_anew);
    EXPECT_TRUE(merger.poll(kNever) == stream);
    EXPECT_THAT(merger.refusal().value_or(""), ::testing::HasSubstr(cause));
  }
}

TEST(ProgramChooser, ItKeepsTheChosenProgramsInTheirOrderAndNamesOneThatIsMissing) {
  const Bytes stream = testing::encode_ladder();
  ProgramChooser chooser{{3, 9, 1}};
  const Bytes chosen = chooser.pass(stream);
  EXPECT_EQ(testing::frame_hashes(chosen, "-map 0:v:0"), testing::frame_hashes(stream, "-map 0:v:2"));
  for (const int pid : {0x100, 0x102, 0x103, 0x104})
    EXPECT_EQ(packets_of(pid, chosen), packets_of(pid, stream));
  EXPECT_EQ(packets_of(0x101, chosen), Bytes{});
  EXPECT_EQ(chooser.poll_complaint(), "refused --program 9: the input's programs are 1, 2, 3");
}

}  // namespace
}  // namespace mixcast::ingest
