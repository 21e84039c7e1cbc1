#include "origin/ingest/rtmp_session.h"

#include <fmt/format.h>
#include <gmock/gmock.h>
#include <sys/socket.h>

#include <thread>

#include "platform/os/pipe.h"

namespace mixcast::ingest {
namespace {

// How many bytes an encoder is sent while it publishes 3 MB.
ssize_t bytes_sent_back(std::optional<std::uint32_t> window) {
  std::array<int, 2> ends{};
  socketpair(AF_UNIX, SOCK_STREAM, 0, ends.data());
  const Fd encoder{ends[0]};
  RtmpSession session{Fd{ends[1]}};
  std::array<std::uint8_t, 4096> answers;
  session.accept();
  recv(encoder.get(), answers.data(), answers.size(), 0);

  const std::jthread sender{[&] {
    RtmpMessage wish{RtmpMessage::kWindowSize};
    append_big_endian(wish.body, window.value_or(0), 4);
    if (window) write_all(encoder.get(), to_chunks(wish, 0));
    for (int i = 0; i < 30; ++i)
      write_all(encoder.get(), to_chunks({RtmpMessage::kVideo, 0, Bytes(100'000)}, 1));
    shutdown(encoder.get(), SHUT_WR);
  }};
  while (session.read_media()) continue;
  return std::max<ssize_t>(recv(encoder.get(), answers.data(), answers.size(), MSG_DONTWAIT), 0);
}

// A kernel answers data for a closed socket with a reset, and drops what it has not yet sent.
TEST(RtmpSession, SendsNothingToAnEncoderThatMayHaveClosedUnlessItHasAsked) {
  EXPECT_EQ(bytes_sent_back(std::nullopt), 0);
  EXPECT_GT(bytes_sent_back(1'000'000), 0);
}

TEST(RtmpSession, UnpacksAggregateMessagesAndNamesOneThatIsMalformed) {
  std::array<int, 2> ends{};
  socketpair(AF_UNIX, SOCK_STREAM, 0, ends.data());
  const Fd encoder{ends[0]};
  RtmpSession session{Fd{ends[1]}};
  const Bytes tags{9,  0, 0, 2, 0xff, 0xff, 0xf0, 0, 0, 0, 0, 'a', 'b', 0, 0,  0, 13,  //
                   18, 0, 0, 0, 0xff, 0xff, 0xf0, 0, 0, 0, 0, 0,   0,   0, 11,         //
                   8,  0, 0, 1, 0,    0,    4,    1, 0, 0, 0, 'c', 0,   0, 0,  12};
  write_all(encoder.get(), to_chunks({RtmpMessage::Type{22}, 0, tags}, 1));
  write_all(encoder.get(), to_chunks({RtmpMessage::Type{22}, 0, {9, 0, 0, 2}}, 1));
  shutdown(encoder.get(), SHUT_WR);

  using Fields = std::tuple<int, int, Bytes>;
  std::vector<Fields> got;
  while (const auto each = session.read_media()) got.emplace_back(each->type, each->timestamp_ms, each->body);
  EXPECT_EQ(got, (std::vector<Fields>{{9, 0, {'a', 'b'}}, {18, 0, {}}, {8, 20, {'c'}}}));
  EXPECT_TRUE(session.breakage());
}

struct RtmpTalk : testing::Test {
  RtmpTalk() {
    std::array<int, 2> ends{};
    socketpair(AF_UNIX, SOCK_STREAM, 0, ends.data());
    encoder = Fd{ends[0]};
    session.emplace(Fd{ends[1]});
    Bytes handshake(1 + 2 * 1536);
    handshake[0] = 3;
    write_all(encoder.get(), handshake);
  }
  void call(const AmfWriter& command, RtmpMessage::Type type = RtmpMessage::kCommand) const {
    Bytes body = command.bytes();
    if (type == RtmpMessage::kAmf3Command) body.insert(body.begin(), 0);
    body.insert(body.end(), {5, 2, 0, 3, 'k', 'e', 'y'});
    write_all(encoder.get(), to_chunks({type, 0, body}, 0));
  }
  // Each as its name and transaction, or as its type and last byte.
  std::vector<std::string> answers() {
    Bytes bytes(8192);
    bytes.resize(recv(encoder.get(), bytes.data(), bytes.size(), 0));
    RtmpChunkReader reader;
    reader.feed(ByteView{bytes}.subspan(1 + 2 * 1536));
    std::vector<std::string> all;
    while (const auto message = reader.poll_message()) {
      const AmfCall answer = parse_call(message->body);
      all.push_back(message->type == RtmpMessage::kCommand
                        ? fmt::format("{} {}", answer.name, answer.transaction)
                        : fmt::format("{}:{}", int{message->type}, message->body.back()));
      last_answer.assign(message->body.begin(), message->body.end());
    }
    return all;
  }

  Fd encoder;
  std::optional<RtmpSession> session;
  std::string last_answer;
};

TEST_F(RtmpTalk, AnswersWhatEncodersWaitForAndGivesTheReasonOfARefusal) {
  call({"connect", 1});
  call({"releaseStream", 2});
  call({"FCPublish", 3});
  call({"createStream", 4}, RtmpMessage::kAmf3Command);
  call({"publish", 5}, RtmpMessage::kAmf3Command);
  write_all(encoder.get(), to_chunks({RtmpMessage::kUserControl, 0, {0, 6, 0, 0, 0, 42}}, 0));
  call({"FCUnpublish", 6});
  shutdown(encoder.get(), SHUT_WR);

  EXPECT_EQ(session->await_publish(), "key");
  session->accept();
  EXPECT_FALSE(session->read_media());
  session->refuse("No AV1.");

  EXPECT_EQ(session->breakage(), std::nullopt);
  EXPECT_THAT(answers(), testing::ElementsAre("5:160", "6:2", "_result 1", "_result 2", "_result 3",
                                              "onFCPublish 0", "_result 4", "4:1", "onStatus 0", "4:42",
                                              "onFCUnpublish 0", "onStatus 0"));
  EXPECT_THAT(last_answer, testing::HasSubstr("No AV1."));
}

TEST_F(RtmpTalk, FramingThatSlipsEndsTheSessionThoughTheEncoderStays) {
  call({"publish", 1});
  write_all(encoder.get(), Bytes{0xf7});
  ASSERT_TRUE(session->await_publish());
  EXPECT_FALSE(session->read_media());
  EXPECT_THAT(session->breakage().value_or(""), testing::HasSubstr("framing has slipped"));
}

}  // namespace
}  // namespace mixcast::ingest
