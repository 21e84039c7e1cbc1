#include "platform/http/server.h"

#include <fmt/format.h>
#include <gmock/gmock.h>
#include <sys/resource.h>
#include <sys/socket.h>

#include <future>

#include "platform/net/socket_address.h"
#include "platform/os/system.h"

namespace mixcast::http {
namespace {

using testing::EndsWith;
using testing::StartsWith;

// From 127.0.0.`host`.
Fd ask(const Server& server, std::string_view request, std::uint32_t host = 1) {
  Fd client{socket(AF_INET, SOCK_STREAM, 0)};
  const SocketAddress own = to_socket_address(Address::v4(0x7f000000 + host, 0), true);
  EXPECT_EQ(bind(client.get(), &own.any, sizeof own), 0);
  const SocketAddress address = to_socket_address(server.address(), true);
  EXPECT_EQ(connect(client.get(), &address.any, sizeof address), 0);
  EXPECT_EQ(send(client.get(), request.data(), request.size(), 0), std::ssize(request));
  return client;
}

std::string read_to_end(const Fd& client) {
  std::string text;
  std::array<char, 65'536> buffer;
  for (ssize_t count = 0; (count = recv(client.get(), buffer.data(), buffer.size(), 0)) > 0;) {
    text.append(buffer.data(), count);
  }
  return text;
}

struct ServerTest : testing::Test {
  static constexpr std::string_view kRequest = "GET / HTTP/1.1\r\nHost: localhost\r\n\r\n";

  // Has the server's thread do `what` to the stream, if its client is still there.
  bool with_stream(const std::function<void(Stream&)>& what) {
    std::promise<bool> open;
    server.post([&, weak = stream.get()] {
      if (const auto strong = weak.lock()) what(*strong);
      open.set_value(!weak.expired());
    });
    return open.get_future().get();
  }

