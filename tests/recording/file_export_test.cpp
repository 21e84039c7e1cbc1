// What a file gets of a recording: data tracks, and one rung of a ladder.

#include <bitstream/mpeg/ts.h>
#include <bitstream/scte/35.h>
#include <gmock/gmock.h>

#include "media/pes_writer.h"
#include "media/skew.h"
#include "origin/archive/rung_names.h"
#include "origin/export/export.h"
#include "tests/join/servers.h"
#include "tests/join/studio.h"

namespace mixcast::testing {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;

constexpr int kCuePid = 0x102;
constexpr int kId3Pid = 0x103;

StreamPlayer player_of(const std::vector<Segment>& segments) {
  return [&](const SegmentVisitor& visit) {
    Result<> played;
    for (const Segment& segment : segments) played = played.and_then([&] { return visit(segment); });
    return played;
  };
}

Bytes exported(const StreamPlayer& play, const std::string& name) {
  const Scratch scratch;
  EXPECT_EQ(export_recording(play, scratch / name), Omissions{});
  return contents(scratch / name);
}

Bytes frame_hashes(const Bytes& file, const std::string& track) {
  return filter(fmt::format("ffmpeg -v error -i /dev/stdin -map 0:{} -vsync passthrough -f framemd5 - | grep "
                            "-v '^#' | cut -d, -f6",
                            track),
                file);
}

// A time_signal of SCTE-35. Its private descriptor makes it span two TS packets.
Bytes cue_at(std::int64_t pts) {
  Bytes cue{0xfc, 0x30, 224, 0, 0, 0, 0, 0, 0, 0, 0xff, 0xf0, 5, 6};
  for (int shift = 32; shift >= 0; shift -= 8) cue.push_back((pts | std::int64_t{0xfe} << 32) >> shift);
  return with_crc(join({cue, {0, 202, 0xf0, 200}, Bytes(200, 'x')}));
}

// Before each keyframe, a cue and an ID3 tag name that keyframe's time.
Bytes with_data(const Bytes& stream) {
  const Bytes pmt = with_crc({2,    0xb0, 45,   0,    1,   0xc1, 0,    0, 0xe1, 0,   0xf0, 6,    5,
                              4,    'C',  'U',  'E',  'I',  //
                              0x1b, 0xe1, 0,    0xf0, 0,   0x0f, 0xe1, 1, 0xf0, 0,   0x86, 0xe1, 2,
                              0xf0, 0,    0x15, 0xe1, 3,   0xf0, 6,    5, 4,    'I', 'D',  '3',  ' '});
  const Bytes tag{'I', 'D', '3', 4, 0, 0, 0, 0, 0, 0};
  Bytes out;
  std::map<int, int> counters;
  for (const TsPacket packet : ts_packets(stream)) {
    if (const auto time = packet.dts(); time && packet.pid() == kVideoPid && packet.random_access()) {
      out = join({out, section_packets(kCuePid, cue_at(*time), counters[kCuePid])});
      append_pes(out, kId3Pid, counters[kId3Pid],
                 {PesPacket::kPrivateStream, {.stamps = {{*time, *time}}}, tag});
    }
    if (packet.pid() == kPmtPid) {
      out = join({out, section_packets(kPmtPid, pmt, counters[kPmtPid])});
    } else {
      out.insert(out.end(), packet.bytes().begin(), packet.bytes().end());
    }
  }
  return out;
}

void expect_data_at_each_keyframe(const Bytes& file, std::size_t keyframes) {
  std::map<int, std::vector<std::int64_t>> times;
  for (AccessUnit& unit : read_units(file)) {
    if (std::uint8_t* cue = unit.bytes.data(); unit.pid == kCuePid && psi_check_crc(cue))
      unit.pts = ticks_between(0, static_cast<std::int64_t>(scte35_get_pts_adjustment(cue) +
                                                            scte35_splice_time_get_pts_time(
                                                                scte35_time_signal_get_splice_time(cue))));
    if (unit.keyframe || unit.pid != kVideoPid) times[unit.pid].push_back(unit.pts);
  }
  EXPECT_EQ(times[kVideoPid].size(), keyframes);
  EXPECT_TRUE(std::ranges::is_sorted(times[kVideoPid]));
  EXPECT_EQ(times[kCuePid], times[kVideoPid]);
  EXPECT_EQ(times[kId3Pid], times[kVideoPid]);
}

class TsExport : public ::testing::Test {
 protected:
  static Bytes file_of(const Bytes& stream) {
    return exported(player_of({{.keyframe = true, .media = stream}}), "show.ts");
  }

