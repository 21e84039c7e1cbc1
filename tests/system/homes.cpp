#include "tests/system/homes.h"

#include <csignal>

namespace mixcast::testing {

Homes::Homes(const char* server_ip) : Stage(exists() ? server_ip : "") {}

void Homes::SetUp() {
  if (!exists() && std::getenv("CI") == nullptr) GTEST_SKIP() << "needs a network namespace";
  ASSERT_TRUE(exists()) << "cannot make a network namespace";
}

void Homes::TearDown() {
  for (Program& viewer : watching_) {
    EXPECT_FALSE(viewer.status()) << viewer.errors();
    viewer.signal(SIGTERM);
  }
  for (Program& viewer : watching_) {
    EXPECT_EQ(viewer.wait(), 0);
    if (!viewer.output().empty()) expect_exact(viewer, viewer.output());
  }
}

Home& Homes::add_home(Nat nat, const char* outside_network) {
  return homes_.emplace_back(static_cast<int>(homes_.size()) + 1, nat, outside_network);
}

Program& Homes::watch_at(const Home& home, const lab::Command& wrapper) {
  lab::Command command = view_command(fmt::format("[::]:{}", Home::kPort));
  for (const std::string& address : more_trackers) command.insert(command.end(), {"--tracker", address});
  home.laptop.visit([&] { watching_.emplace_back(command, lab::Streams{}, wrapper); });
  return watching_.back();
}

std::unique_ptr<Program> Homes::run_at(const Home& home, const lab::Command& command) {
  std::unique_ptr<Program> program;
  home.laptop.visit([&] { program = std::make_unique<Program>(command); });
  return program;
}

bool Homes::plays_live(const Program& viewer) {
  constexpr int kSegments = 60;
  const std::vector<Json> old = published();
  return run_until([&] {
    int on_end = 0;
    for (const Json& event : viewer.events()) {
      if (event["event"] == "skipped") on_end = 0;
      if (event["event"] == "played" && (old.empty() || event["segment"] > old.back()["segment"])) ++on_end;
    }
    return on_end >= kSegments;
  });
}

bool Homes::relays(const Program& viewer) {
  const std::int64_t goal = figure(viewer, "coded_sent") + 80;
  return run_until([&] { return figure(viewer, "coded_sent") >= goal; });
}

std::int64_t Homes::figure(const Program& viewer, const char* key_in_stats) {
  const std::vector<Json> stats = viewer.events("stats");
  return stats.empty() ? 0 : stats.back()[key_in_stats].get<std::int64_t>();
}

}  // namespace mixcast::testing
