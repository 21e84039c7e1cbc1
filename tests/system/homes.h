#pragma once

#include "tests/system/internet.h"
#include "tests/system/stage.h"

namespace mixcast::testing {

// An event whose viewers sit behind real Linux routers.
class Homes : private Internet, public Stage {
 protected:
  explicit Homes(const char* server_ip = kServerV4);
  void SetUp() override;
  // Whatever else happened, every viewer still runs and has played only what was published.
  void TearDown() override;

  using Internet::kServerV6;
  // An origin that cannot feed two viewers, unless they feed each other.
  static constexpr int kOneViewersWorth = 4'200;

  // Call it before start_origin(): it can take seconds, and the source stands still meanwhile.
  Home& add_home(Nat nat = Nat::kUsual, const char* outside_network = Home::kForDocumentation);
  Program& watch_at(const Home& home, const lab::Command& wrapper = {});
  [[nodiscard]] static std::unique_ptr<Program> run_at(const Home& home, const lab::Command& command);

  // Whether it comes to play two seconds on end of what is yet to be published.
  [[nodiscard]] bool plays_live(const Program& viewer);
  // Whether it comes to send two seconds' worth of coded packets for one lane.
  [[nodiscard]] bool relays(const Program& viewer);
  [[nodiscard]] static std::int64_t figure(const Program& viewer, const char* key_in_stats);

  std::vector<std::string> more_trackers;

 private:
  std::deque<Home> homes_;
  std::deque<Program> watching_;
};

}  // namespace mixcast::testing
