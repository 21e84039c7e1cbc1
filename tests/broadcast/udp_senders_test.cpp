#include <gmock/gmock.h>

#include "origin/control/source.h"
#include "platform/net/sender_list.h"

namespace mixcast {
namespace {

using ::testing::HasSubstr;

Address at(const std::string& host) { return Address::parse(host + ":5000").value(); }

TEST(UdpSenders, AListHasAddressesAndNetworks) {
  const SenderList list = SenderList::parse("203.0.113.7,198.51.100.128/25,2001:db8:8000::/33").value();
  for (const char* host : {"203.0.113.7", "198.51.100.128", "198.51.100.255", "[2001:db8:ffff::1]"})
    EXPECT_TRUE(list.has(at(host))) << host;
  for (const char* host : {"203.0.113.6", "198.51.100.127", "127.0.0.1", "[2001:db8:7fff::1]"})
    EXPECT_FALSE(list.has(at(host))) << host;
  EXPECT_TRUE(SenderList::parse("0.0.0.0/0")->has(at("1.2.3.4")));
}

TEST(UdpSenders, OnlyWhatTheInternetRoutesIsPublic) {
  for (const char* host : {"1.2.3.4", "172.32.0.1", "[2a00::1]"}) EXPECT_TRUE(is_public(at(host))) << host;
  for (const char* host :
       {"0.0.0.0", "[::]", "127.9.9.9", "10.1.2.3", "192.168.0.9", "239.1.2.3", "[fd00::1]", "[::1]"})
    EXPECT_FALSE(is_public(at(host))) << host;
}

TEST(UdpSenders, AnInputAtAPublicAddressNeedsAList) {
  EXPECT_THAT(Source::parse("udp://1.2.3.4:5000").error(), HasSubstr("?from="));
  EXPECT_EQ(Source::parse("udp://1.2.3.4:5000?from=203.0.113.7").value().senders, "203.0.113.7");
  EXPECT_TRUE(Source::parse("udp://0.0.0.0:5000"));
}

TEST(UdpSenders, ABadListIsNamed) {
  for (const char* list : {"encoder", "1.2.3.4/33", "1.2.3.4/", "1.2.3.4/8x", "1.2.3.4,", "1.2.3.4:5"})
    EXPECT_THAT(Source::parse(std::string{"udp://0.0.0.0:5000?from="} + list).error(),
                HasSubstr("is not an IP address"))
        << list;
  EXPECT_FALSE(Source::parse("udp://0.0.0.0:5000?from="));
  EXPECT_THAT(Source::parse("udp://0.0.0.0:5000?pkt_size=1316").error(), HasSubstr("only option"));
}

}  // namespace
}  // namespace mixcast
