#include "base/address.h"

#include <gtest/gtest.h>

namespace mixcast {
namespace {

TEST(Address, PrintsWhatItParsed) {
  for (const char* text : {"127.0.0.1:9000", "[::1]:1", "[2001:db8::7]:65535"}) {
    EXPECT_EQ(Address::parse(text).value().to_string(), text);
  }
}

TEST(Address, RefusesWhatIsNotAnAddressAndAPort) {
  for (const char* text : {"", "127.0.0.1", "127.0.0.1:", "127.0.0.1:65536", "1.2.3:4", "1.2.3.4:5x"}) {
    EXPECT_FALSE(Address::parse(text)) << text;
  }
}

TEST(Address, OneCustomersIpv6NetworksAreOneSite) {
  const auto site = [](const char* text) { return site_of(Address::parse(text).value()); };
  EXPECT_EQ(site("[2001:db8:1:2::7]:1"), site("[2001:db8:1:ff00::8]:2"));
  EXPECT_NE(site("[2001:db8:1:2::7]:1"), site("[2001:db8:2:2::7]:1"));
}

}  // namespace
}  // namespace mixcast