  std::promise<std::weak_ptr<Stream>> opened;
  std::shared_future<std::weak_ptr<Stream>> stream = opened.get_future();
  Server server = *Server::start(Address::loopback(0), [this](const Request&) {
    return Response{.stream = [this](auto body) { opened.set_value(body); }};
  });
};

TEST_F(ServerTest, AWebSocketGetsTheStreamAsMessagesUntilItSaysAnything) {
  const Fd client = ask(server,
                        "GET / HTTP/1.1\r\nHost: localhost\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n"
                        "Sec-WebSocket-Key: dGhlIHNhbXBsZSBub25jZQ==\r\n\r\n");
  const auto take = [&](std::size_t size) {
    std::string text(size, ' ');
    EXPECT_EQ(recv(client.get(), text.data(), size, MSG_WAITALL), size);
    return text;
  };
  const std::string head =
      "HTTP/1.1 101 Switching Protocols\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n"
      "Sec-WebSocket-Accept: s3pPLMBiTxaQ9kYGzzhZRbK+xOo=\r\n\r\n";
  ASSERT_EQ(take(head.size()), head);
  using Length = std::pair<std::size_t, std::string>;
  for (const auto& [size, prefix] : {Length{125, "\x82\x7d"}, Length{258, "\x82\x7e\x01\x02"},
                                     Length{65'536, {"\x82\x7f\0\0\0\0\0\x01\0\0", 10}}}) {
    const auto chunk = std::make_shared<const Bytes>(size, 'x');
    ASSERT_TRUE(with_stream([&](Stream& body) { body.send(chunk); }));
    EXPECT_EQ(take(prefix.size() + size), prefix + std::string(size, 'x'));
  }
  ASSERT_EQ(send(client.get(), "\x88\x80mask", 6, 0), 6);
  EXPECT_EQ(read_to_end(client), "");
}

TEST_F(ServerTest, AStreamEndsAfterAllThatWasSentWhateverOthersSend) {
  EXPECT_EQ(read_to_end(ask(server, "\x16\x03 not HTTP\r\n\r\n")), "");
  const Fd client = ask(server, kRequest);
  with_stream([](Stream& body) {
    body.send(std::make_shared<Bytes>(Bytes{'a', 'b'}));
    body.end();
  });
  const std::string answer = read_to_end(client);
  EXPECT_THAT(answer, StartsWith("HTTP/1.1 200"));
  EXPECT_THAT(answer, EndsWith("\r\n\r\nab"));
}

TEST_F(ServerTest, AClientThatLagsGetsNothingThatHasGrownOld) {
  const Fd client = ask(server, kRequest);
  with_stream([](Stream& body) {
    body.send_within(1h, std::make_shared<Bytes>(Bytes{'a'}));
    body.send_within(-1ms, std::make_shared<Bytes>(Bytes{'b'}));
    body.end();
  });
  EXPECT_THAT(read_to_end(client), EndsWith("\r\n\r\na"));
}

TEST(Server, AHeldRequestGetsTheBetterAnswerOrAtLastTheFirst) {
  bool ready = false;
  Server server = *Server::start(Address::loopback(0), [&](const Request& request) {
    if (request.path == "/never") return Response{.status = 404, .hold = 50ms};
    return ready ? Response{.body = "here"} : Response{.status = 404, .hold = 1h};
  });
  const Fd patient = ask(server, "GET /soon HTTP/1.0\r\nHost: localhost\r\n\r\n");
  EXPECT_THAT(read_to_end(ask(server, "GET /never HTTP/1.0\r\nHost: localhost\r\n\r\n")),
              StartsWith("HTTP/1.1 404"));
  server.ask_again();
  server.post([&] { ready = true; });
  server.ask_again();
  EXPECT_THAT(read_to_end(patient), EndsWith("here"));
}

TEST(Server, AHeldRequestThatGivesWayIsLetGoAtOnce) {
  const auto token = std::make_shared<const std::string>();
  std::atomic<int> last = -1;
  Server server = *Server::start(Address::loopback(0), [&](const Request& request) {
    last = std::max(last.load(), std::stoi(request.query));
    return Response{.shared_body = SharedBody{*token, token}, .hold = 1h};
  });
  std::vector<Fd> clients;
  for (int i = 0; i < 100; ++i) {
    clients.push_back(ask(server, fmt::format("GET /?{} HTTP/1.0\r\nHost: localhost\r\n\r\n", i)));
    while (last < i) std::this_thread::sleep_for(1ms);
  }
  for (int i = 0; i < 1000 && token.use_count() > 1 + 64; ++i) std::this_thread::sleep_for(10ms);
  EXPECT_LE(token.use_count(), 1 + 64);
}

TEST_F(ServerTest, APlayerThatStopsReadingIsDroppedInsteadOfGettingOldVideo) {
  const Fd client = ask(server, kRequest);
  const auto chunk = std::make_shared<Bytes>(60'000);
  int sent = 0;
  for (; sent < 1000 && with_stream([&](Stream& body) { body.send(chunk); }); ++sent) usleep(10'000);
  EXPECT_LT(sent, 1000);
  shutdown(client.get(), SHUT_WR);
  EXPECT_LT(read_to_end(client).size(), 1'000'000);
}

TEST_F(ServerTest, OutOfFileDescriptorsItRestsAndThenServesAgain) {
  // UBSan opens a pipe the first time that it meets a type. The server frees a connection after the client
  // has seen it close, so only a second request proves that UBSan has met all of the first one's types.
  for (int i = 0; i < 2; ++i) read_to_end(ask(server, "\x16\r\n\r\n"));
  const Fd client{socket(AF_INET, SOCK_STREAM, 0)};
  const SocketAddress address = to_socket_address(server.address(), true);
  rlimit usual{};
  getrlimit(RLIMIT_NOFILE, &usual);
  const rlimit none{0, usual.rlim_max};
  const std::clock_t began = std::clock();
  setrlimit(RLIMIT_NOFILE, &none);
  const int connected = connect(client.get(), &address.any, sizeof address);
  usleep(500'000);
  setrlimit(RLIMIT_NOFILE, &usual);

  EXPECT_LT(std::clock() - began, CLOCKS_PER_SEC / 10);
  ASSERT_EQ(connected, 0);
  send(client.get(), kRequest.data(), kRequest.size(), 0);
  EXPECT_TRUE(with_stream([](Stream&) {}));
}

// Its requests for /stream never end.
struct Crowded : testing::Test {
  static constexpr std::size_t kPlaces = 64;

  // Nothing if the server hangs up instead of answering.
  std::optional<Fd> hold(std::string_view path, std::uint32_t host) {
    Fd client = ask(server, fmt::format("GET {} HTTP/1.1\r\nHost: localhost\r\n\r\n", path), host);
    std::array<char, 4096> answer;
    if (recv(client.get(), answer.data(), answer.size(), 0) <= 0) return std::nullopt;
    return client;
  }
  static bool is_open(const Fd& client) {
    char byte = 0;
    return recv(client.get(), &byte, 1, MSG_DONTWAIT) < 0 && errno == EAGAIN;
  }

  Server server = *Server::start(Address::loopback(0), [](const Request& request) {
    return request.path == "/stream" ? Response{.stream = [](auto) {}} : Response{};
  });
  std::vector<std::optional<Fd>> held;
};

TEST_F(Crowded, SitesThatHoldEveryConnectionGiveWayToAnother) {
  const auto viewer = hold("/stream", 99);
  for (const char* path : {"/", "/stream"}) {
    for (const std::uint32_t sites : {1, 16}) {
      for (std::uint32_t n = 0; n < 2 * kPlaces; ++n) held.push_back(hold(path, 1 + n % sites));
      EXPECT_TRUE(hold("/", 100)) << path << " from " << sites;
    }
  }
  EXPECT_TRUE(is_open(*viewer));
}

TEST_F(Crowded, ASitesNewcomerTakesThePlaceOfItsIdleConnection) {
  for (std::size_t n = 0; n < 2 * kPlaces; ++n) EXPECT_TRUE(held.emplace_back(hold("/", 1))) << n;
}

TEST_F(Crowded, AnotherSitesStreamsDoNotKeepASiteFromReusingItsIdlePlace) {
  for (std::size_t n = 0; n < kPlaces / 2; ++n) ASSERT_TRUE(held.emplace_back(hold("/stream", 1))) << n;
  for (std::size_t n = 0; n < kPlaces; ++n) EXPECT_TRUE(held.emplace_back(hold("/", 2))) << n;
  EXPECT_TRUE(is_open(*held.front()));
}

TEST_F(Crowded, ButNotThatOfItsViewer) {
  for (std::size_t n = 0; n < kPlaces; ++n) ASSERT_TRUE(held.emplace_back(hold("/stream", 1))) << n;
  EXPECT_FALSE(hold("/stream", 1));
  EXPECT_TRUE(is_open(*held.front()));
}

// More clients than there are places, so some give way while they wait for the uplink.
TEST(Downloads, TakeNoMoreThanTheirRate) {
  constexpr Rate kRate = Rate::kbps(8000);
  constexpr std::int64_t kBurst = 20'000;
  const std::string page(20'000, 'x');
  Server server =
      *Server::start(Address::loopback(0), [&](const Request&) { return Response{.body = page}; });
  server.limit_rate(kRate);
  const Instant began = host_now();
  std::vector<Fd> clients;
  for (std::uint32_t n = 0; n < Crowded::kPlaces + 30; ++n)
    clients.push_back(
        ask(server, "GET / HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n\r\n", 1 + n % 16));

  std::int64_t drawn = 0;
  for (const Fd& client : clients) drawn += std::ssize(read_to_end(client));
  EXPECT_GE(drawn, Crowded::kPlaces * page.size());
  EXPECT_LE(drawn, kBurst + kRate.bytes_in(host_now() - began));
}

}  // namespace
}  // namespace mixcast::http
