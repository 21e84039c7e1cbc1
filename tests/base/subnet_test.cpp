#include "base/subnet.h"

#include <gtest/gtest.h>

namespace mixcast {
namespace {

bool holds(std::string_view subnet, std::string_view address) {
  return Subnet::parse(subnet)->contains(*Address::parse(address));
}

TEST(Subnet, HoldsTheAddressesThatBeginAlike) {
  EXPECT_TRUE(holds("203.0.113.77/26", "203.0.113.64:5"));
  EXPECT_FALSE(holds("203.0.113.77/26", "203.0.113.128:5"));
  EXPECT_TRUE(holds("203.0.113.77", "203.0.113.77:5"));
  EXPECT_FALSE(holds("203.0.113.77", "203.0.113.76:5"));
  EXPECT_TRUE(holds("2001:db8:7::1", "[2001:db8:7:ff::9]:5"));
  EXPECT_FALSE(holds("2001:db8::/33", "[2001:db8:8000::1]:5"));
  EXPECT_FALSE(holds("0.0.0.0/0", "[2001:db8::1]:5"));
}

TEST(Subnet, RefusesWhatIsNone) {
  for (const char* text : {"", "office", "203.0.113.0/", "203.0.113.0/33", "203.0.113.0/-1", "203.0.113.0/8x",
                           "203.0.113.0:80", "2001:db8::/129", "::ffff:1.2.3.4/8"})
    EXPECT_FALSE(Subnet::parse(text)) << text;
}

}  // namespace
}  // namespace mixcast
