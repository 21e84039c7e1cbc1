#include <gmock/gmock.h>

#include "origin/ingest/hls/lineup.h"

namespace mixcast::ingest::hls {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;

TEST(HlsPlaylist, IsReadAsPackagersWriteIt) {
  const auto playlist = parse_playlist(
      "\xef\xbb\xbf#EXTM3U\r\n#EXT-X-TARGETDURATION:4\r\n#EXT-X-MEDIA-SEQUENCE:1700000000000\r\n\r\n# A "
      "comment\r\n"
      "#EXT-X-MAP:URI=\"all.mp4?a=1,2\",BYTERANGE=\"700@0\"\r\n#EXTINF:3.5,A title, "
      "too\r\n#EXT-X-BYTERANGE:100@700\r\nall.mp4\r\n"
      "#EXT-X-KEY:METHOD=AES-128,URI=\"key\",IV=0X1f\n#EXT-X-KEY:METHOD=AES-128,URI=\"drm\",KEYFORMAT="
      "\"other\"\n"
      "#EXT-X-PART:DURATION=1,URI=\"part.mp4\"\n#EXTINF:4\n#EXT-X-BYTERANGE:50\nall.mp4 \n"
      "#EXT-X-DISCONTINUITY\n#EXT-X-KEY:METHOD=NONE\n#EXT-X-MAP:URI=\"ad.mp4\"\n#EXT-X-GAP\n#EXTINF:4.4,"
      "\nhttps://ads.example/a/1.m4s?x=/y");
  ASSERT_TRUE(playlist) << playlist.error();
  ASSERT_EQ(playlist->entries.size(), 3);
  const Entry& first = playlist->entries[0];
  const Entry& second = playlist->entries[1];
  const Entry& third = playlist->entries[2];
  EXPECT_EQ(first.duration, 3500ms);
  EXPECT_EQ(first.init->uri, "all.mp4?a=1,2");
  EXPECT_EQ(first.init->name(), "all.mp4?0-700");
  EXPECT_EQ(second.media.name(), "all.mp4?800-850");
  EXPECT_EQ(second.media.key->uri, "key");
  EXPECT_EQ(second.media.key->iv->back(), 0x1f);
  EXPECT_EQ(second.init, first.init);
  EXPECT_EQ(third.sequence, 1'700'000'000'002);
  EXPECT_EQ(third.media.name(), "1.m4s");
  EXPECT_EQ(third.init->uri, "ad.mp4");
  EXPECT_TRUE(third.is_discontinuous && third.is_gap && !third.media.key && !second.is_discontinuous);
  EXPECT_GE(playlist->target, third.duration);
}

TEST(HlsPlaylist, NamesWhatIsWrongWithIt) {
  for (const auto& [lines, cause] : {std::pair{"#EXTINF:nan,\na.ts", "#EXTINF"},
                                     {"#EXTINF:61,\na.ts", "up to 60"},
                                     {"a.ts", "lacks its #EXTINF"},
                                     {"#EXT-X-BYTERANGE:0@4", "byte range"},
                                     {"#EXT-X-MEDIA-SEQUENCE:-1", "MEDIA-SEQUENCE"},
                                     {"#EXT-X-KEY:METHOD=AES-128,IV=0xg", "IV"},
                                     {"#EXT-X-SKIP:SKIPPED-SEGMENTS=3", "EXT-X-SKIP"}}) {
    const auto playlist = parse_playlist(std::string{"#EXTM3U\n"} + lines);
    ASSERT_FALSE(playlist) << lines;
    EXPECT_THAT(playlist.error(), HasSubstr(cause));
  }
}

TEST(HlsPlaylist, InMidEventOnlyAnEntryHasAFlaw) {
  const auto playlist = parse_playlist(
      "#EXTM3U\n#EXT-X-TARGETDURATION:2\n#EXTINF:nan,\na.ts\n#EXTINF:72,\nb.ts\n#EXT-X-BYTERANGE:0@4\nc.ts\n"
      "#EXT-X-KEY:METHOD=AES-128,IV=0xg\nd.ts\ne.ts\n#EXT-X-KEY:METHOD=NONE\nf.ts",
      Judging::kByEntry);
  std::vector<std::string> flaws;
  for (const Entry& entry : playlist.value().entries) flaws.push_back(entry.flaw);
  EXPECT_THAT(flaws, ElementsAre("", "", HasSubstr("byte range"), HasSubstr("IV"), HasSubstr("IV"), ""));
  EXPECT_EQ(playlist->entries[0].duration, 2s);
  EXPECT_EQ(playlist->entries[1].duration, 72s);
}

std::vector<std::string> tracks_for(const Wishes& wishes) {
  const auto master = parse_master(R"(#EXTM3U
#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID="aac",LANGUAGE="es",URI="es.m3u8"
#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID="aac",LANGUAGE="en",DEFAULT=YES,URI="en.m3u8"
#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID="ac3",LANGUAGE="en",URI="ac3.m3u8"
#EXT-X-MEDIA:TYPE=SUBTITLES,GROUP-ID="aac",URI="text.m3u8"
#EXT-X-STREAM-INF:BANDWIDTH=900000,RESOLUTION=640x360,CODECS="avc1.4d401e,mp4a.40.2",AUDIO="aac"
low.m3u8
#EXT-X-STREAM-INF:BANDWIDTH=3000000,CODECS="avc1.64001f,mp4a.40.2",RESOLUTION=1280x720,AUDIO="aac"
high.m3u8
#EXT-X-STREAM-INF:BANDWIDTH=3300000,RESOLUTION=1280x720,CODECS="avc1.64001f,ac-3",AUDIO="ac3"
high.m3u8
#EXT-X-STREAM-INF:BANDWIDTH=900000,RESOLUTION=640x360,CODECS="avc1.4d401e,mp4a.40.2",AUDIO="aac"
https://backup.example/low.m3u8
#EXT-X-STREAM-INF:BANDWIDTH=2000000,RESOLUTION=1280x720,CODECS="hvc1.1.6.L93.B0,mp4a.40.2",AUDIO="aac"
hevc.m3u8
#EXT-X-STREAM-INF:BANDWIDTH=64000,CODECS="mp4a.40.2"
radio.m3u8
#EXT-X-STREAM-INF:BANDWIDTH=3300000,RESOLUTION=1280x720,CODECS="avc1.64001f,ac-3",AUDIO="ac3"
https://backup.example/high.m3u8
#EXT-X-I-FRAME-STREAM-INF:BANDWIDTH=1000,URI="frames.m3u8"
)");
  const Lineup lineup = choose_lineup(master.value(), "", wishes).value();
  std::vector<std::string> tracks;
  for (const Track& track : lineup.tracks) tracks.push_back(track.rung_name + " " + track.uri);
  return tracks;
}

TEST(HlsLineup, HasEachVariantOnceFromTheHighestDown) {
  EXPECT_THAT(tracks_for({}), ElementsAre("720p high.m3u8", "360p low.m3u8", " en.m3u8", " es.m3u8"));
  EXPECT_THAT(tracks_for({.is_carried = true}),
              ElementsAre("720p high.m3u8", "720p-2 hevc.m3u8", "360p low.m3u8", " en.m3u8"));
  EXPECT_THAT(tracks_for({.programs = {3}, .rung_names = {"main"}}),
              ElementsAre("main high.m3u8", " ac3.m3u8"));
}

}  // namespace
}  // namespace mixcast::ingest::hls
