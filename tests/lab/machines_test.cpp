#include <gmock/gmock.h>
#include <sys/wait.h>

#include <csignal>
#include <thread>

#include "lab/machines/machine_log.h"
#include "lab/report/conclude.h"
#include "lab/report/report.h"
#include "lab/run/process.h"

namespace mixcast::lab {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;

int exit_code_of(pid_t process) {
  int status = 0;
  waitpid(process, &status, 0);
  return WIFEXITED(status) ? WEXITSTATUS(status) : -1;
}

std::string text_of(const fs::path& file) {
  std::ifstream stream(file);
  return {std::istreambuf_iterator<char>(stream), {}};
}

// Loopback addresses stand for three machines: the origin's, the tracker's and the viewers'.
class Machines : public testing::Test {
 protected:
  void SetUp() override { fs::create_directories(folder_); }
  void TearDown() override { fs::remove_all(folder_); }

  void prepare(const std::string& scenario) {
    std::ofstream(scenario_) << scenario;
    channel_ = output_of({MIXCAST_BIN_DIR "/mixcast", "keygen", "--out", folder_ / "key"}).value();
    channel_.pop_back();
  }
  pid_t host(int machine, const std::string& record) {
    return spawn({kLab,       "host",  scenario_,       "--out",  folder_ / record, "--me",       ip(machine),
                  "--origin", ip(1),   "--trackers",    ip(2),    "--region",       ip(3),        "--channel",
                  channel_,   "--key", folder_ / "key", "--data", folder_ / "data", "--delay-ms", "1800"},
                 {})
        .value();
  }
  int judge(const std::vector<std::string>& records) {
    Command command{kLab, "judge", scenario_, "--out", folder_, "--delay-ms", "1800"};
    for (const std::string& record : records) command.push_back(folder_ / record);
    return exit_code_of(spawn(command, {}).value());
  }
  Json report() { return Json::parse(text_of(folder_ / "report.json")); }
  void await(const fs::path& file, std::string_view text) {
    for (int i = 0; i < 600 && text_of(folder_ / file).find(text) == std::string::npos; ++i)
      std::this_thread::sleep_for(50ms);
  }
  void tamper(const fs::path& file, std::string_view from, std::string_view to) {
    std::string text = text_of(folder_ / file);
    std::ofstream(folder_ / file) << text.replace(text.find(from), from.size(), to);
  }
  static std::string ip(int machine) {
    return fmt::format("127.{}.{}.{}", 1 + getpid() / 256 % 200, getpid() % 256, machine);
  }

  static constexpr const char* kLab = MIXCAST_BIN_DIR "/mixcast-lab";
  const fs::path folder_ = fs::temp_directory_path() / fmt::format("mixcast-machines-test-{}", getpid());
  const fs::path scenario_ = folder_ / "test.toml";
  std::string channel_;
};

TEST_F(Machines, RecordsAreJudgedTogetherThoughTheOriginsMachineWentDown) {
  prepare(R"(
    duration_s = 14
    network = {region_shares = [1.0], region_rtt_ms = [[1]]}
    origin = {trackers = 1}
    audience = {viewers = 4, ramp_s = 1}
    event = [{at_s = 3, action = "pause", share = 0.25, for_s = [5, 5]}])");
  const pid_t doomed = host(1, "origin"), tracker = host(2, "tracker"), viewers = host(3, "viewers");
  await("viewers/hosts.log", "changed");

  // The recorder reads all that the origin has said, and they die together.
  const std::string origin = text_of(fmt::format("/proc/{0}/task/{0}/children", doomed));
  kill(std::stoi(origin), SIGSTOP);
  std::this_thread::sleep_for(500ms);
  kill(doomed, SIGKILL);
  exit_code_of(doomed);
  for (const pid_t recorder : {host(1, "origin-again"), tracker, viewers})
    ASSERT_EQ(exit_code_of(recorder), 0);

  const std::vector<std::string> records{"origin-again", "origin", "tracker", "viewers"};
  EXPECT_EQ(judge(records), kPromisesHeld);
  EXPECT_GT(report()["due"], 100);
  EXPECT_THAT(report()["marks"].dump(), HasSubstr(ip(1) + " went down"));
  EXPECT_EQ(judge({"origin-again", "origin", "tracker"}), kCouldNotRun);

  tamper("viewers/hosts.log", R"("fingerprint":)", R"("fingerprint":1,"was":)");
  tamper("origin-again/machine.log", R"("archive":[[)", R"("archive":[[1)");
  EXPECT_EQ(judge(records), kPromiseBroken);
  EXPECT_EQ(report()["violations"]["exact"], 1);
  EXPECT_EQ(report()["violations"]["durable"], 1);
}

TEST_F(Machines, ClockReadingsTellOfCutsDriftAndJumps) {
  RecordFile file(folder_ / kMachineFile);
  file.add(0s, kNoHost, {{"event", "began"}});
  for (Duration asked = 0s; asked < 30s; asked += 50ms) {
    if (asked > 10s && asked < 15s) continue;
    const Duration drift = asked < 15s ? 0ms : 3ms;
    const Duration queue = asked % 1s == 0s ? 0ms : 30ms;
    file.add(asked + queue + 20ms, kNoHost,
             {{"event", "clock"},
              {"asked_us", asked.count()},
              {"told_us", (asked + queue + 10ms + drift).count()},
              {"wall_ms", asked < 20s ? 0 : -45'000}});
  }

  const MachineLog log = read_machine_log(folder_).value();

  ASSERT_EQ(log.cuts.size(), 1);
  EXPECT_EQ(log.cuts[0].from, 10s + 20ms);
  EXPECT_EQ(log.cuts[0].to, 15s);
  EXPECT_EQ(log.clock_error, 3ms);
  ASSERT_EQ(log.wall_jumps.size(), 1);
  EXPECT_EQ(log.wall_jumps[0].label, "clock -45 s");
  EXPECT_FALSE(log.finished);
}

}  // namespace
}  // namespace mixcast::lab
