#include "edge/http/shared_server.h"

#include <gtest/gtest.h>

#include "platform/http/client.h"

namespace mixcast {
namespace {

TEST(SharedServer, AStageIsNotCountedAnothersRewind) {
  constexpr std::size_t kSlice = 20'000;
  const auto server = SharedServer::start(Address::loopback(0), {.is_public = true}).value();
  auto& live = server->add(ChannelId{1}, 0.5, [](const http::Request&) { return http::Response{}; });
  const auto& rewound = server->add(ChannelId{2}, 0.5, [](const http::Request&) {
    return http::Response{.body = std::string(kSlice, 'x'), .is_bulk = true};
  });
  server->note_streamed(live, 100 * kSlice);

  auto client = http::Client::open("http://" + server->http().address().to_string(), {}).value();
  ASSERT_TRUE(client.post("/" + rewound.channel, "", "", 30s));
  // This follows on the same connection, so the first answer has been counted.
  ASSERT_TRUE(client.post("/" + live.channel, "", "", 30s));

  EXPECT_GE(server->load(rewound).bulk_bytes, kSlice - 2);
  EXPECT_LE(server->load(live).bulk_bytes, 2);
}

}  // namespace
}  // namespace mixcast
