#include <gtest/gtest.h>

#include "platform/http/framing.h"

namespace mixcast::http {
namespace {

std::string client_named(const std::string& fields, std::string_view caller = "127.0.0.1:9") {
  return client_of(parse_head("GET / HTTP/1.1\r\n" + fields + "\r\n\r\n").value(),
                   Address::parse(caller).value())
      .to_string();
}

TEST(ForwardedFor, TheClientIsTheLastThatAProxyOnThisMachineNames) {
  EXPECT_EQ(client_named("X-Forwarded-For: 192.0.2.1"), "192.0.2.1:9");
  EXPECT_EQ(client_named("x-forwarded-for: 192.0.2.1,192.0.2.2:55", "[::1]:9"), "192.0.2.2:9");
  EXPECT_EQ(client_named("X-Forwarded-For: 192.0.2.1\r\nX-Forwarded-For: a, 2001:db8::1"), "[2001:db8::1]:9");
}

TEST(ForwardedFor, IsIgnoredFromOtherMachinesAndIfItIsNoAddress) {
  EXPECT_EQ(client_named("X-Forwarded-For: 192.0.2.1", "10.0.0.1:9"), "10.0.0.1:9");
  EXPECT_EQ(client_named("X-Forwarded-For: 192.0.2.1, unknown"), "127.0.0.1:9");
  EXPECT_EQ(client_named("X-Forwarded-For:"), "127.0.0.1:9");
}

TEST(ForwardedFor, ACacheHasNoAgentOfItsOwn) {
  const auto agent = [](const std::string& rest, std::string_view caller = "10.0.0.1:9") {
    return agent_of(parse_head("GET / HTTP/" + rest + "\r\nUser-Agent: tv\r\n\r\n").value(),
                    Address::parse(caller).value());
  };
  EXPECT_EQ(agent("1.1"), "tv");
  EXPECT_EQ(agent("1.1\r\nVia: 1.1 Caddy\r\nX-Forwarded-For: 192.0.2.1", "127.0.0.1:9"), "tv");
  for (const char* cache :
       {"1.0", "1.1\r\nVia: 1.1 a", "1.1\r\nCDN-Loop: a", "1.1\r\nX-Forwarded-For: 192.0.2.1"})
    EXPECT_EQ(agent(cache), "") << cache;
}

}  // namespace
}  // namespace mixcast::http