  Bytes clip = encode({.codecs = "-c:v libx264 -bf 0 -c:a aac"});
};

TEST_F(TsExport, CuesAndTagsStayWithTheirPicturesThroughAnEncodersRestart) {
  const Bytes file = file_of(join({with_data(clip), with_data(clip)}));
  expect_data_at_each_keyframe(file, 2UL * kSeconds);
  const Bytes codecs = filter("ffprobe -v error -show_entries stream=codec_name -of csv=p=0 -", file);
  EXPECT_THAT((std::string{codecs.begin(), codecs.end()}), HasSubstr("scte_35\ntimed_id3"));
  EXPECT_EQ(frame_hashes(file, "v"), join({frame_hashes(clip, "v"), frame_hashes(clip, "v")}));
}

TEST_F(TsExport, CuesAndTagsStayWithTheirPicturesThroughAFailoverToOtherTimestamps) {
  std::vector<Cut> first = cuts_of(with_data(clip));
  first.resize(210);
  Servers servers;
  servers.act(first);
  servers.act(
      cuts_of(with_data(filter("ffmpeg -v error -i - -c copy -output_ts_offset 77 -f mpegts -", clip))));
  const Servers::Export joined = servers.exported(joiner::Stamps::kContinued);
  EXPECT_FALSE(joined.named);
  expect_data_at_each_keyframe(file_of(joined.stream), kSeconds);
}

TEST_F(TsExport, HasAllAudioAndAClockThatStaysJustBeforeItsTimestamps) {
  const Bytes file = file_of(filter("ffmpeg -v error -i - -c copy -f mpegts -", clip));
  EXPECT_EQ(frame_hashes(file, "a"), frame_hashes(clip, "a"));
  std::optional<std::int64_t> clock;
  for (const TsPacket packet : ts_packets(file)) {
    if (packet.payload().empty()) clock = tsaf_get_pcr(packet.bytes().data());
    if (!clock || !packet.dts()) continue;
    ASSERT_GT(*packet.dts(), *clock);
    ASSERT_LT(*packet.dts(), *clock + kTsTicksPerSecond);
  }
  EXPECT_TRUE(clock);
}

TEST(FileExport, EachLanguageKeepsItsTrackWhenTheEncoderChangesTheirOrder) {
  const Bytes both = encode({.codecs = "-map 1 -t 3 -c:v libx264 -c:a aac -b:a:1 32k "
                                       "-metadata:s:a:0 language=eng -metadata:s:a:1 language=fra"});
  const auto with_audio = [&](const std::string& maps) {
    return filter("ffmpeg -v error -i - -map 0:v " + maps + " -c copy -f mpegts -", both);
  };
  const auto audio_of = [](const Bytes& file, const std::string& language) {
    return filter("ffmpeg -v error -i - -map 0:m:language:" + language + " -c copy -f adts -", file);
  };
  std::vector<Segment> segments;
  for (const Bytes& connection : {both, with_audio("-map 0:a:1 -map 0:a:0"), with_audio("-map 0:a:1"),
                                  with_audio("-map 0:a:0 -map_metadata -1")})
    segments.push_back({.keyframe = true, .media = connection});
  const Bytes file = exported(player_of(segments), "show.ts");
  for (const char* language : {"eng", "fra"}) {
    const Bytes once = audio_of(both, language);
    EXPECT_TRUE(audio_of(file, language) == join({once, once, once})) << language;
  }
}

TEST(FileExport, AnRtmpConnectionThatBeginsWithAudioIsNoLoss) {
  const Bytes connection =
      encode({.codecs = fmt::format("-t 3 -c:v libx264 -bf 0 -c:a aac -mpegts_transport_stream_id {}",
                                    kRemuxedStreamId)});
  std::vector<Cut> cuts = cuts_of(connection);
  std::ranges::copy(cuts_of(connection, 4s), std::back_inserter(cuts));
  Servers servers;
  servers.act(cuts);
  EXPECT_FALSE(servers.exported().named);
}

class RungExport : public ::testing::Test {
 protected:
  void record(const std::string& programs) {
    ladder = encode({.codecs = "-map 0 -map 1 -c:v libx264 -s:v:1 128x72 -c:a aac -b:a:1 32k " + programs});
    segments = numbered(cuts_of(ladder), 0);
  }
  void reconnect(const std::vector<Bytes>& connections) {
    std::vector<Cut> cuts;
    for (int index = 0; const Bytes& connection : connections)
      std::ranges::copy(cuts_of(connection, index++ * 4s), std::back_inserter(cuts));
    segments = numbered(cuts, 0);
  }
  Bytes rung(const std::string& wish, const std::string& name = "show.ts") {
    const Scratch scratch;
    const auto namer = [](EventTime) { return std::vector<std::string>{"large", "small"}; };
    outcome = export_recording(player_of(segments), scratch / name, {.rung = wish, .namer = namer});
    return outcome ? contents(scratch / name) : Bytes{};
  }

