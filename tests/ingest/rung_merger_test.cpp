#include "origin/ingest/rung_merger.h"

#include <gmock/gmock.h>

#include "media/pes_writer.h"
#include "media/rung_label.h"
#include "media/table_writer.h"
#include "origin/ingest/keyframe_aligner.h"
#include "origin/ingest/program_chooser.h"
#include "tests/support/coded_ladder.h"
#include "tests/support/known_issue.h"
#include "tests/support/packets.h"

namespace mixcast::ingest {
namespace {

using testing::kVideoPid;
constexpr int kRungPid = 0x1e00;
constexpr std::int64_t kFrameTicks = 3600;
const std::vector<std::string> kNames{"source", "small"};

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
  static Bytes picture(int number, int reordering, int& counter, bool key = false) {
    key = key || number % 25 == 0;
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

  RungMerger merger{kNames};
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

TEST_F(Merging, ATranscoderThatDiesCostsItsRungNothing) {
  run(20, 5);
  // At each place in a keyframe interval.
  for (int death = 0; death < 25; ++death) {
    run(48, 5);
    const RungMerger::Resumption resumption = merger.resume().value_or(RungMerger::Resumption{});
    const std::vector<AccessUnit> again = read_units(resumption.packets);
    ASSERT_TRUE(!again.empty() && again.front().keyframe);
    const auto first = static_cast<int>(ticks_between(0, again.front().pts) / kFrameTicks) + 50;
    EXPECT_EQ(first + std::ssize(again), sent);
    EXPECT_FALSE(merger.resume()) << "Those very pictures may have killed it.";
    transcoded = first + static_cast<int>(resumption.delivered.at(0) / 40ms) + 1;
    run(3, 1000);
    merger.add_transcoded(picture(transcoded++, 0, rung_counter, true));
  }
  run(50, 5);
  EXPECT_EQ(numbers(kRungPid), numbers(kVideoPid));
  EXPECT_EQ(starts, 1);
}

TEST_F(Merging, TheSourceIsHeldForAboutHalfASecond) {
  run(100, 5);
  const Duration in_memory = (100 - std::ssize(numbers(kVideoPid))) * 40ms;
  EXPECT_LE(in_memory, 530ms);
}

TEST_F(Merging, AStallJustAfterAKeyframeCostsTheRungNothing) {
  run(52, 5);
  std::ranges::copy(merger.poll(now += 700ms), std::back_inserter(out));
  run(60, 5);
  EXPECT_EQ(numbers(kRungPid), ranges({{0, 99}}));
}

TEST_F(Merging, ALongStallCostsTheRungNothingWhereverItComes) {
  for (int stall = 0; stall < 25; ++stall) {
    run(51, 5);
    std::ranges::copy(merger.poll(now += 3s), std::back_inserter(out));
    EXPECT_TRUE(merger.is_on_air());
  }
  run(60, 5);
  EXPECT_EQ(numbers(kRungPid), numbers(kVideoPid));
}

TEST_F(Merging, AStallExcusesNoTranscoderThatStaysBehind) {
  run(52, 5);
  std::ranges::copy(merger.poll(now += 3s), std::back_inserter(out));
  run(16, 1000);
  EXPECT_FALSE(merger.is_on_air());
  run(45, 5);
  EXPECT_EQ(numbers(kRungPid), ranges({{0, 46}, {75, 100}}));
}

TEST_F(Merging, TheRungGetsItsLastPicturesThoughTheLastKeyframeHasLeftWithoutThem) {
  run(53, 5);
  std::ranges::copy(merger.poll(now += 3s), std::back_inserter(out));
  for (; transcoded < 53; ++transcoded) merger.add_transcoded(picture(transcoded, 0, rung_counter));
  merger.end_transcoded(true);
  out = testing::join({out, merger.finish()});
  EXPECT_EQ(numbers(kRungPid), ranges({{0, 53}}));
}

TEST_F(Merging, SlidesCostTheRungNothing) {
  run(70, 5);
  for (int slide = 0; slide < 15; ++slide) {
    run(1, 5);
    std::ranges::copy(merger.poll(now += 1s), std::back_inserter(out));
  }
  run(60, 5);
  EXPECT_EQ(numbers(kVideoPid), ranges({{0, 132}}));
  EXPECT_THAT(numbers(kRungPid), ::testing::IsSupersetOf(ranges({{0, 70}, {100, 132}})));
  known_issue([&] { EXPECT_EQ(numbers(kRungPid), numbers(kVideoPid)); });
}

TEST_F(Merging, NoStallHoldsTheSourceForOverASecond) {
  run(52, 5);
  std::ranges::copy(merger.poll(now += 920ms), std::back_inserter(out));
  EXPECT_EQ(numbers(kVideoPid), ranges({{0, 52}}));
}

TEST_F(Merging, TimestampsThatBeginAgainCostTheRungNothing) {
  run(75, 5);
  const RungMerger::Work work = merger.add_source(now, picture(0, 2, source_counter));
  EXPECT_FALSE(work.begins_anew);
  ASSERT_EQ(work.successors.size(), 1);
  for (; transcoded < 75; ++transcoded) merger.add_transcoded(picture(transcoded, 0, rung_counter));
  merger.switch_transcoder();
  sent = 1;
  transcoded = 0;
  run(40, 5);
  EXPECT_EQ(numbers(kRungPid), ranges({{0, 75}, {0, 28}}));
}

TEST_F(Merging, TheTablesNameTheRungs) {
  run(30, 5);
  ProgramTables tables;
  for (const TsPacket packet : ts_packets(out)) tables.observe(packet);
  EXPECT_EQ(labelled_rungs(tables.videos()), kNames);
}

constexpr int kNewPid = 0x180;

// A new PMT for the stream's first program, and a packet of the track that it adds.
Bytes new_track_for(ByteView stream) {
  ProgramTables tables;
  for (const TsPacket packet : ts_packets(stream)) tables.observe(packet);
  ProgramMap program = tables.main();
  program.streams.push_back({.pid = kNewPid, .type = 0x0f});
  int counter = 7;
  return testing::join(
      {section_packets(program.pmt_pid, pmt_section(program, 9), counter), testing::packet(kNewPid)});
}

bool names_new_track_in_time(ByteView stream) {
  ProgramTables tables;
  for (const TsPacket packet : ts_packets(stream)) {
    if (packet.pid() == kNewPid) return tables.find(kNewPid) != nullptr;
    tables.observe(packet);
  }
  return false;
}

TEST_F(Merging, ANewTrackDoesNotOvertakeItsTables) {
  run(30, 5);
  std::ignore = merger.add_source(now, new_track_for(source));
  run(30, 5);
  EXPECT_TRUE(names_new_track_in_time(out));
  EXPECT_EQ(starts, 1);
}

TEST(KeyframeAligner, ANewTrackDoesNotOvertakeItsTables) {
  const Bytes stream = testing::encode_ladder();
  KeyframeAligner aligner;
  EXPECT_TRUE(names_new_track_in_time(aligner.pass(testing::join({stream, new_track_for(stream)}))));
}

TEST(RungMerger, EachSizeGoesWholeToATranscoderOfItsOwn) {
  const Bytes small = testing::encode_clip("-c:v libx264 -bf 0 -c:a aac", 2).muxed;
  const Bytes large =
      testing::encode_clip("-c:v libx264 -bf 0 -c:a aac -output_ts_offset 2.03", 2, "256x144").muxed;
  const RungMerger::Work work = RungMerger{kNames}.add_source({}, testing::join({small, large}));
  ASSERT_EQ(work.successors.size(), 1);
  EXPECT_EQ(testing::frame_hashes(work.packets, "-map 0:v"), testing::frame_hashes(small, "-map 0:v"));
  EXPECT_EQ(testing::frame_hashes(work.successors[0], "-map 0:v"), testing::frame_hashes(large, "-map 0:v"));
}

TEST(RungMerger, ASourceThatCanHaveNoRungsPassesUnchangedAndIsToldWhy) {
  for (const auto& [stream, cause] : {std::pair{testing::encode_ladder(), "--program"},
                                      {testing::encode_clip("-c:v mpeg2video -c:a aac").muxed, "to H.264"}}) {
    RungMerger merger{kNames};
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
