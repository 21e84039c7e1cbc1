#include <gmock/gmock.h>

#include "base/term.h"
#include "edge/http/hls_site.h"
#include "protocol/ticket/jwt.h"
#include "tests/support/marked_hls.h"
#include "tests/support/packets.h"

namespace mixcast {
namespace {

using ::testing::EndsWith;
using ::testing::HasSubstr;
using testing::MarkedHls;

// Two segments a second, of one letter each. Every fourth is a keyframe.
Segment segment(SegmentId id) {
  return {.id = id,
          .born = EventTime{id * 500ms},
          .keyframe = id % 4 == 0,
          .size = 1,
          .media = {static_cast<std::uint8_t>('a' + id % 26)}};
}

MarkedHls after(std::initializer_list<std::pair<SegmentId, SegmentId>> runs) {
  MarkedHls hls;
  for (const auto& [first, last] : runs) {
    for (SegmentId id = first; id <= last; ++id) hls.add(segment(id));
  }
  return hls;
}

TEST(Hls, ChunksRunFromKeyframeToKeyframe) {
  EXPECT_EQ(after({{2, 7}}).playlist(), std::nullopt);
  const MarkedHls hls = after({{2, 13}});
  EXPECT_THAT(hls.playlist().value(), HasSubstr("TARGETDURATION:2\n"));
  EXPECT_THAT(hls.playlist().value(), EndsWith("SEQUENCE:0\n#EXTINF:2.000,\n4.ts\n#EXTINF:2.000,\n8.ts\n"));
  EXPECT_EQ(*hls.chunk("8.ts"), "ijkl");
}

TEST(Hls, ASkipIsADiscontinuityUpToTheNextKeyframe) {
  MarkedHls hls = after({{0, 1}, {3, 5}});
  hls.end();
  EXPECT_THAT(hls.playlist().value(),
              EndsWith("0-1.ts\n#EXT-X-DISCONTINUITY\n#EXTINF:0.533,\n4.ts\n#EXT-X-ENDLIST\n"));
  EXPECT_EQ(*hls.chunk("0-1.ts"), "ab");
}

// With one packet, which begins a picture that has this timestamp.
Segment stamped(SegmentId id, std::int64_t ticks) {
  Segment result = segment(id);
  result.media = {0x47, 0x41, 0, 0x10, 0, 0, 1, 0xe0, 0, 0, 0x80, 0x80, 5};
  for (const std::int64_t byte :
       {ticks >> 29 | 0x21, ticks >> 22, ticks >> 14 | 1, ticks >> 7, ticks << 1 | 1})
    result.media.push_back(static_cast<std::uint8_t>(byte));
  result.media.resize(188);
  return result;
}

TEST(Hls, TimestampsThatStartAfreshAreADiscontinuity) {
  MarkedHls hls;
  for (SegmentId id = 0; id <= 12; ++id) hls.add(stamped(id, 45'000 * static_cast<std::int64_t>(id % 8)));
  EXPECT_THAT(hls.playlist().value(),
              EndsWith("0.ts\n#EXTINF:2.000,\n4.ts\n#EXT-X-DISCONTINUITY\n#EXTINF:2.000,\n8.ts\n"));
}

// The source goes on 2 s later, before the segment of that number.
MarkedHls with_pause_before(SegmentId resumed, Duration stamped_pause) {
  MarkedHls hls;
  for (SegmentId id = 0; id <= 8; ++id) {
    Segment next = stamped(id, 45'000 * id + (id < resumed ? 0 : stamped_pause / 1ms * 90));
    next.born += id < resumed ? 0s : 2s;
    hls.add(next);
  }
  return hls;
}

TEST(Hls, APictureThatStandsStillCostsNoneAfterIt) {
  const MarkedHls hls = with_pause_before(2, 2s);
  EXPECT_THAT(hls.playlist().value(), EndsWith("#EXTINF:4.000,\n0.ts\n#EXTINF:2.000,\n4.ts\n"));
  EXPECT_EQ(hls.chunk("0.ts")->size(), 4 * 188);
}

TEST(Hls, NorDoesOneWhoseLastFrameTheSourceHoldsBack) {
  MarkedHls hls;
  for (SegmentId id = 0; id <= 8; ++id) {
    Segment next = stamped(id, 45'000 * id + (id < 2 ? 0 : 180'000));
    next.born += id < 1 ? 0s : 2s;
    hls.add(next);
  }
  EXPECT_EQ(hls.chunk("0.ts")->size(), 4 * 188);
  EXPECT_THAT(hls.playlist().value(), EndsWith("#EXTINF:4.000,\n0.ts\n#EXTINF:2.000,\n4.ts\n"));
}

TEST(Hls, NorOneWhoseNextFrameComesEarly) {
  MarkedHls hls;
  for (SegmentId id = 0; id <= 8; ++id) {
    Segment next = stamped(id, 45'000 * id + (id < 2 ? 0 : 180'000));
    next.born += id < 3 ? 0s : 2s;
    hls.add(next);
  }
  EXPECT_EQ(hls.chunk("0.ts")->size(), 4 * 188);
}

TEST(Hls, APauseBeforeAKeyframeOrWithOtherTimestampsIsStillABreak) {
  for (const MarkedHls& hls : {with_pause_before(4, 2s), with_pause_before(2, 60s)}) {
    EXPECT_THAT(hls.playlist().value(), HasSubstr("TARGETDURATION:2\n"));
    EXPECT_THAT(hls.playlist().value(), EndsWith("#EXT-X-DISCONTINUITY\n#EXTINF:2.000,\n4.ts\n"));
  }
}

TEST(Hls, SlidesKeepTheirLength) {
  MarkedHls hls;
  for (SegmentId id = 0; id < 4; ++id)
    hls.add({id, EventTime{id * 2s}, true, 188, stamped(id, 180'000 * id).media});
  EXPECT_THAT(hls.playlist().value(), EndsWith("#EXTINF:2.000,\n1.ts\n#EXTINF:2.000,\n2.ts\n"));
}

TEST(Hls, ATakeoverThatGoesOnWithTheNextPictureCostsNone) {
  MarkedHls hls;
  for (SegmentId id = 0; id <= 4; ++id) {
    Segment next = stamped(id, 45'000 * id);
    next.id += id < 2 ? 0 : kTermSpan;
    hls.add(next);
  }
  EXPECT_EQ(hls.listed().at(0).first, 0);
  EXPECT_EQ(hls.listed().at(0).media->size(), 4 * 188);
}

TEST(Hls, EachChunkBeginsWithTheTablesAlsoIfTheyComeOnATimer) {
  using namespace testing;
  MarkedHls hls;
  const std::vector<Bytes> media{frame(2, true), join({tables(), frame(1)}), keyframe(2), frame(1)};
  for (SegmentId id = 0; id < 4; ++id) hls.add({id, EventTime{id * 500ms}, id % 2 == 0, 0, media[id]});
  hls.end();
  const auto chunk = [&](std::size_t place) {
    const auto bytes = hls.chunk(hls.listed().at(place).name);
    return Bytes{bytes->begin(), bytes->end()};
  };
  EXPECT_EQ(chunk(0), join({tables(), media[0], media[1]}));
  EXPECT_EQ(chunk(1), join({media[2], media[3]}));
}

TEST(Hls, TheWindowSlidesAndCountsWhatHasLeftIt) {
  const MarkedHls hls = after({{0, 1}, {4, 80}});
  EXPECT_THAT(hls.playlist().value(),
              HasSubstr("MEDIA-SEQUENCE:12\n#EXT-X-DISCONTINUITY-SEQUENCE:1\n#EXTINF:2.000,\n48.ts"));
  EXPECT_NE(hls.chunk("16.ts"), nullptr);
  EXPECT_EQ(hls.chunk("12.ts"), nullptr);
}

TEST(HlsSite, ASeatHasOneSessionAtATimeUntilItsTicketExpires) {
  const EventKey issuer = real_crypto().event_key({1});
  HlsSite site{{}, {}};
  Chunker origin;
  for (SegmentId id = 0; id < 13; ++id) site.show(Played{testing::marked(origin, segment(id))});
  const auto get = [&](Duration at, std::uint32_t ip, const std::string& path) {
    const std::string ticket = ticket::write_ticket(real_crypto(), issuer, {}, {"ada", EventTime{100s}});
    return site.respond(Instant{at}, EventTime{at},
                        {.from = Address::v4(ip, 1), .path = '/' + path, .query = "ticket=" + ticket});
  };
  EXPECT_EQ(get(0s, 1, "live.m3u8").status, 503);
  site.set_entry({.issuer = issuer.channel});
  EXPECT_EQ(get(0s, 1, "0.ts").status, 403);

  const std::string first = get(0s, 1, "live.m3u8").location;
  EXPECT_EQ(get(10s, 1, first).status, 200);
  EXPECT_EQ(get(10s, 1, first).cache, "no-store");
  EXPECT_EQ(get(10s, 3, first).status, 200) << "a phone has changed networks";
  for (const std::uint32_t ip : {1, 2}) EXPECT_THAT(get(24s, ip, first).body, HasSubstr("in use"));
  EXPECT_THAT(get(24s, 2, "live.m3u8").body, HasSubstr("in use"));
  const std::string second = get(30s, 2, "live.m3u8").location;
  EXPECT_EQ(get(30s, 1, first).status, 403);
  EXPECT_EQ(get(40s, 3, second).status, 200);
  const std::string third = get(40s, 2, "live.m3u8").location;
  EXPECT_EQ(get(40s, 3, second).status, 403) << "whoever opened it can end it";
  EXPECT_EQ(get(99s, 2, third).status, 200);
  EXPECT_THAT(get(100s, 2, third).body, HasSubstr("expired"));
}

TEST(Hls, TheLastChunkHasItsPlainNameOnlyIfTheEndDirectlyFollowsIt) {
  for (const std::optional<SegmentId> end : {std::optional<SegmentId>{}, {6}, {7}}) {
    MarkedHls hls = after({{0, 5}});
    hls.end_before(end);
    EXPECT_THAT(hls.playlist().value(),
                HasSubstr(end == 6 ? "\n4.ts\n#EXT-X-ENDLIST" : "\n4-5.ts\n#EXT-X-ENDLIST"));
  }
}

TEST(HlsSite, APlaylistIsServedOnceItHasThreeChunksOrHasEnded) {
  for (const bool ends : {false, true}) {
    HlsSite site{{}, {}};
    site.set_entry({.open = true});
    const auto status = [&] { return site.respond({}, {}, {.path = "/live.m3u8"}).status; };
    Chunker origin;
    for (SegmentId id = 0; id < 12; ++id) site.show(Played{testing::marked(origin, segment(id))});
    EXPECT_EQ(status(), 503);
    site.show(ends ? ViewerEvent{Ended{}} : Played{testing::marked(origin, segment(12))});
    EXPECT_EQ(status(), 200);
  }
}

TEST(HlsSite, FloodsOfTicketsAreCheckedOnlySoOftenAndKeepNobodyOut) {
  const EventKey issuer = real_crypto().event_key({1});
  HlsSite site{{}, {}};
  site.set_entry({.issuer = issuer.channel});
  const auto status_for = [&](Duration at, std::uint32_t ip, const std::string& ticket) {
    const http::Request request{
        .from = Address::v4(ip, 1), .path = "/live.m3u8", .query = "ticket=" + ticket};
    return site.respond(Instant{at}, EventTime{at}, request).status;
  };
  int checked = 0;
  for (Duration at{}; at < 2s; at += 1ms) {
    for (std::uint32_t ip = 1; ip <= 16; ++ip) checked += status_for(at, ip, "forged") == 403;
  }
  EXPECT_LE(checked, 2100);
  EXPECT_EQ(status_for(1999ms, 99, ticket::write_ticket(real_crypto(), issuer, {}, {"ada", EventTime{100s}})),
            302);
}

}  // namespace
}  // namespace mixcast
