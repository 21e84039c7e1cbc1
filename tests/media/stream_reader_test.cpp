#include "media/stream_reader.h"

#include <gmock/gmock.h>

#include "tests/support/packer.h"

namespace mixcast::testing {
namespace {

using ::testing::ElementsAre;

constexpr std::int64_t kWrap = std::int64_t{1} << 33;

const CodedClip& h264() {
  static const CodedClip clip = encode_clip("-c:v libx264 -slices 3 -c:a aac");
  return clip;
}

std::vector<AccessUnit> units_of(int pid, ByteView stream) {
  std::vector<AccessUnit> units = read_units(stream);
  std::erase_if(units, [&](const AccessUnit& unit) { return unit.pid != pid; });
  return units;
}

Bytes gathered(ByteView stream, const AccessUnit& unit) {
  Bytes bytes;
  for (const Fragment& each : unit.fragments)
    std::ranges::copy(stream.subspan(each.packet * kTsPacketBytes + each.offset, each.size),
                      std::back_inserter(bytes));
  return bytes;
}

void expect_frames(ByteView stream, int pid, const std::vector<CodedFrame>& frames, bool is_video) {
  const std::vector<AccessUnit> units = units_of(pid, stream);
  ASSERT_EQ(units.size(), frames.size());
  for (std::size_t i = 0; i < units.size(); ++i) {
    const AccessUnit& unit = units[i];
    ASSERT_EQ(unit.bytes, frames[i].bytes) << i;
    ASSERT_EQ(gathered(stream, unit), unit.bytes) << i;
    ASSERT_TRUE(ts_packets(stream)[unit.pes_packet()].starts_unit()) << i;
    ASSERT_FALSE(unit.jumps || unit.damaged || unit.undecodable ||
                 (unit.keyframe && unit.lacks_parameter_sets))
        << i;
    ASSERT_EQ(unit.keyframe, is_video && frames[i].keyframe) << i;
    ASSERT_EQ((unit.time + kWrap) % kWrap, unit.dts) << i;
    if (!is_video && !unit.stamped) continue;
    ASSERT_EQ(std::pair(unit.dts, unit.pts), std::pair(frames[i].dts % kWrap, frames[i].pts % kWrap)) << i;
  }
}

StreamReader reader_of(ByteView stream) {
  StreamReader reader;
  for (const TsPacket packet : ts_packets(stream)) reader.add(packet);
  return reader;
}

TEST(StreamReader, FindsTheSameUnitsInEveryPacking) {
  const CodedClip hevc =
      encode_clip("-c:v libx265 -x265-params log-level=none:slices=2:pools=2:ctu=16 -c:a aac", 3, "128x256");
  for (int seed = 0; seed < 300 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    Packing packing = Packing::draw(seed);
    const bool is_hevc = seed % 3 == 0;
    if (is_hevc) packing.video_type = 0x24, packing.sets = Packing::Sets::kInKeyframes;
    const Packer packer{is_hevc ? hevc : h264(), packing};
    expect_frames(packer.stream(), packing.video_pid, packer.video(), true);
    expect_frames(packer.stream(), packing.audio_pid, packer.audio(), false);
  }
}

TEST(StreamReader, DatesAudioFramesThatShareOrStraddlePesPackets) {
  const std::vector<AccessUnit> units =
      units_of(kSoundPid, Packer{h264(), {.audio_pes_bytes = 1090}}.stream());
  EXPECT_TRUE(std::ranges::equal(units, h264().audio, {}, &AccessUnit::pts, &CodedFrame::pts));
}

TEST(StreamReader, SplitsOpusAsFfmpegDoes) {
  const CodedClip clip = encode_clip("-c:v libx264 -c:a libopus -b:a 200k");
  const std::vector<AccessUnit> units = units_of(kSoundPid, clip.muxed);
  ASSERT_EQ(units.size(), clip.audio.size());
  for (std::size_t i = 0; i < units.size(); ++i) {
    EXPECT_TRUE(
        std::ranges::equal(ByteView{units[i].bytes}.last(clip.audio[i].bytes.size()), clip.audio[i].bytes));
    EXPECT_NEAR(units[i].pts, clip.audio[i].pts, 1);
  }
}

TEST(StreamReader, ReadsThePictureSize) {
  for (const std::string codec :
       {"libx264", "libx264 -profile:v baseline", "libx264 -flags +ildct", "libx264 -pix_fmt yuv422p10le",
        "libx264 -pix_fmt yuv444p", "libx265 -x265-params log-level=none:temporal-layers=1:pools=2:ctu=16"}) {
    const StreamReader reader = reader_of(encode_clip("-c:a aac -c:v " + codec, 1, "150x84").muxed);
    const VideoFormat format = reader.parameter_sets(kVideoPid)->format().value();
    EXPECT_EQ(std::pair(format.width, format.height), std::pair(150, 84)) << codec;
  }
}

TEST(StreamReader, ARecoveryPointIsAKeyframeWithoutTheFlag) {
  const CodedClip clip = encode_clip("-c:v libx264 -x264-params open-gop=1 -c:a aac");
  std::vector<bool> idr;
  for (const AccessUnit& unit : read_units(Packer{clip, {.flag = Packing::Flag::kNever}}.stream())) {
    if (unit.keyframe) idr.push_back(unit.idr);
  }
  EXPECT_THAT(idr, ElementsAre(true, false, false));
}

TEST(StreamReader, TellsParameterSetsThatCameEarlierFromThoseThatNeverCame) {
  const Bytes stream = Packer{h264(), {.sets = Packing::Sets::kOnce}}.stream();
  const std::vector<AccessUnit> units = units_of(kVideoPid, stream);
  EXPECT_FALSE(units[0].lacks_parameter_sets);
  EXPECT_TRUE(units[30].keyframe && units[30].lacks_parameter_sets && !units[30].undecodable);

  const auto joined =
      units_of(kVideoPid, ByteView{stream}.subspan((units[30].pes_packet() - 2) * kTsPacketBytes));
  EXPECT_TRUE(joined[0].keyframe && joined[0].undecodable);
}

TEST(StreamReader, ATableWithAWrongCrcChangesNothing) {
  Bytes spoiled = tables();
  spoiled[kTsPacketBytes + 17] = 0x03;
  const StreamReader reader = reader_of(join({tables(), spoiled}));
  EXPECT_EQ(reader.tables().find(kSoundPid)->codec(), "AAC");
  EXPECT_EQ(reader.tables().crc_errors(), 1);
}

TEST(StreamReader, ListsEveryProgramWithItsTracks) {
  const Scratch folder;
  put(folder / "one.ts", h264().muxed);
  run_ffmpeg(folder,
             "-i one.ts -map 0 -map 0:v -c copy -metadata:s:1 language=kor -program program_num=7:st=0:st=1 "
             "-program program_num=3:st=2:st=1 two.ts");
  const Bytes stream = contents(folder / "two.ts");
  const StreamReader reader = reader_of(stream);
  const auto& programs = reader.tables().programs();

  ASSERT_EQ(programs.size(), 2);
  EXPECT_EQ(std::pair(programs[0].number, programs[1].number), std::pair(7, 3));
  EXPECT_EQ(programs[1].first(ElementaryStream::Kind::kAudio)->language(), "kor");
  EXPECT_EQ(reader.video_pid(), kVideoPid);
  EXPECT_EQ(units_of(programs[1].first(ElementaryStream::Kind::kVideo)->pid, stream).size(), 90);
}

TEST(StreamReader, ALostPacketDamagesOnlyItsPicture) {
  Bytes stream = Packer{h264(), {}}.stream();
  const auto lost =
      stream.begin() + units_of(kVideoPid, stream)[30].fragments[3].packet * std::ssize(packet(0));
  stream.erase(lost, lost + kTsPacketBytes);
  const std::vector<AccessUnit> units = units_of(kVideoPid, stream);

  ASSERT_EQ(units.size(), 90);
  EXPECT_TRUE(units[30].damaged);
  EXPECT_EQ(std::ranges::count_if(units, &AccessUnit::damaged), 1);
}

TEST(StreamTimeline, GoesOnAcrossANewEncoderWithTheTracksInStep) {
  for (const std::int64_t offset : {std::int64_t{0}, 3600 * kTsTicksPerSecond}) {
    const Bytes stream = join({Packer{h264(), {}}.stream(), Packer{h264(), {.offset = offset}}.stream()});
    const auto video = units_of(kVideoPid, stream);
    const auto audio = units_of(kSoundPid, stream);

    ASSERT_EQ(video.size(), 180);
    EXPECT_EQ(std::ranges::count_if(video, &AccessUnit::jumps), 1);
    EXPECT_NEAR(video[90].time - video[89].time, 7500, 4500);
    EXPECT_EQ(audio[audio.size() / 2].time - video[90].time, audio[0].time - video[0].time);
  }
}

TEST(StreamTimeline, MovesAudioWhoseClockIsAnHourOffToItsPictures) {
  CodedClip clip = h264();
  for (CodedFrame& frame : clip.audio) frame.pts = frame.dts += 3600 * kTsTicksPerSecond;
  const Bytes stream = Packer{clip, {}}.stream();

  EXPECT_NEAR(units_of(kSoundPid, stream).back().time, units_of(kVideoPid, stream).back().time, 9000);
  EXPECT_EQ(std::ranges::count_if(read_units(stream), &AccessUnit::jumps), 0);
}

}  // namespace
}  // namespace mixcast::testing
