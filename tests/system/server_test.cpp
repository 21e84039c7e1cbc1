// Servers as they are found: with several addresses, and with a log that nobody reads.
#include <sys/stat.h>

#include "tests/system/homes.h"

namespace mixcast::testing {
namespace {

// The servers' address is a floating one. The route to a home prefers another.
class SecondAddress : public Homes {
 protected:
  using Homes::Homes;

  void expect_served_from(const std::string& any_ip) {
    const Home& home = add_home();
    const auto port = Address::parse(tracker_address)->port;
    tracker.emplace(
        lab::Command{"tracker", "--channel", channel, "--listen", fmt::format("{}:{}", any_ip, port)});
    origin_address = any_ip + ":7700";
    start_origin();
    EXPECT_TRUE(plays(watch_at(home), 30));
  }
};

struct SecondIpv6Address : SecondAddress {
  SecondIpv6Address() : SecondAddress(kServerV6) {}
};

TEST_F(SecondAddress, ServesOverIpv4) { expect_served_from("0.0.0.0"); }
TEST_F(SecondAddress, ServesIpv4FromAnIpv6Socket) { expect_served_from("[::]"); }
TEST_F(SecondIpv6Address, Serves) { expect_served_from("[::]"); }

using UnreadLog = Stage;

TEST_F(UnreadLog, HoldsUpNeitherTheStreamNorTheEnd) {
  const Path log = scratch / "log";
  ASSERT_EQ(mkfifo(log.c_str(), 0600), 0);
  const Fd unread{::open(log.c_str(), O_RDWR | O_NONBLOCK | O_CLOEXEC)};
  while (::write(unread.get(), "x", 1) == 1) continue;

  // With --log-json it speaks when it starts, when its health changes and when it stops.
  Program& origin = start_origin({"sh", "-c", R"(exec "$@" --log-json 2>"$0")", log});
  EXPECT_TRUE(plays(start_viewer(), 30));
  end_input();
  EXPECT_EQ(origin.wait(), 0);
}

}  // namespace
}  // namespace mixcast::testing
