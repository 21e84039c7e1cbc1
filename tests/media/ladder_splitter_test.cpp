#include "media/ladder_splitter.h"

#include <gmock/gmock.h>

#include "media/cutter.h"
#include "media/rung_label.h"
#include "media/table_writer.h"
#include "tests/support/coded_ladder.h"
#include "tests/support/known_issue.h"

namespace mixcast {
namespace {

using testing::encode_ladder;
using testing::frame_hashes;
using ::testing::HasSubstr;

// Plays four seconds of a stream through the cutter and the splitter.
struct Splitting {
  explicit Splitting(ByteView stream, std::vector<std::string> names = {}) : splitter(std::move(names)) {
    for (const TsPacket packet : ts_packets(stream)) {
      now += Duration{4s} / static_cast<std::int64_t>(stream.size() / kTsPacketBytes);
      cutter.handle_packet(now, now, packet);
      cutter.handle_wakeup(now);
      collect(now);
    }
    cutter.handle_end();
    collect(kNever);
  }

  void collect(Instant until) {
    while (auto cut = cutter.poll_cut())
      splitter.add(now, {.id = ++number, .keyframe = cut->keyframe, .size = cut->size, .media = cut->media});
    while (auto split = splitter.poll(until)) splits.push_back(std::move(*split));
    warnings += splitter.poll_warning().value_or("");
  }
  // What a viewer gets who takes the next of these rungs at each switch point.
  [[nodiscard]] Bytes watch(const std::vector<Rung>& rungs) const {
    Bytes out;
    std::size_t passed = 0;
    for (const LadderSplitter::Split& split : splits) {
      passed += split.switch_point ? 1 : 0;
      const Bytes& media = split.versions.at(rungs[(passed - 1) % rungs.size()] - kTopRung).media;
      out.insert(out.end(), media.begin(), media.end());
    }
    return out;
  }
  [[nodiscard]] auto switch_points() const {
    return std::ranges::count_if(splits, &LadderSplitter::Split::switch_point);
  }
  [[nodiscard]] bool whole() const {
    return !splits.empty() &&
           std::ranges::all_of(splits, [](const auto& split) { return split.versions.empty(); });
  }

