#include "origin/failover/host/etcd.h"

#include <gtest/gtest.h>
#include <sys/socket.h>

#include <thread>

#include "platform/http/server.h"
#include "platform/net/socket_address.h"
#include "platform/os/system.h"

namespace mixcast::standby {
namespace {

struct Listener {
  Listener() {
    socklen_t size = sizeof at;
    EXPECT_TRUE(bind(fd.get(), &at.any, size) == 0 && listen(fd.get(), 1) == 0 &&
                getsockname(fd.get(), &at.any, &size) == 0);
  }
  [[nodiscard]] std::string url() const { return "http://" + to_address(at).to_string(); }

  Fd fd{socket(AF_INET, SOCK_STREAM, 0)};
  SocketAddress at = to_socket_address(Address::loopback(0), true);
};

TEST(Etcd, AMemberThatHangsDoesNotHoldUpTheCall) {
  std::optional<Listener> hanging{std::in_place};
  const Listener answering;
  auto etcd = Etcd::open({.urls = {hanging->url(), answering.url()}, .patience = 1min});
  std::optional<Fd> call;
  std::jthread member{[&] {
    call.emplace(accept(answering.fd.get(), nullptr, nullptr));
    const std::string body = R"({"responses":[{},{"response_range":{"kvs":[{"mod_revision":"7"}]}}]})";
    const std::string answer =
        fmt::format("HTTP/1.1 200 OK\r\nContent-Length: {}\r\n\r\n{}", body.size(), body);
    send(call->get(), answer.data(), answer.size(), MSG_NOSIGNAL);
  }};

  EXPECT_EQ(etcd->compare_and_swap("key", {}).value_or(Etcd::Entry{}).revision, 7);
  shutdown(answering.fd.get(), SHUT_RDWR);
  hanging.reset();
}

TEST(Etcd, ALoginMayTakeLongerThanACall) {
  const auto respond = [](const http::Request& request) {
    http::Response response{.type = "application/json", .body = R"({"token":"t"})"};
    if (!request.path.ends_with("authenticate")) return response;
    response.hold = 900ms;
    response.await = [] { return std::optional<http::Response>{}; };
    return response;
  };
  const auto server = http::Server::start(Address::loopback(0), respond, {.max_body_bytes = 1000});
  auto etcd = Etcd::open({.urls = {"http://" + server->address().to_string()}, .user = "show"});
  const Instant limit = host_now() + 30s;
  while (!etcd->read("key") && host_now() < limit) std::this_thread::sleep_for(50ms);
  EXPECT_LT(host_now(), limit);
}

}  // namespace
}  // namespace mixcast::standby
