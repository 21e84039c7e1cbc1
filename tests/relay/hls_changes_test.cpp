// HLS players go on while rungs stop, begin and change places, and no name gets another's video.

#include <gmock/gmock.h>

#include "edge/http/page_site.h"
#include "media/chunker.h"
#include "tests/relay/pieces.h"
#include "tests/support/known_issue.h"
#include "tests/support/packets.h"

namespace mixcast::testing {
namespace {

using ::testing::HasSubstr;
using ::testing::Not;

// Ten segments make a chunk. A rung is known by the number of packets in each of its pictures.
class HlsChanges : public ::testing::Test {
 protected:
  void announce(SegmentId run, const Ladder& ladder, bool is_old = false) {
    site.set_event(EventState{.beacon = {{.first_segment = run}},
                              .level = {ladder, std::vector<Level::Terms>(ladder.size())},
                              .level_is_old = is_old});
  }
  void play(SegmentId from, SegmentId to, const std::vector<int>& packets) {
    for (SegmentId id = from; id < to; ++id, time += 100ms) {
      mark.sequence += id % 10 == 0 ? 1 : 0;
      for (std::size_t place = 0; place < packets.size(); ++place) {
        Segment segment{id, EventTime{time}, id % 10 == 0};
        segment.media = packets[place] > 0 ? frame(1, segment.keyframe, time) : sound();
        for (int more = 1; more < packets[place]; ++more)
          segment.media = join({segment.media, packet(kVideoPid, Bytes(more, 1))});
        packets.size() == 1 ? play_whole(segment) : play_piece(kTopRung + place, segment);
      }
    }
  }
  void play_whole(Segment segment) {
    segment.size = segment.media.size();
    site.add(Instant{time},
             Body::sign({real_crypto(), key.channel}, key,
                        {.id = segment.id, .size = static_cast<std::uint16_t>(segment.size)}, segment, {}));
    if (segment.keyframe) segment.chunk = mark;
    site.show(Played{segment});
  }
  void play_piece(Rung rung, Segment segment) {
    if (segment.keyframe) append_chunk_mark(segment.media, mark);
    site.add(Instant{time}, piece_of(rung, segment));
  }
  http::Response get(const std::string& path, std::uint32_t ip = 1) {
    return site.serve_hls({.from = Address::v4(ip, 1), .path = path});
  }
  std::size_t packets_in(const std::string& path) {
    const http::Response chunk = get(path);
    return chunk.shared_body ? chunk.shared_body->bytes.size() / kTsPacketBytes / 10 : 0;
  }

