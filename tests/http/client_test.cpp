#include "platform/http/client.h"

#include <gtest/gtest.h>

#include <atomic>
#include <future>

#include "platform/http/server.h"

namespace mixcast::http {
namespace {

TEST(Client, KeepsTheLastAddressWhileTheNameServerIsSilent) {
  const auto answer = [](const Request&) { return Response{}; };
  std::optional server = *Server::start(Address::loopback(0), answer);
  const Address address = server->address();
  std::promise<void> silence;  // It ends with the test.
  const auto lookup = [asked = std::make_shared<std::atomic<int>>(),
                       over = silence.get_future().share()](const std::string&) {
    if ((*asked)++ > 0) over.wait();
    return std::vector<std::string>{"127.0.0.1"};
  };
  auto client = Client::open(fmt::format("http://etcd.example.org:{}", address.port), {}, lookup);
  ASSERT_TRUE(client && client->post("/", "", "", 20s));

  server.reset();
  EXPECT_FALSE(client->post("/", "", "", 20s));
  server.emplace(*Server::start(address, answer));
  EXPECT_TRUE(client->post("/", "", "", 20s));
}

}  // namespace
}  // namespace mixcast::http
