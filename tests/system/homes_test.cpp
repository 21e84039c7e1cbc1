#include "tests/system/homes.h"

#include <csignal>

#include "tests/system/fake_clock.h"

namespace mixcast::testing {
namespace {

// Two viewers who need each other.
class TwoHomes : public Homes {
 protected:
  using Homes::Homes;

  void begin() {
    origin_kbps = kOneViewersWorth;
    start_origin();
    viewer = &watch_at(*home);
    other = &watch_at(*other_home);
  }
  void SetUp() override {
    Homes::SetUp();
    if (IsSkipped() || HasFailure()) return;
    home = &add_home();
    other_home = &add_home();
  }
  void expect_both_play() {
    EXPECT_TRUE(plays_live(*viewer));
    EXPECT_TRUE(plays_live(*other));
  }

  Home* home = nullptr;
  Home* other_home = nullptr;
  Program* viewer = nullptr;
  Program* other = nullptr;
};

struct TwoHomesOverIpv6 : TwoHomes {
  TwoHomesOverIpv6() : TwoHomes(kServerV6) {}
};

TEST_F(TwoHomes, ExchangeCodedPacketsThroughBothNats) {
  begin();
  expect_both_play();
  // Left alone, one of them may take every lane from the origin. So each loses the origin in turn.
  other_home->block(origin_address);
  EXPECT_TRUE(relays(*viewer));
  other_home->unblock();
  home->block(origin_address);
  EXPECT_TRUE(relays(*other));
}

TEST_F(TwoHomes, PlayOnWhenAnAddressAndThenAPortChanges) {
  begin();
  ASSERT_TRUE(plays(*viewer, 1) && plays(*other, 1));
  home->change_address();
  expect_both_play();
  home->change_port();
  expect_both_play();
}

TEST_F(TwoHomes, PlayOnWhenALaptopWakesOnAnotherNetwork) {
  begin();
  ASSERT_TRUE(plays(*viewer, 1) && plays(*other, 1));
  viewer->signal(SIGSTOP);
  home->laptop.run("ip link set wifi down; ip address flush dev wifi");
  run_for(4s);  // Every link to it has timed out.
  home->change_address();
  viewer->signal(SIGCONT);
  run_for(1s);  // Every send fails.
  home->laptop.run(
      "ip link set wifi up; ip address add 192.168.1.9/24 dev wifi; ip route add default via 192.168.1.1");
  expect_both_play();
}

TEST_F(TwoHomes, PlayOverAnMtuOf1280WithoutIcmp) {
  home->limit_mtu(1280);
  home->filter_icmp();
  begin();
  expect_both_play();
}

TEST_F(TwoHomesOverIpv6, PlayThroughBothFirewallsAndThenOverAnMtuOf1280) {
  begin();
  expect_both_play();
  home->limit_mtu(1280);
  expect_both_play();
}

TEST_F(Homes, AViewerBehindASymmetricNatIsFedByAnother) {
  origin_kbps = kOneViewersWorth;
  more_trackers.push_back(free_address());
  Program second_tracker{{"tracker", "--channel", channel, "--listen", more_trackers[0]}};
  const std::array homes{&add_home(Nat::kForwarding), &add_home(), &add_home(Nat::kSymmetric)};
  start_origin();
  Program& open = watch_at(*homes[0]);
  Program& guarded = watch_at(*homes[1]);
  Program& symmetric = watch_at(*homes[2]);
  for (const Program* viewer : {&symmetric, &guarded, &open}) EXPECT_TRUE(plays_live(*viewer));
}

// The kernel's stamps on datagrams do not jump here. ArrivalClock's test covers those.
TEST_F(Homes, AViewerPlaysOnWhenItsWallClockJumps) {
  const FakeClock clock;
  const Home& home = add_home();
  start_origin();
  Program& viewer = watch_at(home, clock.wrapper());
  ASSERT_TRUE(plays(viewer, 1));
  clock.set("-1h");
  EXPECT_TRUE(plays_live(viewer));
  clock.set("+1h");
  EXPECT_TRUE(plays_live(viewer));
}

}  // namespace
}  // namespace mixcast::testing
