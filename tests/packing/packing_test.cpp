// One clip, packed in random legal ways, decodes to the same pictures and audio wherever it is played.
// PACKING_SEED picks other packings.
#include <gtest/gtest.h>

#include "origin/archive/archive.h"
#include "origin/export/export.h"
#include "origin/ingest/parameter_set_repeater.h"
#include "tests/support/marked_hls.h"
#include "tests/support/packed_segments.h"

namespace mixcast::testing {
namespace {

constexpr int kBatches = 10;
constexpr int kPackingsInABatch = 20;
constexpr std::size_t kPicturesInAGop = 30;
// Before the second keyframe lie 47 frames of audio. A packing sends up to 10 early, and up to 9 in a PES
// packet.
constexpr std::size_t kMostAudioBeforeTheJoin = 47 + 10 + 9 + 1;

using Checksums = std::vector<std::string>;
struct Decoded {
  Checksums video;
  Checksums audio;
};

// One FFmpeg for all of them, since it takes longer to start than to decode.
std::vector<Decoded> decode(const Scratch& folder, const std::vector<std::string>& files) {
  std::string inputs;
  std::string outputs;
  for (std::size_t i = 0; i < files.size(); ++i) {
    inputs += fmt::format("-threads 1 -i {} ", files[i]);
    outputs += fmt::format("-map {0}:v -map {0}:a -threads 1 -fps_mode passthrough -f framecrc {0}.crc ", i);
  }
  run_ffmpeg(folder, "-v fatal -filter_threads 1 " + inputs + outputs);
  std::vector<Decoded> all(files.size());
  for (std::size_t i = 0; i < files.size(); ++i) {
    std::ifstream lines{folder / fmt::format("{}.crc", i)};
    for (std::string line; std::getline(lines, line);) {
      if (line[0] != '#')
        (line[0] == '0' ? all[i].video : all[i].audio).push_back(line.substr(line.find("0x")));
    }
  }
  return all;
}

// As a network input is published.
std::vector<Segment> publish(const CodedClip& clip, std::uint64_t seed) {
  Packing packing = Packing::draw(seed);
  if (seed % 4 == 0) packing.sets = Packing::Sets::kOnce;
  std::vector<Packer::Timed> packets = Packer{clip, packing}.packets();
  ingest::ParameterSetRepeater repeater;
  for (Packer::Timed& each : packets) each.packet = repeater.pass(each.packet);
  packets.push_back({packets.back().due, repeater.flush()});
  return segments_of(packets);
}

// A stream that is joined may begin with the end of an audio frame. FFmpeg believes any ADTS header that it
// finds there, and then swallows up to 8 kB, so it gets zeros in that place.
Bytes without_cut_audio_frame(const Bytes& stream) {
  LatestTables tables;
  tables.observe(stream);
  Bytes all = join({tables.lacked_by({}), stream});
  const std::vector<AccessUnit> units = read_units(all);
  const auto audio =
      std::ranges::find(units, tables.tables().first(ElementaryStream::Kind::kAudio)->pid, &AccessUnit::pid);
  MIXCAST_CHECK(audio != units.end());
  const std::uint8_t* first_frame = &all[audio->first_packet() * kTsPacketBytes + audio->fragments[0].offset];
  StreamReader reader;
  for (const TsPacket each : ts_packets(all)) {
    for (const std::uint8_t& byte : reader.add(each).elementary) {
      if (each.pid() == audio->pid && &byte < first_frame) all[&byte - all.data()] = 0;
    }
  }
  return {all.end() - std::ssize(stream), all.end()};
}

// From the second keyframe on. FFmpeg takes a packet that comes twice for damage, so it gets each once.
Bytes at_a_joiner(const std::vector<Segment>& segments) {
  Bytes played;
  std::map<int, Repeats> repeats;
  for (int keyframes = 0; const Segment& segment : segments) {
    keyframes += segment.keyframe ? 1 : 0;
    for (const TsPacket each : ts_packets(segment.media)) {
      if (!repeats[each.pid()].is_repeat(each) && keyframes >= 2)
        std::ranges::copy(each.bytes(), std::back_inserter(played));
    }
  }
  return without_cut_audio_frame(played);
}

// From the second chunk on.
Bytes in_hls(const std::vector<Segment>& segments) {
  MarkedHls hls;
  for (const Segment& segment : segments) hls.add(segment);
  hls.end();
  EXPECT_EQ(listed_by(hls).front().discontinuities, listed_by(hls).back().discontinuities);
  return without_cut_audio_frame(fetched_from(hls, 1));
}

Result<> export_to(const Path& file, const std::vector<Segment>& segments) {
  const Scratch scratch;
  Disk disk;
  return Archive::open(scratch / "data", disk)
      .and_then([&](Archive archive) { return archive.commit(segments); })
      .and_then([&] { return Recording::open(scratch / "data"); })
      .and_then([&](Recording recording) {
        return export_recording([&](const SegmentVisitor& visit) { return recording.play(visit); }, file);
      })
      .and_then(
          [](const Omissions& missing) { return missing.empty() ? Result<>{} : fail("{}", missing[0]); });
}

Checksums last(const Checksums& all, std::size_t count) {
  return {all.end() - static_cast<std::ptrdiff_t>(std::min(count, all.size())), all.end()};
}

// The first frame of audio lacks the one that it overlaps, and so decodes otherwise.
void expect_from_second_keyframe(const Decoded& got, const Decoded& source) {
  EXPECT_EQ(got.video, last(source.video, source.video.size() - kPicturesInAGop));
  ASSERT_GE(got.audio.size(), source.audio.size() - kMostAudioBeforeTheJoin);
  EXPECT_EQ(last(got.audio, got.audio.size() - 1), last(source.audio, got.audio.size() - 1));
}

class Packings : public ::testing::TestWithParam<int> {};

TEST_P(Packings, DecodeAlikeAtALateJoinerInHlsAndInTheExport) {
  const CodedClip clip = encode_clip("-c:v libx264 -slices 2 -c:a aac -aac_pns 0");
  const char* chosen = std::getenv("PACKING_SEED");
  const std::uint64_t first = (chosen != nullptr ? std::stoull(chosen) : 0) + GetParam() * kPackingsInABatch;
  const Scratch folder;
  std::vector<std::string> files{"source.ts"};
  put(folder / files.back(), clip.muxed);
  for (std::uint64_t seed = first; seed < first + kPackingsInABatch; ++seed) {
    const std::vector<Segment> segments = publish(clip, seed);
    put(folder / files.emplace_back(fmt::format("joiner-{}.ts", seed)), at_a_joiner(segments));
    put(folder / files.emplace_back(fmt::format("hls-{}.ts", seed)), in_hls(segments));
    const Result<> exported =
        export_to(folder / files.emplace_back(fmt::format("export-{}.mp4", seed)), segments);
    ASSERT_TRUE(exported) << seed << ": " << exported.error();
  }

  const std::vector<Decoded> decoded = decode(folder, files);
  ASSERT_EQ(decoded[0].video.size(), clip.video.size());
  ASSERT_EQ(decoded[0].audio.size(), clip.audio.size());
  for (std::size_t i = 1; i < files.size(); ++i) {
    SCOPED_TRACE(files[i]);
    if (files[i].starts_with("export")) {
      EXPECT_EQ(decoded[i].video, decoded[0].video);
      EXPECT_EQ(decoded[i].audio, decoded[0].audio);
    } else {
      expect_from_second_keyframe(decoded[i], decoded[0]);
    }
  }
}

INSTANTIATE_TEST_SUITE_P(Random, Packings, ::testing::Range(0, kBatches));

}  // namespace
}  // namespace mixcast::testing
