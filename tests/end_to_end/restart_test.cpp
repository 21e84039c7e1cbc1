#include <csignal>

#include "tests/end_to_end/stage.h"

namespace mixcast::testing {
namespace {

namespace fs = std::filesystem;

class OriginRestart : public Stage {
 protected:
  // `meanwhile` happens while the origin is down.
  void restart(const std::function<void()>& meanwhile) {
    Program& viewer = start_viewer();
    ASSERT_TRUE(plays(viewer, 10));
    first.signal(SIGKILL);
    ASSERT_TRUE(first.wait());
    meanwhile();

    Program& second = start_origin();
    ASSERT_TRUE(run_until([&] {
      const auto lines = second.events("published");
      return !lines.empty() && viewer.events("played").back()["segment"] >= lines[0]["segment"];
    })) << second.errors();
    end_input();

    EXPECT_EQ(viewer.wait(), 0);
    EXPECT_GT(second.events("published")[0]["segment"], first.events("published").back()["segment"]);
    expect_exact(viewer, viewer.output());
    expect_archived(second);
  }

  Program& first = start_origin();
};

TEST_F(OriginRestart, WithItsDisk) {
  restart([] {});
  expect_archived(first);
}

TEST_F(OriginRestart, WithAnOldDisk) {
  ASSERT_TRUE(run_until([&] { return !published().empty(); }));
  fs::copy(data, scratch / "old");
  restart([&] {
    fs::remove_all(data);
    fs::rename(scratch / "old", data);
  });
}

TEST_F(OriginRestart, WithAnEmptyDiskAndAFreshTracker) {
  restart([&] {
    fs::remove_all(data);
    tracker.emplace(lab::Command{"tracker", "--channel", channel, "--listen", tracker_address});
  });
}

TEST_F(OriginRestart, WithATornLastRecord) {
  restart([&] {
    std::ofstream{fs::directory_iterator{data} -> path(), std::ios::app} << "MXSG and no more";
  });
  expect_archived(first);
}

}  // namespace
}  // namespace mixcast::testing
