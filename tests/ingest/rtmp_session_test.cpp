#include "origin/ingest/rtmp_session.h"

#include <gtest/gtest.h>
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
  EXPECT_EQ(got, (std::vector<Fields>{{9, 0, {'a', 'b'}}, {8, 20, {'c'}}}));
  EXPECT_TRUE(session.breakage());
}

}  // namespace
}  // namespace mixcast::ingest
