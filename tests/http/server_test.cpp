#include "http/server.h"

#include <gmock/gmock.h>
#include <sys/resource.h>
#include <sys/socket.h>

#include <future>

#include "net/socket_address.h"
#include "os/system.h"

namespace mixcast::http {
namespace {

using testing::EndsWith;
using testing::StartsWith;

Fd ask(const Server& server, std::string_view request) {
  Fd client{socket(AF_INET, SOCK_STREAM, 0)};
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
  read_to_end(ask(server, "\x16\r\n\r\n"));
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

}  // namespace
}  // namespace mixcast::http
