#include <gtest/gtest.h>

#include "platform/http/client.h"
#include "platform/http/server.h"
#include "platform/os/system.h"

namespace mixcast::http {
namespace {

constexpr std::size_t kBytes = 500'000;

Result<Client::Answer> fetch(const Server& server, const Client::Progress& progress = {}) {
  return Client::open("http://" + server.address().to_string(), {})->get("/", kBytes, 12s, {}, progress);
}

TEST(Bulk, OneClientGetsTheWholeRateOfManyThreadsAndNoMore) {
  const auto respond = [](const Request&) {
    return Response{.body = std::string(kBytes, 'x'), .is_bulk = true};
  };
  Server server = *Server::start(Address::loopback(0), respond, {.threads = 32});
  server.limit_bulk_rate(Rate::of(kBytes, 500ms));
  const Instant began = host_now();
  EXPECT_TRUE(fetch(server)) << "a thread's even share takes 16 s";
  EXPECT_GT(host_now() - began, 400ms);
  EXPECT_EQ(server.load().bytes_sent, 0U);
}

TEST(Bulk, AHeldRequestIsHandledAgainWithoutNews) {
  int handled = 0;
  const Server server = *Server::start(Address::loopback(0), [&](const Request&) {
    return ++handled < 3 ? Response{.status = 503, .hold = 1min, .recheck = 1ms} : Response{};
  });
  EXPECT_EQ(fetch(server).value_or(Client::Answer{}).status, 200);
}

TEST(Bulk, AnArrivingBodyIsSentAsItComesAndBrokenOffIfItFails) {
  for (const bool fails : {false, true}) {
    ArrivingBody body{.bytes = std::string(kBytes, 'x'), .ready = kBytes - 1};
    const Server server = *Server::start(Address::loopback(0), [&](const Request&) {
      return Response{.shared_body = SharedBody{body.bytes, nullptr, &body}};
    });
    const auto answer = fetch(server, [&](std::string_view so_far, std::size_t) {
      if (so_far.size() == kBytes - 1) fails ? void(body.failed = true) : void(body.ready = kBytes);
    });
    EXPECT_EQ(answer.has_value(), !fails);
    EXPECT_EQ(body.failed, fails);
  }
}

}  // namespace
}  // namespace mixcast::http
