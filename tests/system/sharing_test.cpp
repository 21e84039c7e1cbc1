#include <netinet/tcp.h>
#include <sys/socket.h>

#include "platform/net/socket_address.h"
#include "tests/system/homes.h"

namespace mixcast::testing {
namespace {

// A TCP connection from a laptop to a server, which sends all that it can whenever it is tended.
class Upload {
 public:
  Upload(const Home& home, const std::string& server, std::string_view congestion_control) {
    const SocketAddress address = to_socket_address(Address::parse(server).value(), true);
    const Fd listener{socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0)};
    EXPECT_EQ(bind(listener.get(), &address.any, sizeof address), 0);
    EXPECT_EQ(listen(listener.get(), 1), 0);
    home.laptop.visit([&] { sender_ = Fd{socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0)}; });
    // Where the kernel lacks it, its default will do.
    setsockopt(sender_.get(), IPPROTO_TCP, TCP_CONGESTION, congestion_control.data(),
               congestion_control.size());
    if (connect(sender_.get(), &address.any, sizeof address) == 0)
      receiver_ = Fd{accept4(listener.get(), nullptr, nullptr, SOCK_CLOEXEC)};
  }

  void tend() {
    while (send(sender_.get(), buffer_.data(), buffer_.size(), MSG_DONTWAIT) > 0) continue;
    for (ssize_t size = 0; (size = recv(receiver_.get(), buffer_.data(), buffer_.size(), MSG_DONTWAIT)) > 0;)
      delivered_ += size;
  }
  [[nodiscard]] std::int64_t delivered() const { return delivered_; }

 private:
  Fd sender_;
  Fd receiver_;
  Bytes buffer_ = Bytes(65'536);
  std::int64_t delivered_ = 0;
};

class SharedUplink : public Homes, public ::testing::WithParamInterface<std::tuple<const char*, int>> {
 protected:
  static constexpr Rate kLine = Rate::kbps(4'000);
};

TEST_P(SharedUplink, AViewerLeavesAnUploadItsHalfAndPlaysOn) {
  const auto [congestion_control, buffer_ms] = GetParam();
  // This thread also feeds the origin, so whatever may block it comes first: commands, and a SYN that a full
  // line would drop.
  Home& home = add_home();
  home.limit_uplink(kLine, buffer_ms * 1ms);
  Upload upload{home, free_address(), congestion_control};
  // They cannot reach the origin, so they want all that the line can carry, and none of what feeds it.
  const std::array poor_homes{&add_home(), &add_home()};
  for (Home* poor : poor_homes) {
    poor->limit_uplink(Rate::kbps(400), 200ms);
    poor->block(origin_address);
  }

  origin_kbps = kOneViewersWorth;
  start_origin();
  Program& viewer = watch_at(home);
  ASSERT_TRUE(plays(viewer, 1));
  for (const Home* poor : poor_homes) watch_at(*poor);
  ASSERT_TRUE(run_until([&] { return figure(viewer, "coded_sent") > 600; }));

  const std::size_t skips = viewer.events("skipped").size();
  const Instant began = host_now();
  ASSERT_TRUE(run_until([&] {
    upload.tend();
    return host_now() > began + 10s;
  }));
  const double share = Rate::of(upload.delivered(), host_now() - began).to_kbps() / kLine.to_kbps();
  fmt::print("the upload got {:.2f} of the line\n", share);

  EXPECT_GT(share, 0.5);
  EXPECT_EQ(viewer.events("skipped").size(), skips);
  EXPECT_TRUE(plays(viewer, 10));
}

INSTANTIATE_TEST_SUITE_P(Tcp, SharedUplink,
                         ::testing::Combine(::testing::Values("cubic", "bbr"), ::testing::Values(200, 20)),
                         [](const auto& test) {
                           return fmt::format("{}_{}ms", std::get<0>(test.param), std::get<1>(test.param));
                         });

}  // namespace
}  // namespace mixcast::testing
