#include <gmock/gmock.h>
#include <sys/socket.h>

#include <future>
#include <set>
#include <thread>

#include "platform/http/server.h"
#include "platform/net/socket_address.h"
#include "platform/os/system.h"

namespace mixcast::http {
namespace {

using testing::EndsWith;
using testing::HasSubstr;

constexpr std::string_view kRequest = "GET / HTTP/1.0\r\nHost: localhost\r\n\r\n";

Fd ask(const Server& server, std::string_view request, std::uint32_t host = 1) {
  Fd client{socket(AF_INET, SOCK_STREAM, 0)};
  const SocketAddress own = to_socket_address(Address::v4(0x7f000000 + host, 0), true);
  EXPECT_EQ(bind(client.get(), &own.any, sizeof own), 0);
  const timeval limit{.tv_sec = 30};
  setsockopt(client.get(), SOL_SOCKET, SO_RCVTIMEO, &limit, sizeof limit);
  const SocketAddress address = to_socket_address(server.address(), true);
  EXPECT_EQ(connect(client.get(), &address.any, sizeof address), 0);
  EXPECT_EQ(send(client.get(), request.data(), request.size(), MSG_NOSIGNAL), std::ssize(request));
  return client;
}

// Until `end` has come, or the connection is closed.
std::string read_until(const Fd& client, std::string_view end = "never") {
  std::string text;
  for (char letter = 0; !text.ends_with(end) && recv(client.get(), &letter, 1, 0) == 1;) text += letter;
  return text;
}

// Time is counted in the busy connections' requests, so the host's speed does not matter.
TEST(Crowd, AVisitorAtTheEndOfTheAcceptQueueWaitsOnlyAFewTurnsOfTheBusyConnections) {
  constexpr int kBusy = 20;
  constexpr int kQueued = 200;
  int served = 0;
  Server server = *Server::start(Address::loopback(0),
                                 [&](const Request&) { return Response{.body = std::to_string(++served)}; },
                                 {.is_public = true});
  std::vector<Fd> others;
  std::string pipeline;
  for (int i = 0; i < 300; ++i) pipeline += "GET / HTTP/1.1\r\n\r\n";
  for (int i = 0; i < kBusy; ++i)
    read_until(others.emplace_back(ask(server, "GET / HTTP/1.1\r\n\r\n")), "\r\n\r\n");

  std::promise<void> all_queued;
  server.post([all = all_queued.get_future().share()] { all.wait(); });
  for (const Fd& busy : others) send(busy.get(), pipeline.data(), pipeline.size(), 0);
  for (int i = 0; i < kQueued; ++i) others.push_back(ask(server, ""));
  const Fd visitor = ask(server, kRequest);
  all_queued.set_value();

  read_until(visitor, "\r\n\r\n");
  EXPECT_LT(std::stoi(read_until(visitor)), 10 * kBusy);
}

TEST(Crowd, StreamsAreSpreadOverTheThreadsUpToTheLimitAndGetAllChunksInOrder) {
  constexpr int kLimit = 120;
  std::set<std::thread::id> threads;
  std::vector<std::weak_ptr<Stream>> streams;
  const auto handler = [&](const Request&) {
    threads.insert(std::this_thread::get_id());
    return Response{.stream = [&](const auto& stream) { streams.push_back(stream); }};
  };
  Server server = *Server::start(Address::loopback(0), handler, {.threads = 4, .max_connections = kLimit});
  std::vector<Fd> clients;
  for (int i = 0; i < kLimit; ++i)
    ASSERT_THAT(read_until(clients.emplace_back(ask(server, kRequest)), "\r\n\r\n"), HasSubstr("200"));
  EXPECT_EQ(read_until(ask(server, "")), "");

  const std::string text = "one chunk for each letter";
  for (const std::uint8_t letter : text) {
    server.post([&, chunk = std::make_shared<const Bytes>(1, letter)] {
      for (const auto& stream : streams) stream.lock()->send(chunk);
    });
  }
  for (const Fd& client : clients) EXPECT_EQ(read_until(client, text), text);
  EXPECT_EQ(threads.size(), 4);
}

TEST(Crowd, IdleConnectionsGiveWayBeforeAStreamIsCutOrAVisitorRefused) {
  std::weak_ptr<Stream> stream;
  const auto handler = [&](const Request& request) {
    return request.path == "/" ? Response{.stream = [&](const auto& given) { stream = given; }} : not_found();
  };
  Server server = *Server::start(Address::loopback(0), handler, {.is_public = true, .max_connections = 8});
  const Fd viewer = ask(server, kRequest);
  read_until(viewer, "\r\n\r\n");
  std::vector<Fd> idle;
  for (std::uint32_t host = 1; host < 30; ++host)
    ASSERT_THAT(read_until(idle.emplace_back(ask(server, "GET /x HTTP/1.1\r\n\r\n", host)), "found\n"),
                HasSubstr("404"));
  server.post([&] {
    if (const auto open = stream.lock()) open->send(std::make_shared<const Bytes>(1, 'x'));
  });
  EXPECT_EQ(read_until(viewer, "x"), "x");
}

TEST(Crowd, ASiteThatHoardsStreamsDisplacesNoOtherSitesRequest) {
  const auto handler = [](const Request&) { return Response{.stream = [](const auto&) {}}; };
  Server server = *Server::start(Address::loopback(0), handler, {.is_public = true, .max_connections = 8});
  std::vector<Fd> hoard(7);
  for (Fd& each : hoard) read_until(each = ask(server, kRequest, 2), "\r\n\r\n");
  const Fd visitor = ask(server, "");
  EXPECT_EQ(read_until(ask(server, "", 2)), "");
  send(visitor.get(), kRequest.data(), kRequest.size(), MSG_NOSIGNAL);
  EXPECT_THAT(read_until(visitor, "\r\n\r\n"), HasSubstr("200"));
}

TEST(Server, NoCacheMayKeepARefusal) {
  Server server =
      *Server::start(Address::loopback(0), [](const Request&) { return not_found(); }, {.is_public = true});
  EXPECT_THAT(read_until(ask(server, kRequest)), HasSubstr("Cache-Control: no-store\r\n"));
}

TEST(Server, HeadGetsTheHeadersOfGetAndNoBody) {
  Server server =
      *Server::start(Address::loopback(0), [](const Request&) { return Response{.body = "hello"}; });
  const std::string answer = read_until(ask(server, "HEAD / HTTP/1.0\r\nHost: localhost\r\n\r\n"));
  EXPECT_THAT(answer, HasSubstr("Content-Length: 5\r\n"));
  EXPECT_THAT(answer, EndsWith("\r\n\r\n"));
}

}  // namespace
}  // namespace mixcast::http
