#include <gmock/gmock.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <csignal>
#include <fstream>
#include <thread>

#include "lab/report/report.h"
#include "lab/run/process.h"

namespace mixcast::lab {
namespace {

namespace fs = std::filesystem;

class ProcessMode : public testing::Test {
 protected:
  void SetUp() override {
    fs::create_directories(folder_);
    const bool allowed = access("/dev/net/tun", R_OK | W_OK) == 0 &&
                         (output_of({"unshare", "-n", "true"}) || output_of({"unshare", "-Urn", "true"}));
    if (!allowed && std::getenv("CI") == nullptr)
      GTEST_SKIP() << "needs /dev/net/tun and a network namespace";
  }
  void TearDown() override {
    ASSERT_FALSE(HasFailure()) << "The run's files are kept in " << folder_;
    fs::remove_all(folder_);
  }

  pid_t start(const std::string& scenario) {
    std::ofstream(folder_ / "test.toml") << scenario;
    return spawn({MIXCAST_BIN_DIR "/mixcast-lab", "run", folder_ / "test.toml", "--out", folder_,
                  "--delay-ms", "1800"},
                 {})
        .value();
  }
  Json run(const std::string& scenario) {
    int status = 0;
    waitpid(start(scenario), &status, 0);
    EXPECT_EQ(status, 0);
    return Json::parse(std::ifstream(folder_ / "report.json"));
  }

  const fs::path folder_ = fs::temp_directory_path() / fmt::format("mixcast-lab-test-{}", getpid());
};

std::vector<pid_t> children_of(pid_t parent) {
  std::vector<pid_t> children;
  for (const auto& entry : fs::directory_iterator("/proc")) {
    std::ifstream stat(entry.path() / "stat");
    pid_t pid = 0, its_parent = 0;
    std::string name, state;
    if (stat >> pid >> name >> state >> its_parent && its_parent == parent) children.push_back(pid);
  }
  return children;
}

TEST_F(ProcessMode, PagesPlayALadderExactlyThroughAnEdgesDeath) {
  const Json report = run(R"(
    duration_s = 20
    stream.rung = [{name = "720p", bitrate_kbps = 800, height = 720}, {name = "360p", bitrate_kbps = 400, height = 360}]
    origin.min_upload_kbps = 30000
    edges = {count = 2, upload_kbps_per_viewer = 20000}
    audience.viewers = 6
    audience.initial_share = 0.5
    audience.ramp_s = 1
    audience.class = [{name = "home", share = 1, client = "browser", nat = "port_restricted", upload_kbps = [8000, 9000]},
                      {name = "phone", share = 0, client = "phone", nat = "symmetric", per_address = 2, max_height = 400},
                      {name = "office", share = 0, client = "browser", udp = false}]
    event = [{at_s = 1, action = "join", share = 0.33, pick = "class:phone"},
             {at_s = 2, action = "join", share = 0.17, pick = "class:office"},
             {at_s = 9, action = "edge_crash", for_s = [60, 60]}])");

  EXPECT_EQ(report["promises_held"], true);
  EXPECT_GT(report["stream_share"], 0.1);
  EXPECT_GT(report["neighbors_max"], 0);
}

// Without an edge there is no HTTP stream.
TEST_F(ProcessMode, BrowsersPlayByDataChannelsAlone) {
  const Json report = run(R"(
    duration_s = 17
    stream.bitrate_kbps = 500
    audience = {viewers = 4, ramp_s = 1, class = [{client = "browser", nat = "port_restricted"}]})");

  EXPECT_EQ(report["promises_held"], true);
  EXPECT_GT(report["due"], 0);
}

TEST_F(ProcessMode, ASmallMeshKeepsEveryPromiseThroughFaults) {
  const Json report = run(R"(
    duration_s = 38
    audience = {viewers = 16, ramp_s = 2}
    event = [{at_s = 8, action = "crash", share = 0.0625},
             {at_s = 10, action = "pause", share = 0.0625, for_s = [7, 7]},
             {at_s = 12, action = "cut", share = 0.0625, for_s = [5, 5]},
             {at_s = 14, action = "leave", share = 0.0625},
             {at_s = 16, action = "join", share = 0.125},
             {at_s = 24, action = "origin_restart", disk = "old", for_s = [1, 1]}])");

  EXPECT_EQ(report["promises_held"], true);
  EXPECT_GT(report["due"], 8000);
  EXPECT_GT(report["decode_p50_ms"], 20);  // The links were shaped.
  EXPECT_GT(report["overhead"], 0);
  EXPECT_GT(report["neighbors_max"], 1);
  EXPECT_GT(report["viewer_rss_mb"], 1);
}

TEST_F(ProcessMode, ViewersBehindOneAddressReachTheOriginButNotEachOther) {
  const Json report = run(R"(
    duration_s = 14
    stream.bitrate_kbps = 1000
    audience = {viewers = 3, ramp_s = 0, class = [{nat = "port_restricted", per_address = 3}]})");

  EXPECT_GT(report["due"], 0);
  EXPECT_EQ(report["neighbors_max"], 1);
}

TEST_F(ProcessMode, CountsWhatCrossesTheLineOfASite) {
  const Json report = run(R"(
    duration_s = 14
    stream.bitrate_kbps = 1000
    audience = {viewers = 3, ramp_s = 0, class = [{nat = "port_restricted", per_address = 3, lan = "isolated"}]})");

  EXPECT_EQ(report["sites"][0]["viewers"], 3);
  EXPECT_GT(report["sites"][0]["in"]["copies"], 1.5);
  EXPECT_LT(report["sites"][0]["out"]["copies"], 1);
}

TEST_F(ProcessMode, LeavesNoProcessBehindWhenKilled) {
  constexpr std::size_t kHosts = 8;
  prctl(PR_SET_CHILD_SUBREAPER, 1);  // So that we can wait for the orphans.
  const pid_t lab = start("duration_s = 60\naudience = {viewers = 5, ramp_s = 0}");
  while (children_of(lab).size() < kHosts) {
    ASSERT_EQ(waitpid(lab, nullptr, WNOHANG), 0);
    std::this_thread::sleep_for(50ms);
  }
  const std::vector<pid_t> hosts = children_of(lab);
  kill(hosts.back(), SIGSTOP);

  kill(lab, SIGKILL);

  waitpid(lab, nullptr, 0);
  for (const pid_t host : hosts) EXPECT_EQ(waitpid(host, nullptr, 0), host);
}

}  // namespace
}  // namespace mixcast::lab
