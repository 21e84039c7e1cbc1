#include <gtest/gtest.h>

#include "media/stream_reader.h"
#include "origin/ingest/flv_remuxer.h"
#include "tests/ingest/rtmp_packer.h"

namespace mixcast::testing {
namespace {

// B-frames, three slices a picture, and a change of size at the second of three keyframes.
CodedClip clip_that_changes_size(const std::string& options) {
  CodedClip clip = encode_clip(options, 1, "128x192");
  for (CodedFrame frame : encode_clip(options, 2, "160x192").video) {
    frame.dts += kTsTicksPerSecond;
    frame.pts += kTsTicksPerSecond;
    clip.video.push_back(frame);
  }
  return clip;
}

Bytes remux(ByteView chunks, Random& random) {
  ingest::RtmpChunkReader reader;
  ingest::FlvRemuxer remuxer;
  Bytes stream;
  while (!chunks.empty()) {
    const auto size = std::min<std::size_t>(chunks.size(), 1 + random.below(random.chance(0.8) ? 8 : 3000));
    reader.feed(chunks.first(size));
    chunks = chunks.subspan(size);
    while (const auto message = reader.poll_message())
      std::ranges::copy(remuxer.remux(*message).value(), std::back_inserter(stream));
  }
  EXPECT_EQ(reader.error(), std::nullopt);
  EXPECT_EQ(remuxer.take_left_out(), 0);
  return join({stream, remuxer.finish()});
}

std::int64_t ticks_after_rtmp(std::int64_t ticks, std::uint32_t first_ms) {
  return (ticks / 90 + first_ms) * 90 % (std::int64_t{1} << 33);
}

// FFmpeg's keyframes have their parameter sets, so the remuxed ones must have the same.
void expect_track(const std::vector<AccessUnit>& got, const CodedClip& clip, bool hevc,
                  std::uint32_t first_ms) {
  const bool video = got.front().has_slice;
  const std::vector<CodedFrame>& sent = video ? clip.video : clip.audio;
  ASSERT_EQ(got.size(), sent.size());
  const auto content = [&](const Bytes& bytes) {
    return video ? nals_of(bytes, hevc) : std::vector<Bytes>{bytes};
  };
  for (std::size_t i = 0; i < sent.size(); ++i) {
    ASSERT_EQ(std::tuple(got[i].dts, got[i].pts, got[i].flagged, content(got[i].bytes)),
              std::tuple(ticks_after_rtmp(sent[i].dts, first_ms), ticks_after_rtmp(sent[i].pts, first_ms),
                         video && sent[i].keyframe, content(sent[i].bytes)))
        << "frame " << i;
  }
  const auto is_in_pieces = [](const AccessUnit& unit) {
    return unit.fragments.back().pes_packet != unit.pes_packet();
  };
  EXPECT_LE(std::ranges::count_if(got, is_in_pieces), 1);
}

void expect_all_packings_alike(const std::string& options, bool hevc, int seeds) {
  const CodedClip clip = clip_that_changes_size(options + " -c:a aac");
  for (int seed = 0; seed < seeds && !::testing::Test::HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    Random random(seed);
    // Timestamps outgrow three bytes in mid-clip, or four.
    const std::uint32_t first_ms = std::array{4000U, 0xffffffU, 0U}.at(seed % 3) - random.below(4000);
    FlvPacker packer{hevc, random};
    const std::vector<FlvTag> tags = packer.pack(clip);
    const Bytes chunks = ChunkPacker{first_ms, random}.pack(tags);
    std::map<int, std::vector<AccessUnit>> tracks;
    for (const AccessUnit& unit : read_units(remux(chunks, random))) tracks[unit.pid].push_back(unit);

    ASSERT_EQ(std::ssize(tracks), packer.video_tracks() + packer.audio_tracks());
    for (const auto& [pid, units] : tracks) expect_track(units, clip, hevc, first_ms);
  }
}

TEST(RtmpPackings, H264GivesTheSameFramesHoweverItIsPacked) {
  expect_all_packings_alike("-c:v libx264 -preset veryfast -b:v 80k -slices 3", false, 300);
}

TEST(RtmpPackings, HevcGivesTheSameFramesHoweverItIsPacked) {
  expect_all_packings_alike(
      "-c:v libx265 -preset veryfast -b:v 80k -x265-params log-level=none:slices=3:pools=1", true, 100);
}

}  // namespace
}  // namespace mixcast::testing
