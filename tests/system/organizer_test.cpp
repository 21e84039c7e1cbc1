// An organizer at home, whose router does not lead its outer address back in.
#include <regex>

#include "tests/system/miniupnpd.h"

namespace mixcast::testing {
namespace {

using ::testing::HasSubstr;

class OrganizerAtHome : public Homes {
 protected:
  void broadcast_at(const Home& home, lab::Command flags) {
    home_ = &home;
    flags.insert(flags.begin(), {"broadcast", "--data", data, "--metrics", "127.0.0.1:9700"});
    broadcast = run_at(home, flags);
    ASSERT_TRUE(run_until([&] { return !printed("Control room").empty(); })) << broadcast->errors();
  }

  [[nodiscard]] std::string printed(const std::string& label) const {
    const std::string text = broadcast->text();
    std::smatch found;
    return std::regex_search(text, found, std::regex{label + " +.*?([^ \n]+)\n"}) ? found.str(1) : "";
  }

  static std::string get(const Namespace& from, const std::string& ip, int port, const char* path) {
    return from.run(fmt::format(
        R"(bash -c 'exec 3<>/dev/tcp/{0}/{1}; printf "GET {2} HTTP/1.0\r\nHost: {0}\r\n\r\n" >&3; cat <&3')",
        ip, port, path));
  }
  [[nodiscard]] std::string health() const { return get(home_->laptop, "127.0.0.1", 9700, "/healthz"); }
  void expect_health(const char* status, const char* cause) {
    std::string last;
    const auto matches = [&] {
      return (last = health()).find(status) != last.npos && last.find(cause) != last.npos;
    };
    EXPECT_TRUE(run_until(matches)) << last << broadcast->errors();
  }

  std::unique_ptr<Program> broadcast;

 private:
  const Home* home_ = nullptr;
};

TEST_F(OrganizerAtHome, WithoutAForwardItIsNotHealthyThoughTheOrganizerCanStreamAndWatch) {
  const Home& home = add_home();
  broadcast_at(home, {"--public", "198.51.100.10"});
  EXPECT_THAT(printed("SRT from afar"), HasSubstr("srt://198.51.100.10:8890"));
  home.laptop.visit([&] {
    std::ignore = lab::spawn({"ffmpeg", "-v", "quiet", "-re", "-f", "lavfi", "-i", "testsrc2=s=160x90:r=30",
                              "-c:v", "libx264", "-g", "30", "-tune", "zerolatency", "-f", "flv",
                              printed("OBS server") + "/" + printed("OBS stream key")},
                             {});
  });
  const auto preview =
      run_at(home, {"watch", printed("To watch here"), "--no-upload", "--events", lab::kEventsPath});

  EXPECT_TRUE(plays(*preview, 30)) << broadcast->errors();
  expect_health(" 503 ", "Nobody has reached this machine from outside");
}

TEST_F(OrganizerAtHome, TheRouterIsAskedAndTheHealthFollowsTheLine) {
  const Home& home = add_home(Nat::kUsual, Home::kUnreserved);
  const Home& fans = add_home();
  const Miniupnpd router{home, kUpnp};
  broadcast_at(home, {"--input", "test"});
  EXPECT_THAT(printed("Link to share"), HasSubstr("http://11.0.0.10:7700/"));
  const auto fan = run_at(fans, {"watch", printed("Link to share"), "--events", lab::kEventsPath});
  ASSERT_TRUE(plays(*fan, 30)) << broadcast->errors();
  expect_health(" 200 ", "ok");
  ASSERT_TRUE(run_until([&] { return broadcast->errors().find("passes TCP") != std::string::npos; }));
  EXPECT_THAT(get(fans.laptop, "11.0.0.10", 7700, "/").substr(0, 20), HasSubstr("HTTP/1.1"));

  home.router.run("nft add rule inet home blocked drop");
  expect_health(" 503 ", "may be cut off");
  home.unblock();
  expect_health(" 200 ", "ok");
  home.laptop.run("ip link set wifi down");
  expect_health(" 503 ", "no network");
}

TEST_F(OrganizerAtHome, ASecondStartIsRefusedAndLeavesTheFirstOnesPortsOpen) {
  const Home& home = add_home(Nat::kUsual, Home::kUnreserved);
  const Home& fans = add_home();
  const Miniupnpd router{home, kNatPmp};
  broadcast_at(home, {"--input", "test"});
  ASSERT_EQ(run_at(home, {"broadcast", "--data", data, "--input", "test"})->wait(), 1);
  const auto fan = run_at(fans, {"watch", printed("Link to share"), "--events", lab::kEventsPath});
  EXPECT_TRUE(plays(*fan, 30)) << broadcast->errors();
}

TEST_F(Homes, AnEncoderReachesSrtAtTheServersSecondAddress) {
  const Home& home = add_home();
  Program broadcast{{"broadcast", "--data", data, "--public", "203.0.113.1", "--stream-key", "0123456789"}};
  ASSERT_TRUE(run_until([&] { return broadcast.errors().find("waiting for video") != std::string::npos; }));
  home.laptop.run(
      "ffmpeg -v error -re -f lavfi -i testsrc2=s=160x90:d=1 -f mpegts "
      "srt://203.0.113.1:8890?passphrase=0123456789");
  EXPECT_TRUE(run_until([&] { return broadcast.errors().find("is publishing") != std::string::npos; }));
}

TEST_F(Homes, AnOriginThatNoTrackerAnswersIsNotHealthy) {
  Program& origin = start_origin({"env", "MIXCAST_LOG_JSON=true"});
  ASSERT_TRUE(run_until([&] { return origin.errors().find("\"healthy") != std::string::npos; }));
  tracker.reset();
  EXPECT_TRUE(run_until(
      [&] { return origin.errors().find("not healthy: no tracker answers") != std::string::npos; }));
}

}  // namespace
}  // namespace mixcast::testing