  Cutter cutter;
  LadderSplitter splitter;
  Instant now{1h};
  SegmentId number = 0;
  std::vector<LadderSplitter::Split> splits;
  std::string warnings;
};

TEST(LadderSplitter, SwitchingAtEverySwitchPointGivesEachPictureOnceAndAllSound) {
  const Bytes stream = encode_ladder();
  const Splitting run{stream, {"large", "medium", "small"}};
  EXPECT_EQ(run.splits.at(0).ladder, (Ladder{{"large", 144}, {"medium", 96}, {"small", 48}, {"audio", 0}}));
  ASSERT_EQ(run.switch_points(), 4);
  EXPECT_EQ(run.warnings, "");

  const std::vector<Rung> rungs{3, 1, 2, 1};
  std::vector<std::string> expected;
  for (int second = 0; second < 4; ++second) {
    const auto all = frame_hashes(stream, fmt::format("-map 0:v:{}", rungs[second] - kTopRung));
    const int fps = rungs[second] == kTopRung ? 60 : 30;
    ASSERT_EQ(all.size(), 4 * fps);
    expected.insert(expected.end(), all.begin() + second * fps, all.begin() + (second + 1) * fps);
  }
  EXPECT_EQ(frame_hashes(run.watch(rungs), "-map 0:v"), expected);
  for (const std::string sound : {"-map 0:a:0 -c copy", "-map 0:a:1 -c copy"})
    EXPECT_EQ(frame_hashes(run.watch(rungs), sound), frame_hashes(stream, sound));
}

TEST(LadderSplitter, AVersionIsAStreamOfOneProgram) {
  const Bytes version = Splitting{encode_ladder()}.watch({2});
  ProgramTables tables;
  for (const TsPacket packet : ts_packets(version)) tables.observe(packet);
  EXPECT_EQ(tables.programs().size(), 1);
  EXPECT_EQ(tables.streams().size(), 3);
  EXPECT_EQ(tables.crc_errors(), 0);
}

TEST(LadderSplitter, TheAudioRungHasEveryLanguageAndNoVideo) {
  const Bytes stream = encode_ladder();
  const Bytes version = Splitting{stream}.watch({4});
  for (const std::string audio : {"-map 0:a:0 -c copy", "-map 0:a:1 -c copy"})
    EXPECT_EQ(frame_hashes(version, audio), frame_hashes(stream, audio));
  constexpr int kVideoPid = 0x100;
  for (const TsPacket packet : ts_packets(version)) ASSERT_NE(packet.pid(), kVideoPid);
}

TEST(LadderSplitter, SeveralVideoTracksInOneProgramAreALadder) {
  const testing::Scratch folder;
  testing::run_ffmpeg(folder,
                      "-f lavfi -i testsrc2=s=128x72:r=30 -f lavfi -i sine -t 4 -map 0 -map 0 -map 1 "
                      "-s:v:1 64x36 -c:v libx264 -bf 0 -g 30 -sc_threshold 0 -c:a aac one.ts");
  const Bytes stream = testing::contents(folder / "one.ts");
  const Splitting run{stream};
  EXPECT_EQ(run.splits.at(0).ladder, (Ladder{{"r0", 72}, {"r1", 36}, {"audio", 0}}));
  ASSERT_EQ(run.switch_points(), 4);
  EXPECT_EQ(frame_hashes(run.watch({2}), "-map 0:v"), frame_hashes(stream, "-map 0:v:1"));
}

TEST(LadderSplitter, RungsAreOrderedByHeightWhateverTheOrderOfThePrograms) {
  const Bytes stream = encode_ladder("-bf 0 -force_key_frames 'expr:gte(t,n_forced)' -s:v:0 64x36");
  const Splitting run{stream};
  EXPECT_EQ(run.splits.at(0).ladder, (Ladder{{"r0", 96}, {"r1", 48}, {"r2", 36}, {"audio", 0}}));
  ASSERT_EQ(run.switch_points(), 4);
  EXPECT_EQ(run.warnings, "");
  for (const Rung rung : {1, 2, 3})
    EXPECT_EQ(frame_hashes(run.watch({rung}), "-map 0:v"),
              frame_hashes(stream, fmt::format("-map 0:v:{}", rung % 3)));
}

Bytes with_first_program(ByteView stream, const std::function<void(ProgramMap&)>& change) {
  ProgramTables tables;
  for (const TsPacket packet : ts_packets(stream)) tables.observe(packet);
  ProgramMap program = tables.main();
  change(program);
  Bytes changed;
  int counter = 0;
  for (const TsPacket packet : ts_packets(stream)) {
    const Bytes pmt = packet.pid() == program.pmt_pid
                          ? section_packets(packet.pid(), pmt_section(program, 0), counter)
                          : Bytes{};
    std::ranges::copy(pmt.empty() ? packet.bytes() : ByteView{pmt}, std::back_inserter(changed));
  }
  return changed;
}

TEST(LadderSplitter, LabelledRungsKeepTheirNamesWhateverTheirHeights) {
  const Bytes stream = encode_ladder("-bf 0 -force_key_frames 'expr:gte(t,n_forced)' -s:v:0 64x36");
  const Splitting run{with_first_program(stream, [](ProgramMap& program) {
    program.streams[0].descriptors = rung_label(std::vector<std::string>{"source", "96p", "48p"});
  })};
  EXPECT_EQ(run.splits.at(0).ladder, (Ladder{{"source", 36}, {"96p", 96}, {"48p", 48}, {"audio", 0}}));
  EXPECT_EQ(frame_hashes(run.watch({kTopRung}), "-map 0:v"), frame_hashes(stream, "-map 0:v:0"));
}

TEST(LadderSplitter, RungsTakeTheNamesOfAPackagersNewVariants) {
  const auto labelled = [](const std::vector<std::string>& names) {
    return with_first_program(encode_ladder(), [&](ProgramMap& program) {
      program.streams[0].descriptors = rung_label(names, Rungs::kReceived);
    });
  };
  Bytes stream = labelled({"a", "b", "c"});
  std::ranges::copy(labelled({"top", "a", "b"}), std::back_inserter(stream));
  const Splitting run{stream};
  ASSERT_EQ(run.splits.at(0).ladder.value().at(0).name, "a");
  known_issue([&] { EXPECT_EQ(run.splitter.ladder().at(0).name, "top"); });
}

TEST(LadderSplitter, EveryRungHasALanguageThatTheFirstProgramLacks) {
  const Bytes stream = encode_ladder(
      "-bf 0 -force_key_frames 'expr:gte(t,n_forced)' -metadata:s:a:0 language=eng -metadata:s:a:1 "
      "language=fra");
  const Splitting run{with_first_program(stream, [](ProgramMap& program) { program.streams.pop_back(); })};
  for (const Rung rung : {1, 2, 3}) {
    const Bytes watched = run.watch({rung});
    ProgramTables tables;
    for (const TsPacket packet : ts_packets(watched)) tables.observe(packet);
    ASSERT_EQ(tables.main().streams.size(), 3);
    EXPECT_EQ(tables.main().streams.back().language(), "fra");
  }
}

// The timestamps of the frames in the only audio track that a viewer's tables list.
std::vector<std::int64_t> heard_in(ByteView watched) {
  StreamReader reader;
  std::vector<std::int64_t> times;
  for (const TsPacket packet : ts_packets(watched)) {
    const PacketReading& reading = reader.add(packet);
    if (reading.track == nullptr || reading.is_video) continue;
    for (const AccessUnit& frame : reading.finished) times.push_back(frame.dts);
  }
  EXPECT_EQ(reader.tables().streams().size(), 2);
  return times;
}

TEST(LadderSplitter, AnotherProgramsCopyStandsInWhileTheFirstProgramsSoundIsAway) {
  constexpr int kFirstSoundPid = 0x102;
  const testing::Scratch folder;
  testing::run_ffmpeg(
      folder,
      "-f lavfi -i testsrc2=size=128x72 -f lavfi -i sine=440 -t 4 -map 0 -map 0 -map 1 -map 1 "
      "-s:v:1 64x36 -c:v libx264 -bf 0 -g 25 -sc_threshold 0 -c:a aac -pes_payload_size 0 "
      "-program st=0:st=2 -program st=1:st=3 ladder.ts");
  const Bytes whole = testing::contents(folder / "ladder.ts");
  Bytes stream;
  Bytes late;
  std::deque<std::pair<int, TsPacket>> delayed;
  for (int frames = 0; const TsPacket packet : ts_packets(whole)) {
    frames += packet.pid() == kFirstSoundPid && packet.starts_unit() ? 1 : 0;
    if (packet.pid() != kFirstSoundPid || frames < 30 || frames > 150)
      std::ranges::copy(packet.bytes(), std::back_inserter(stream));
    if (packet.pid() == kFirstSoundPid && frames >= 30) {
      delayed.emplace_back(frames + 60, packet);
    } else {
      std::ranges::copy(packet.bytes(), std::back_inserter(late));
    }
    for (; !delayed.empty() && delayed.front().first <= frames; delayed.pop_front())
      std::ranges::copy(delayed.front().second.bytes(), std::back_inserter(late));
  }
  EXPECT_TRUE(std::ranges::is_sorted(heard_in(Splitting{late}.watch({1})))) << "It is only late.";
  for (const Rung rung : {1, 2, 3}) {
    const std::vector<std::int64_t> all = heard_in(Splitting{whole}.watch({rung}));
    const std::vector<std::int64_t> heard = heard_in(Splitting{stream}.watch({rung}));
    EXPECT_TRUE(std::ranges::is_sorted(heard) && std::ranges::includes(all, heard));
    EXPECT_GE(heard.size() + 25, all.size());
  }
}

TEST(LadderSplitter, OneProgramPassesWhole) {
  const Bytes stream = testing::encode_clip("-c:v libx264 -c:a aac").muxed;
  EXPECT_TRUE(Splitting{stream}.whole());
  EXPECT_EQ(Splitting{stream}.warnings, "");
  EXPECT_THAT(Splitting(stream, {"a", "b"}).warnings, HasSubstr("the input has one program"));
}

TEST(LadderSplitter, KeyframesOutOfLineAreNamedWithTheSettingThatMendsThem) {
  const Splitting run{encode_ladder("-bf 0 -g:v:0 50 -g:v:1 20 -g:v:2 23")};
  EXPECT_EQ(run.switch_points(), 3);  // The first, and those after the refusal.
  EXPECT_THAT(run.warnings, HasSubstr("-force_key_frames"));
  EXPECT_THAT(run.splitter.refusal().value_or(""), HasSubstr("r1 and r2"));
}

TEST(LadderSplitter, ARungOutOfLineIsRefusedAndTheOthersLoseNothing) {
  const Bytes stream = encode_ladder("-bf 0 -g:v:0 30 -g:v:1 23 -g:v:2 15");
  const Splitting run{stream};
  EXPECT_EQ(run.switch_points(), 6);
  EXPECT_THAT(run.warnings, HasSubstr("keyframes of r1 do not"));
  EXPECT_EQ(frame_hashes(run.watch({1}), "-map 0:v"), frame_hashes(stream, "-map 0:v:0"));
  EXPECT_EQ(frame_hashes(run.watch({3}), "-map 0:v"), frame_hashes(stream, "-map 0:v:2"));
  EXPECT_NEAR(frame_hashes(run.watch({2}), "-map 0:v").size(), 45, 1);
}

TEST(LadderSplitter, SceneCutsInTheTopRungRefuseNothing) {
  const Splitting run{encode_ladder("-bf 0 -g:v:0 20 -g:v:1 50 -g:v:2 10")};
  EXPECT_EQ(run.switch_points(), 3);
  EXPECT_EQ(run.warnings, "");
}

TEST(RungReferee, ARungThatHasBeenMendedIsAdmittedAgain) {
  RungReferee referee;
  std::string history;
  for (int second = 0; second < 10; ++second) {
    referee.note_picture(1, second * kTsTicksPerSecond, true);
    referee.note_picture(2, second * kTsTicksPerSecond + (second < 5 ? 3000 : 0), true);
    if (referee.refuses(2) || second >= 5) referee.note_switch_point();
    history += referee.refuses(2) ? '-' : '+';
  }
  EXPECT_EQ(history, "++------++");
}

TEST(LadderSplitter, ProgramsOfTwoCodecsAreNoLadder) {
  const Splitting run{encode_ladder(
      "-bf 0 -force_key_frames 'expr:gte(t,n_forced)' -c:v:2 libx265 -x265-params log-level=0:bframes=0")};
  EXPECT_TRUE(run.whole());
  EXPECT_THAT(run.warnings, HasSubstr("they mix H.264 and"));
}

TEST(LadderSplitter, ARungThatBeginsLateIsPartOfTheLadderFromTheStart) {
  const Bytes stream = encode_ladder();
  constexpr int kLowestPid = 0x102;
  Bytes late;
  for (int keyframes = 0; const TsPacket packet : ts_packets(stream)) {
    keyframes += packet.pid() == kLowestPid && packet.random_access() ? 1 : 0;
    if (packet.pid() != kLowestPid || keyframes > 1)
      late.insert(late.end(), packet.bytes().begin(), packet.bytes().end());
  }
  const Splitting run{late};
  ASSERT_EQ(run.switch_points(), 4);
  EXPECT_EQ(run.splitter.ladder().at(2).height, 48);
  EXPECT_EQ(frame_hashes(run.watch({1}), "-map 0:v"), frame_hashes(stream, "-map 0:v:0"));
}

TEST(LadderSplitter, ARungThatStopsDoesNotHoldTheOthersUp) {
  const Bytes stream = encode_ladder();
  constexpr int kLowestPid = 0x102;
  Bytes maimed;
  for (const TsPacket packet : ts_packets(stream)) {
    if (packet.pid() != kLowestPid || maimed.size() < stream.size() / 8)
      maimed.insert(maimed.end(), packet.bytes().begin(), packet.bytes().end());
  }
  EXPECT_EQ(Splitting{maimed}.switch_points(), 3);
}

}  // namespace
}  // namespace mixcast
