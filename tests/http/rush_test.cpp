#include <gmock/gmock.h>
#include <openssl/ssl.h>
#include <sys/socket.h>

#include <future>

#include "lab/run/static_site.h"
#include "platform/net/socket_address.h"
#include "platform/os/system.h"
#include "tests/support/scratch.h"

namespace mixcast::http {
namespace {

struct Size {
  int max_connections = 0;
  int max_waiting = 0;
  int many = 0;  // Of callers.
  int too_many = 0;
};

class Rush : public ::testing::TestWithParam<Size> {
 protected:
  Rush() { claim_open_files(); }

  Fd call(std::uint32_t host) {
    Fd client{socket(AF_INET, SOCK_STREAM, 0)};
    // So many would use up the ports of 127.0.0.1 for other tests, also for a minute after their close.
    const linger at_once{1, 0};
    setsockopt(client.get(), SOL_SOCKET, SO_LINGER, &at_once, sizeof at_once);
    const SocketAddress own =
        to_socket_address(Address::v4(0x7f0f0000 + getpid() % 0x4000 * 4 + host, 0), true);
    const SocketAddress address = to_socket_address(server_.address(), true);
    EXPECT_EQ(bind(client.get(), &own.any, sizeof own), 0);
    EXPECT_EQ(connect(client.get(), &address.any, sizeof address), 0);
    return client;
  }

  // All come while the server's thread is held up. The last is from `last_host`.
  std::vector<Fd> call_at_once(int count, std::uint32_t last_host) {
    std::promise<void> all_queued;
    server_.post([all = all_queued.get_future().share()] { all.wait(); });
    std::vector<Fd> callers(count);
    for (Fd& each : callers) each = call(&each == &callers.back() ? last_host : 1);
    all_queued.set_value();
    return callers;
  }

  // Empty if the handshake fails.
  static std::string ask(const Fd& client, const char* curves = "X25519") {
    const std::unique_ptr<SSL_CTX, void (*)(SSL_CTX*)> context{SSL_CTX_new(TLS_client_method()),
                                                               SSL_CTX_free};
    const std::unique_ptr<SSL, void (*)(SSL*)> tls{SSL_new(context.get()), SSL_free};
    SSL_set1_groups_list(tls.get(), curves);
    SSL_set_fd(tls.get(), client.get());
    if (SSL_connect(tls.get()) != 1) return "";
    constexpr std::string_view kRequest = "GET / HTTP/1.1\r\n\r\n";
    SSL_write(tls.get(), kRequest.data(), kRequest.size());
    std::string status(12, ' ');
    SSL_read(tls.get(), status.data(), static_cast<int>(status.size()));
    return status + " " + OBJ_nid2sn(static_cast<int>(SSL_get_negotiated_group(tls.get())));
  }

  testing::Scratch scratch_;
  Server server_ =
      *Server::start(Address::loopback(0), [](const Request&) { return Response{.status = 503}; },
                     {.is_public = true,
                      .certificate = *lab::make_certificate(scratch_ / ""),
                      .max_connections = GetParam().max_connections,
                      .max_waiting = GetParam().max_waiting});
};

TEST_P(Rush, TheLastOfManyCallersGetsItsAnswer) {
  EXPECT_EQ(ask(call_at_once(GetParam().many, 1).back()), "HTTP/1.1 503 X25519");
}

TEST_P(Rush, ASiteThatFillsTheLobbyKeepsNoOtherOut) {
  EXPECT_EQ(ask(call_at_once(GetParam().too_many, 2).back()), "HTTP/1.1 503 X25519");
}

TEST_P(Rush, AClientCannotChooseACostlyCurve) {
  EXPECT_EQ(ask(call(1), "P-521:P-384:P-256"), "HTTP/1.1 503 prime256v1");
}

INSTANTIATE_TEST_SUITE_P(Sized, Rush,
                         ::testing::Values(Size{4000, 0, 800, 2100}, Size{1000, 3000, 2500, 3100}),
                         [](const auto& size) {
                           return size.param.max_waiting > 0 ? "lobby_of_its_own" : "lobby_by_connections";
                         });

}  // namespace
}  // namespace mixcast::http
