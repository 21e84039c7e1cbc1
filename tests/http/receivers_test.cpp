// The client works with the servers that curl works with.
#include <gtest/gtest.h>
#include <sys/socket.h>

#include <thread>

#include "platform/http/client.h"
#include "platform/http/server.h"
#include "platform/net/socket_address.h"
#include "platform/os/system.h"

namespace mixcast::http {
namespace {

struct Listener {
  explicit Listener(const Address& address) : at(to_socket_address(address, true)) {
    socklen_t size = sizeof at;
    EXPECT_TRUE(bind(fd.get(), &at.any, size) == 0 && listen(fd.get(), 0) == 0 &&
                getsockname(fd.get(), &at.any, &size) == 0);
  }

  Fd fd{socket(AF_INET, SOCK_STREAM, 0)};
  SocketAddress at;
};

// The receiver keeps its connection open.
Result<int> status_of(const std::string& answer) {
  const Listener listener{Address::loopback(0)};
  std::optional<Fd> call;
  const std::jthread receiver{[&] {
    call.emplace(accept(listener.fd.get(), nullptr, nullptr));
    char first = 0;
    recv(call->get(), &first, 1, 0);
    send(call->get(), answer.data(), answer.size(), MSG_NOSIGNAL);
  }};
  return post_for_status("http://" + to_address(listener.at).to_string(), {}, "{}", 20s, {});
}

TEST(Receivers, AnInterimAnswerIsSkipped) {
  EXPECT_EQ(status_of("HTTP/1.1 100 Continue\r\n\r\nHTTP/1.1 103 Early Hints\r\n\r\nHTTP/1.1 204 OK\r\n\r\n"),
            204);
}

TEST(Receivers, ALongHeadIsRead) {
  EXPECT_EQ(status_of("HTTP/1.1 200 OK\r\nSet-Cookie: " + std::string(20'000, 'a') + "\r\n\r\n"), 200);
}

TEST(Receivers, TheBodyIsNotWaitedFor) {
  EXPECT_EQ(status_of("HTTP/1.1 500 Oops\r\nContent-Length: 99999999\r\n\r\n"), 500);
}

TEST(Receivers, ASilentFirstAddressLeavesTimeForTheSecond) {
  const auto server = Server::start(Address::loopback(0), [](const Request&) { return Response{}; });
  // An address of this process's own: at a shared one, another test's connection may hold that port.
  const Address other = Address::v4(0x7f400000 + getpid(), server->address().port);
  const std::string first = other.to_string().substr(0, other.to_string().find(':'));
  const Listener silent{other};
  const Fd filler{socket(AF_INET, SOCK_STREAM, 0)};  // A listener whose queue is full answers nobody.
  ASSERT_EQ(connect(filler.get(), &silent.at.any, sizeof silent.at), 0);

  const auto lookup = [&](const std::string&) { return std::vector<std::string>{first, "127.0.0.1"}; };
  auto client = Client::open(fmt::format("http://etcd.example.org:{}", other.port), {}, lookup);
  EXPECT_TRUE(client->post("/", "", "", 6s));
}

}  // namespace
}  // namespace mixcast::http
