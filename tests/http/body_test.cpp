#include <gtest/gtest.h>

#include <thread>

#include "platform/http/client.h"
#include "platform/http/framing.h"
#include "platform/http/server.h"

namespace mixcast::http {
namespace {

constexpr std::string_view kChunked = "PUT / HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n";

Client client_of(const Server& server) { return *Client::open("http://" + server.address().to_string(), {}); }

Response echo(const Request& request) {
  return {.status = request.body_is_too_large ? 413 : 200, .body = request.authorization + request.body};
}

TEST(Body, ChunksAreJoinedHoweverTheyArrive) {
  BodyReader reader{kChunked, 100};
  Request request;
  std::string unread;
  for (const char byte : std::string_view{"3\r\nabc\r\n2\r\nde\r\n0\r\n\r\n"}) {
    EXPECT_FALSE(reader.is_done());
    ASSERT_TRUE(reader.take(unread += byte, request));
  }
  EXPECT_TRUE(reader.is_done());
  EXPECT_EQ(request.body, "abcde");
}

TEST(Body, TheNextRequestIsLeftUnread) {
  BodyReader reader{"PUT / HTTP/1.1\r\nContent-Length: 2\r\n\r\n", 100};
  Request request;
  std::string unread = "abGET";
  ASSERT_TRUE(reader.take(unread, request));
  EXPECT_EQ(request.body, "ab");
  EXPECT_EQ(unread, "GET");
}

TEST(Body, AMalformedChunkIsRefused) {
  Request request;
  std::string unread = "xyz\r\n";
  EXPECT_FALSE(BodyReader(kChunked, 100).take(unread, request));
}

TEST(Body, OneThatIsTooLargeGetsAnAnswerAndKeepsItsConnection) {
  const Server server = *Server::start(Address::loopback(0), echo, {.max_body_bytes = 5});
  Client client = client_of(server);
  EXPECT_EQ(client.post("/", std::string(2'000'000, 'x'), "", 20s).value().status, 413);
  EXPECT_EQ(client.post("/", "12345", "me:", 20s).value().body, "me:12345");
}

TEST(Body, AServerWithoutALimitTakesNone) {
  const Server server = *Server::start(Address::loopback(0), echo);
  EXPECT_FALSE(client_of(server).post("/", "x", "", 20s));
}

TEST(Server, AnAwaitedAnswerHandlesItsRequestOnce) {
  int handled = 0;
  int polls = 0;
  const auto poll = [&] {
    return ++polls < 3 ? std::nullopt : std::optional{Response{.body = std::to_string(handled)}};
  };
  const Server server = *Server::start(Address::loopback(0), [&](const Request&) {
    ++handled;
    return Response{.status = 503, .hold = 1h, .await = poll};
  });
  EXPECT_EQ(client_of(server).post("/", "", "", 20s).value().body, "1");
}

TEST(Client, AStopEndsACallThatHangs) {
  std::stop_source stop;
  const Server server = *Server::start(Address::loopback(0), [&](const Request&) {
    stop.request_stop();
    return Response{.hold = 20s};
  });
  EXPECT_FALSE(post_for_status("http://" + server.address().to_string(), {}, "", 1min, stop.get_token()));
}

}  // namespace
}  // namespace mixcast::http
