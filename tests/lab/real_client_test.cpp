#include <gtest/gtest.h>

#include "edge/http/stream_frames.h"
#include "lab/client/crowd_tally.h"
#include "lab/client/response_reader.h"
#include "lab/client/sctp_channel.h"
#include "lab/record/fingerprint.h"
#include "lab/sim/web/viewer_feed.h"

namespace mixcast::lab {
namespace {

using web::Message;

TEST(ResponseReader, FindsTheFramesAndCountsEachByteHoweverTheyAreCut) {
  const Bytes frame = *stream::frame(stream::FrameType::kRoute, bytes_of("twenty bytes of text"));
  std::string response = "HTTP/1.1 200 OK\r\nConnection: close\r\n\r\n";
  for (int i = 0; i < 3; ++i) response.append(frame.begin(), frame.end());

  for (std::size_t cut = 1; cut <= response.size(); ++cut) {
    ResponseReader reader;
    for (std::size_t at = 0; at < response.size(); at += cut) reader.add(bytes_of(response.substr(at, cut)));
    ASSERT_EQ(reader.poll(), web::numbered(Message::kHead, 200));
    std::size_t counted = 0;
    std::vector<Bytes> frames;
    while (const auto chunk = reader.poll()) {
      counted += Reader{ByteView{*chunk}.subspan(1)}.u16();
      if (chunk->size() > 3) frames.emplace_back(chunk->begin() + 3, chunk->end());
    }
    EXPECT_EQ(frames, std::vector(3, frame));
    EXPECT_EQ(counted, 3 * frame.size());
  }
}

TEST(ResponseReader, GivesARefusalWithItsBody) {
  ResponseReader reader;
  reader.add(bytes_of("HTTP/1.1 503 Service Unavailable\r\nContent-Length: 2\r\n\r\n{}"));

  EXPECT_EQ(reader.poll(), web::numbered(Message::kHead, 503, bytes_of("{}")));
  EXPECT_EQ(reader.poll(), web::message(Message::kEnd));
}

TEST(SctpChannel, ItsWindowOpensAsAServerAcknowledges) {
  std::deque<Bytes> up;
  std::deque<Bytes> down;
  SctpChannel client{[&](ByteView packet) { up.emplace_back(packet.begin(), packet.end()); }};
  const rtc::Sctp::Send answer = [&](ByteView packet) { down.emplace_back(packet.begin(), packet.end()); };
  rtc::Sctp server;
  std::vector<Bytes> delivered;
  const auto round_trip = [&] {
    for (; !up.empty(); up.pop_front())
      server.handle_packet(up.front(), answer,
                           [&](ByteSpan got) { delivered.emplace_back(got.begin(), got.end()); });
    server.acknowledge(answer);
    for (; !down.empty(); down.pop_front()) std::ignore = client.receive({}, down.front());
  };
  client.begin();
  round_trip();
  ASSERT_TRUE(client.is_open());

  const std::vector<Bytes> sent(20, Bytes(1300, 7));
  for (const Bytes& message : sent) client.send({}, message);
  round_trip();
  EXPECT_LT(delivered.size(), 10);
  round_trip();
  round_trip();
  EXPECT_EQ(delivered, sent);
}

// A real client can be frozen between its viewer's turn and the page's, which dates a segment by its age.
TEST(ViewerFeed, HandsOnNothingThatWasPlayedBeforeAFreeze) {
  web::ViewerFeed feed;
  const auto played = [](SegmentId id, bool keyframe, Instant at) {
    return Played{.segment = {.id = id, .keyframe = keyframe}, .latest = at + 2800ms, .age = 2500ms};
  };
  const Instant frozen{1h};
  const Instant thawed = frozen + 12s;

  EXPECT_TRUE(feed.take(frozen, played(1, true, frozen)));
  EXPECT_FALSE(feed.take(thawed, played(2, false, frozen)));
  EXPECT_FALSE(feed.take(thawed, played(3, true, frozen)));
  EXPECT_FALSE(feed.take(thawed, played(4, false, thawed)));
  const auto resumed = feed.take(thawed, played(5, true, thawed));
  ASSERT_TRUE(resumed);
  EXPECT_FALSE(resumed->follows);
}

TEST(CrowdTally, CountsSegmentsThatTheOriginDidNotPublish) {
  CrowdTally tally;
  CrowdTally::Progress client = tally.add_client({});
  for (const auto& [id, byte] : {std::pair{1, 1}, {1, 1}, {1, 2}, {2, 1}}) {
    Played played;
    played.segment.id = id;
    played.segment.media = Bytes(1, byte);
    tally.note({}, client, played, {});
  }
  std::istringstream events{
      fmt::format(R"({{"event":"published","segment":1,"sha256":"{}"}})", sha256_of(Bytes(1, 1)))};

  EXPECT_EQ(tally.inexact_segments(events), 2);
}

}  // namespace
}  // namespace mixcast::lab
