#include "edge/http/hls_ladder.h"

#include <gmock/gmock.h>

#include "edge/http/hls_master.h"
#include "media/ladder_splitter.h"
#include "tests/relay/pieces.h"
#include "tests/support/coded_ladder.h"
#include "tests/support/marked_hls.h"
#include "tests/support/packets.h"

namespace mixcast::testing {
namespace {

using ::testing::HasSubstr;
using ::testing::Not;

TEST(HlsLadder, ARungWhoseVersionOfASwitchPointIsEmptyIsCutThereToo) {
  HlsLadder hls;
  hls.set_ladder({{"high"}, {"low"}});
  for (std::uint32_t id = 2; id < 12; ++id) {
    Segment segment{.id = id, .born = EventTime{id * 500ms}, .keyframe = id % 2 == 0};
    if (!segment.keyframe) segment.media = frame(2, true);
    hls.add({}, piece_of(2, segment));
    segment.media = frame(2, segment.keyframe);
    if (segment.keyframe) append_chunk_mark(segment.media, {.sequence = id / 2, .previous_ms = 1000});
    hls.add({}, piece_of(1, segment));
  }
  EXPECT_THAT(hls.playlist("low/live.m3u8").value_or(""), HasSubstr("#EXTINF:1.000,\n8.ts"));
  EXPECT_EQ(hls.playlist("low/live.m3u8"), hls.playlist("high/live.m3u8"));
  for (const char* path :
       {"8.ts", "none/8.ts", "low/9.ts", "low//8.ts", "low/x/8.ts", "low/99999999999/8.ts"})
    EXPECT_EQ(hls.chunk(path), nullptr) << path;
}

// Every second segment begins a chunk. `packets` tells the rungs' pictures apart.
void add_pieces(HlsLadder& hls, Rung rung, int packets, std::uint32_t from, std::uint32_t to) {
  for (std::uint32_t id = from; id < to; ++id) {
    Segment segment{.id = id, .born = EventTime{id * 500ms}, .keyframe = id % 2 == 0};
    segment.media = frame(packets, segment.keyframe);
    if (segment.keyframe) append_chunk_mark(segment.media, {.sequence = id / 2, .previous_ms = 1000});
    hls.add(Instant{id * 500ms}, piece_of(rung, segment));
  }
}

Body end_of(Rung rung, SegmentId serial) {
  const EventKey key = real_crypto().event_key({1});
  return Body::sign(Channel{real_crypto(), key.channel}.in(rung), key, {.id = serial},
                    {.id = serial, .born = EventTime{6s}}, {});
}

TEST(HlsLadder, EachRungEndsAtItsOwnEndAndOneThatMissedThatRenamesItsLastChunk) {
  HlsLadder hls;
  hls.set_ladder({{"high"}, {"middle"}, {"low"}});
  for (const Rung rung : {1, 2, 3}) add_pieces(hls, rung, 1, 2, 11);
  for (const Rung rung : {1, 2}) {
    add_pieces(hls, rung, 1, 11, 12);
    hls.add(Instant{6s}, end_of(rung, 12));
  }
  EXPECT_THAT(hls.playlist("middle/live.m3u8").value_or(""), HasSubstr("\n10.ts\n#EXT-X-ENDLIST"));
  EXPECT_THAT(hls.playlist("low/live.m3u8").value_or(""), Not(HasSubstr("ENDLIST")));
  hls.end();
  EXPECT_EQ(*hls.chunk("middle/10.ts"), *hls.chunk("high/10.ts"));
  EXPECT_THAT(hls.playlist("low/live.m3u8").value_or(""), HasSubstr("\n10-10.ts\n#EXT-X-ENDLIST"));
  EXPECT_EQ(hls.chunk("low/10.ts"), nullptr);
}

TEST(HlsLadder, ARungKeepsItsChunksWhenItsPlaceInTheLadderChanges) {
  HlsLadder hls;
  hls.set_ladder({{"high"}, {"middle"}, {"low"}});
  for (const Rung rung : {1, 2, 3}) add_pieces(hls, rung, 4 - rung, 2, 12);
  const std::string before = *hls.chunk("low/8.ts");
  hls.set_ladder({{"high"}, {"low"}});
  add_pieces(hls, 1, 3, 12, 16);
  add_pieces(hls, 2, 1, 12, 16);
  EXPECT_EQ(*hls.chunk("low/8.ts"), before);
  EXPECT_EQ(hls.chunk("low/12.ts")->size(), before.size());
  EXPECT_FALSE(hls.is_playlist("middle/live.m3u8"));
}

TEST(HlsLadder, AllRungsMarkWhatOneOfThemHasMissed) {
  HlsLadder hls;
  hls.set_ladder({{"high"}, {"low"}});
  for (std::uint32_t id = 2; id < 60; ++id) {
    add_pieces(hls, 1, 1, id, id + 1);
    if (id != 9 && (id < 17 || id > 21)) add_pieces(hls, 2, 1, id, id + 1);
  }
  EXPECT_THAT(hls.playlist("low/live.m3u8").value_or(""), HasSubstr("DISCONTINUITY-SEQUENCE:2\n"));
  EXPECT_EQ(hls.playlist("high/live.m3u8"), hls.playlist("low/live.m3u8"));
}

std::string version_of(const Bytes& ladder, Rung rung) {
  RungFilter filter;
  Bytes out;
  for (const TsPacket packet : ts_packets(ladder)) {
    filter.observe(packet);
    filter.filter(packet, rung, out);
  }
  return {out.begin(), out.end()};
}

TEST(HlsLadder, ALanguageIsFoundWhateverItsPid) {
  const Scratch folder;
  put(folder / "in.ts", encode_ladder());
  for (const int english : {0, 1}) {
    run_ffmpeg(folder, fmt::format("-i in.ts -map 0:v:0 -map 0:a -c copy -metadata:s:a:{0} language=eng "
                                   "-metadata:s:a:{1} language=fra {0}.ts",
                                   english, 1 - english));
    const Bytes stream = contents(folder / fmt::format("{}.ts", english));
    const HlsChunk chunk{.length = 4s};
    chunk.media->assign(stream.begin(), stream.end());
    EXPECT_THAT(master_playlist({{.folder = "top", .chunks = {chunk}, .is_live = true}}).value_or(""),
                HasSubstr("URI=\"top/eng/live.m3u8\""));
    EXPECT_EQ(pid_of_language(*chunk.media, "eng"), 257 + english);
    EXPECT_EQ(pid_of_language(*chunk.media, "fre"), 258 - english);
    EXPECT_EQ(pid_of_language(*chunk.media, "ita"), 257);
  }
}

TEST(HlsCues, ALoopedClipsCueIsListedEachTime) {
  const Bytes pat = table_packet(kPatPid, with_crc({0, 0xb0, 13, 0, 1, 0xc1, 0, 0, 0, 1, 0xf0, 0}));
  const Bytes pmt = table_packet(
      kPmtPid, with_crc({2,   0xb0, 29,  0,   1,    0xc1, 0, 0,    0xe1, 0,    0xf0, 6, 5,    4,
                         'C', 'U',  'E', 'I', 0x1b, 0xe1, 0, 0xf0, 0,    0x86, 0xe1, 2, 0xf0, 0}));
  // A time_signal for tick 65,536.
  const Bytes cue = table_packet(
      0x102, with_crc({0xfc, 0x30, 22, 0, 0, 0, 0, 0, 0, 0, 0xff, 0xf0, 5, 6, 0xfe, 0, 1, 0, 0, 0, 0}));
  HlsCues cues;
  for (const Duration began : {0s, 3s}) {
    cues.begin_chunk();
    cues.add(join({pat, pmt, frame(1, true, 0s), cue, frame(1, false, 40ms), frame(1, false, 2s)}));
    EXPECT_EQ(cues.finish_chunk(EventTime{began}, 3s).size(), 1);
  }
}

TEST(HlsLadder, TheMasterPlaylistTellsUnnamedTracksApartAndFindsCaptions) {
  const HlsChunk chunk{.length = 4s};
  *chunk.media = version_of(encode_ladder(), 2);
  const auto master = [&] { return master_playlist({{"mid", {chunk}}}).value_or(""); };
  EXPECT_THAT(master(), HasSubstr(R"(NAME="Track 2",DEFAULT=NO,AUTOSELECT=NO,URI="mid/260/live.m3u8")"));
  EXPECT_THAT(master(), HasSubstr(R"(RESOLUTION=170x96,CODECS="avc1.64000b,mp4a.40.2",AUDIO="audio")"));
  EXPECT_THAT(master(), Not(HasSubstr("CAPTIONS")));
  EXPECT_THAT(master_playlist({{"mid", {chunk}, {}, true}}).value_or(""), HasSubstr("CC1"));
  // Over the text in x264's own SEI message.
  chunk.media->replace(chunk.media->find("x264 - c"), 8, std::string{"\xb5\0\x31GA94\3", 8});
  EXPECT_THAT(master(), HasSubstr("CLOSED-CAPTIONS=\"cc\"\nmid/256/live.m3u8"));
}

}  // namespace
}  // namespace mixcast::testing
