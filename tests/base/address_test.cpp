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

}  // namespace
}  // namespace mixcast