  Bytes ladder;
  std::vector<Segment> segments;
  Result<Omissions> outcome;
};

TEST_F(RungExport, HasThatRungsPicturesAndEveryLanguage) {
  record("-program st=0:st=1:st=3 -program st=2:st=1:st=3");
  for (const auto& [wish, video] : {std::pair{"small", "v:1"}, {"72p", "v:1"}, {"r0", "v:0"}}) {
    const Bytes file = rung(wish, "show.mp4");
    EXPECT_EQ(frame_hashes(file, "v"), frame_hashes(ladder, video)) << wish;
    for (const char* audio : {"a:0", "a:1"})
      EXPECT_EQ(frame_hashes(file, audio), frame_hashes(ladder, audio));
    EXPECT_EQ(outcome, Omissions{});
  }
  EXPECT_EQ(frame_hashes(exported(player_of(segments), "show.mp4"), "v"), frame_hashes(ladder, "v:0"));
  rung("huge");
  EXPECT_THAT(outcome.error(), HasSubstr("it has large (90p), small (72p)"));
}

TEST_F(RungExport, AProgramsOwnCopyOfTheAudioFailsNothing) {
  record("-program st=0:st=1 -program st=2:st=3");
  EXPECT_EQ(frame_hashes(rung("small"), "v"), frame_hashes(ladder, "v:1"));
  EXPECT_EQ(outcome, Omissions{});
}

TEST_F(RungExport, ARungThatStopsEarlyIsNamed) {
  record(
      "-filter:v:1 trim=duration=9 -max_interleave_delta 0 -program st=0:st=1:st=3 -program st=2:st=1:st=3");
  rung("small");
  const auto from = [](Duration time) { return HasSubstr(to_local_time(kShowBegins + time)); };
  EXPECT_THAT(outcome.value(), ElementsAre(::testing::AnyOf(from(8800ms), from(9200ms))));
  EXPECT_THAT(outcome.value(), ElementsAre(HasSubstr(fmt::format("for {}.00 s", kSeconds - 9))));
}

TEST_F(RungExport, ARungIsFollowedByItsSizeWhenAnotherComesBetween) {
  record("-t 3 -program st=0:st=1 -program st=2:st=1");
  const Bytes three =
      encode({.codecs = "-map 0 -map 0 -t 3 -c:v libx264 -s:v:1 144x80 -s:v:2 128x72 -c:a aac "
                        "-program st=0:st=1 -program st=2:st=1 -program st=3:st=1"});
  reconnect({ladder, three, ladder});
  const Bytes small = frame_hashes(ladder, "v:1");
  const Bytes expected = join({small, frame_hashes(three, "v:2"), small});
  for (const char* wish : {"72p", "small"}) {
    EXPECT_TRUE(frame_hashes(rung(wish), "v") == expected) << wish;
    EXPECT_EQ(outcome, Omissions{});
  }

  reconnect({three, ladder});
  EXPECT_TRUE(frame_hashes(rung("80p"), "v") == frame_hashes(three, "v:1"));
  EXPECT_THAT(outcome.value(), ElementsAre(HasSubstr("80p has no video")));
  rung("small");
  EXPECT_EQ(outcome, Omissions{}) << "a name keeps its place if no rung has its size";
}

TEST_F(RungExport, AFileHasOnlyTheHighestRungOfALadderInOneProgram) {
  const auto videos_in = [&](const char* name) {
    const Bytes file = exported(player_of(segments), name);
    return std::ranges::count(filter("ffprobe -v error -select_streams v -show_entries stream=index -of flat "
                                     "/dev/stdin | grep ^streams",
                                     file),
                              '\n');
  };
  record("-t 3");
  for (const char* name : {"show.mp4", "show.ts"}) EXPECT_EQ(videos_in(name), 1) << name;
  EXPECT_EQ(frame_hashes(exported(player_of(segments), "show.ts"), "v:0"), frame_hashes(ladder, "v:0"));
  record("-t 3 -s:v:1 160x90");
  EXPECT_EQ(videos_in("show.mp4"), 2) << "two cameras are no ladder";
}

TEST_F(RungExport, AStreamOfOneVideoIsRefused) {
  segments = numbered(cuts_of(encode({})), 0);
  rung("large");
  EXPECT_THAT(outcome.error(), HasSubstr("no ladder"));
}

TEST(RungNames, EachEventHasThoseOfItsOwnStart) {
  const Scratch folder;
  ASSERT_TRUE(note_rung_names(folder / "", kShowBegins, {"hd", "sd"}));
  ASSERT_TRUE(note_rung_names(folder / "", kShowBegins + 1h, {"uhd", "hd"}));
  ASSERT_TRUE(note_rung_names(folder / "", kShowBegins + 2h, {}));
  const RungNames names = read_rung_names(folder / "").value();
  EXPECT_THAT(names(kShowBegins - 1min), ElementsAre("hd", "sd"));
  EXPECT_THAT(names(kShowBegins + 61min), ElementsAre("uhd", "hd"));
  EXPECT_THAT(names(kShowBegins + 3h), ElementsAre());
}

TEST(RungNames, AFileThatCannotBeReadDoesNotPassForNone) {
  const Scratch folder;
  EXPECT_TRUE(read_rung_names(folder / ""));
  std::filesystem::create_symlink("rung-names", folder / "rung-names");
  EXPECT_FALSE(read_rung_names(folder / ""));
}

}  // namespace
}  // namespace mixcast::testing
