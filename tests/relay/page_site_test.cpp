// Nothing of one event outlives it at a server.

#include "edge/http/page_site.h"

#include <gmock/gmock.h>

#include "base/crypto/hex.h"
#include "protocol/mesh/segments/layout.h"
#include "tests/support/marked_hls.h"
#include "tests/support/packets.h"

namespace mixcast::testing {
namespace {

struct VideoCounter final : http::Stream {
  void send(std::shared_ptr<const Bytes> frame) override {
    segments += static_cast<stream::FrameType>(frame->front()) == stream::FrameType::kSegment ? 1 : 0;
  }
  void end() override {}

  int segments = 0;
};

class EventsAtAServer : public ::testing::Test {
 protected:
  EventsAtAServer() { site.stream().set_bandwidth(Rate::kbps(100'000)); }

  void announce(const Beacon& beacon) { site.set_event(EventState{.beacon = {beacon}}); }
  // Each is a chunk, and none is too old for a stream.
  void play(SegmentId from, SegmentId to) {
    for (SegmentId id = from; id < to; ++id) {
      Segment segment{id, EventTime{host_now().time_since_epoch() + id * 1s}, true, 188, frame(1, true)};
      segment.media[3] += id % 16;  // Or it would pass for a packet that was sent twice.
      site.add(host_now(), Body::sign({real_crypto(), key.channel}, key,
                                      {.id = id, .size = 188, .keyframe = true}, segment, {}));
      site.show(Played{marked(origin, segment)});
    }
  }
  int hls(const std::string& path) { return site.serve_hls({.path = path}).status; }
  int streamed() {
    const auto client = std::make_shared<VideoCounter>();
    site.respond({.path = "/stream/" + to_hex(key.channel)}).stream(client);
    return client->segments;
  }

  EventKey key = real_crypto().event_key({1});
  PageSite site{key.channel, DoorSocket::open(key.channel, {}).value()};
  Chunker origin;
};

TEST_F(EventsAtAServer, TheNextEventHasNoneOfTheLastOnesVideo) {
  announce({.first_segment = 100});
  play(100, 106);
  ASSERT_EQ(hls("/104.ts"), 200);
  ASSERT_EQ(streamed(), 1);
  announce({.first_segment = 100, .end = 106});
  announce({.first_segment = 200});
  EXPECT_EQ(hls("/104.ts"), 404);
  EXPECT_EQ(streamed(), 0);
}

TEST_F(EventsAtAServer, AnOpenRunHasNoneOfAPaidOnesVideoHoweverLateThatComes) {
  announce({.first_segment = 100, .tickets = ticket::PublicKeys{}});
  play(100, 106);
  announce({.first_segment = 200});
  play(106, 110);
  for (const char* chunk : {"/104.ts", "/108.ts"}) EXPECT_EQ(hls(chunk), 404);
  EXPECT_EQ(streamed(), 0);
}

TEST_F(EventsAtAServer, HlsOutlastsARestartButNotAnEndThatTheEdgeHasMissed) {
  announce({.first_segment = 100});
  site.describe({.event = 1});
  play(100, 106);
  announce({.first_segment = 200});
  EXPECT_EQ(hls("/104.ts"), 200);
  site.describe({.event = 2});
  EXPECT_EQ(hls("/104.ts"), 404);
  play(200, 206);
  EXPECT_EQ(hls("/live.m3u8"), 200);
}

TEST_F(EventsAtAServer, APlaylistDoesNotSayEndedOnceTheNextEventIsOpen) {
  announce({.first_segment = 100});
  site.describe({.event = 1});
  play(100, 106);
  announce({.first_segment = 100, .end = 106});
  site.show(Ended{});
  ASSERT_THAT(site.serve_hls({.path = "/live.m3u8"}).body, ::testing::HasSubstr("ENDLIST"));
  site.describe({.event = 2});
  EXPECT_EQ(hls("/live.m3u8"), 503);
  EXPECT_EQ(hls("/104.ts"), 200);
  announce({.first_segment = 200});
  play(200, 206);
  EXPECT_EQ(hls("/live.m3u8"), 200);
}

TEST_F(EventsAtAServer, AServerThatHearsNobodyGivesItsStalePlaylistOnlyToThoseWhoPlayIt) {
  announce({.first_segment = 100});
  play(100, 106);
  ASSERT_EQ(hls("/live.m3u8"), 200);
  const http::Request newcomer{.from = Address::v4(2, 1), .path = "/live.m3u8"};
  site.set_outage(Outage::kUnknown);
  EXPECT_EQ(site.serve_hls(newcomer).status, 503);
  EXPECT_EQ(site.serve_hls(newcomer).cache, "no-store");
  EXPECT_EQ(site.serve_hls(newcomer).hold, 30s);
  EXPECT_EQ(hls("/live.m3u8"), 200);
  site.set_outage(Outage::kNone);
  EXPECT_EQ(site.serve_hls(newcomer).status, 200);
}

TEST_F(EventsAtAServer, AStandbyAndADrainedEdgeHaveNoPlaylist) {
  announce({.first_segment = 100});
  play(100, 106);
  for (const bool stands_by : {true, false}) {
    site.set_standing_by(stands_by);
    EXPECT_EQ(hls("/live.m3u8"), 503);
  }
  play(106, 107);
  EXPECT_EQ(hls("/live.m3u8"), 200);
  site.forget_event();
  EXPECT_EQ(hls("/low/live.m3u8"), 503);
}

}  // namespace
}  // namespace mixcast::testing