  EventKey key = real_crypto().event_key({1});
  PageSite site{key.channel, DoorSocket::open(key.channel, {}).value()};
  Ladder three{{"high"}, {"middle"}, {"low"}};
  Duration time = 1s;
  ChunkMark mark{.previous_ms = 1000};
};

TEST_F(HlsChanges, ARungHasTheNearestOnesChunksWhileItLacksPictures) {
  announce(100, three);
  play(100, 135, {3, 2, 1});
  play(135, 150, {3, 0, 1});
  play(150, 160, {3, 0, 0});
  play(160, 171, {3, 2, 1});
  const std::string playlist = get("/middle/live.m3u8").body;
  for (const auto& [name, packets] : std::map<std::string, std::size_t>{
           {"120.ts", 2}, {"130-of-low.ts", 1}, {"140-of-low.ts", 1}, {"150-of-high.ts", 3}, {"160.ts", 2}}) {
    EXPECT_THAT(playlist, HasSubstr('\n' + name));
    EXPECT_EQ(packets_in("/middle/" + name), packets) << name;
  }
  EXPECT_EQ(get("/middle/140.ts").status, 404);
}

TEST_F(HlsChanges, ARunsPiecesWaitForItsOwnNamesAlsoBeforeItsBeacon) {
  announce(100, three);
  play(100, 140, {3, 2, 1});
  ASSERT_EQ(get("/middle/live.m3u8").status, 200);
  play(1000, 1015, {3, 1});
  announce(1000, three, true);
  play(1015, 1035, {3, 1});
  announce(1000, {{"high"}, {"low"}});
  play(1035, 1041, {3, 1});
  for (const std::string name : {"1000.ts", "1020.ts"}) {
    EXPECT_EQ(get("/middle/" + name).status, 404);
    EXPECT_EQ(packets_in("/low/" + name), 1);
  }
  EXPECT_THAT(get("/middle/live.m3u8").body, HasSubstr("\n1030-of-low.ts"));
  EXPECT_EQ(get("/middle/live.m3u8", 2).status, 404);
}

TEST_F(HlsChanges, APlayerKeepsItsKindOfPlaylistWhenALadderBeginsOrEnds) {
  announce(100, {});
  play(100, 140, {4});
  ASSERT_EQ(get("/live.m3u8").status, 200);
  announce(100, three);
  play(140, 181, {3, 2, 1});
  EXPECT_THAT(get("/live.m3u8").body,
              HasSubstr("130-139.ts\n#EXT-X-DISCONTINUITY\n#EXTINF:1.000,\n140-of-high.ts"));
  EXPECT_EQ(packets_in("/170-of-high.ts"), 3);
  EXPECT_THAT(get("/live.m3u8", 2).body, Not(HasSubstr("EXTINF")));

  ASSERT_EQ(get("/low/live.m3u8", 2).status, 200);
  announce(1000, {});
  play(1000, 1021, {4});
  EXPECT_THAT(get("/live.m3u8").body, HasSubstr("\n1010.ts"));
  EXPECT_THAT(get("/low/live.m3u8", 2).body, HasSubstr("\n1010-of-auto.ts"));
  EXPECT_EQ(packets_in("/low/1010-of-auto.ts"), 4);
}

TEST_F(HlsChanges, ANewPlayerAtAnEarlierOnesAddressGetsTheMasterPlaylist) {
  const auto playlist_for = [&](const std::string& agent, std::uint16_t port) {
    return site.serve_hls({.from = Address::v4(1, port), .path = "/live.m3u8", .agent = agent}).body;
  };
  announce(100, {});
  play(100, 140, {4});
  ASSERT_THAT(playlist_for("television", 1), HasSubstr("EXTINF"));
  announce(100, three);
  play(140, 181, {3, 2, 1});
  const std::string master = get("/live.m3u8", 2).body;
  ASSERT_THAT(master, Not(HasSubstr("EXTINF")));
  EXPECT_EQ(playlist_for("phone", 2), master);
  EXPECT_THAT(playlist_for("television", 1), HasSubstr("EXTINF"));
  known_issue([&] { EXPECT_EQ(playlist_for("television", 3), master) << "a second one of the same make"; });
}

TEST_F(HlsChanges, ARelayThatHasMissedAnEndListsNoneOfThatEventOnceTheNextOnesVideoComes) {
  announce(100, {});
  play(100, 140, {4});
  time += 8s;
  mark.discontinuities = mark.sequence += 20;
  announce(9000, {});
  for (SegmentId id = 9005; id < 9080; ++id) {
    play(id, id + 1, {4});
    const http::Response playlist = get("/live.m3u8");
    ASSERT_THAT(playlist.body, Not(HasSubstr("\n120.ts")));
    EXPECT_TRUE(playlist.status == 200 || playlist.hold >= 8s);
  }
  EXPECT_THAT(get("/live.m3u8").body, HasSubstr("\n9010.ts"));
}

TEST_F(HlsChanges, APlayersPlaylistIsNoFolder) {
  announce(100, {});
  play(100, 140, {4});
  ASSERT_EQ(get("/live.m3u8").status, 200);
  EXPECT_EQ(get("/live.m3u8/live.m3u8").status, 404);
}

}  // namespace
}  // namespace mixcast::testing
