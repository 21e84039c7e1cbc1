#include <fmt/format.h>
#include <gtest/gtest.h>

#include "tests/mesh/line.h"

namespace mixcast {
namespace {

constexpr int kSeeds = 20;

double ratio(const Line& line) { return line.estimate().to_kbps() / line.rate.to_kbps(); }

// How long until the estimate is near the rate, to stay there for the rest of `span`.
Duration time_to_find(Line& line, Duration span) {
  Duration found{};
  for (Duration time = 10ms; time <= span; time += 10ms) {
    line.run_for(10ms);
    if (ratio(line) < 0.75 || ratio(line) > 1.15) found = time;
  }
  return found;
}

// The share of the time in which the estimate is between 0.8 and 1.1 of the rate.
double share_right(Line& line, Duration span) {
  int right = 0;
  for (Duration time{}; time < span; time += 100ms) {
    line.run_for(100ms);
    right += ratio(line) >= 0.8 && ratio(line) <= 1.1 ? 1 : 0;
  }
  return right / static_cast<double>(span / 100ms);
}

// Runs a story on every seed. What it notes is printed, for journal/uplink.md.
class Estimate : public testing::Test {
 protected:
  void on_every_seed(double kbps, const std::function<void(Line&)>& story, int neighbors = 5) {
    for (int seed = 1; seed <= kSeeds; ++seed) {
      SCOPED_TRACE(seed);
      Line line{Rate::kbps(kbps), static_cast<std::uint64_t>(seed), neighbors};
      story(line);
    }
    for (auto& [name, values] : std::exchange(notes_, {})) {
      std::ranges::sort(values);
      fmt::print("{} kbit/s, {}: least {:.4g}, median {:.4g}, most {:.4g}\n", kbps, name, values.front(),
                 values[values.size() / 2], values.back());
    }
  }
  double note(const char* name, double value) { return notes_[name].emplace_back(value); }
  double note(const char* name, Duration span) { return note(name, to_ms(span)); }

 private:
  std::map<std::string, std::vector<double>> notes_;
};

TEST_F(Estimate, FindsASlowLineAndAFastOne) {
  for (const double kbps : {1'000, 8'000}) {
    on_every_seed(kbps, [&](Line& line) {
      EXPECT_LT(note("found after ms", time_to_find(line, 10s)), 2'000);
      EXPECT_NEAR(note("estimate / rate", ratio(line)), 1, 0.1);
      EXPECT_LT(note("queue p95 ms", line.take_queue_p95()), 50);
    });
  }
}

TEST_F(Estimate, FollowsAThrottleToAQuarterAndBack) {
  on_every_seed(8'000, [&](Line& line) {
    line.run_for(5s);
    line.rate = Rate::kbps(2'000);
    line.run_for(3s);
    EXPECT_LT(note("estimate / rate, 3 s after", ratio(line)), 1.15);
    std::ignore = line.take_queue_p95();
    EXPECT_LT(note("down after 3 s and ms", time_to_find(line, 10s)), 3'000);
    EXPECT_LT(note("queue p95 ms", line.take_queue_p95()), 50);
    line.rate = Rate::kbps(8'000);
    EXPECT_LT(note("up after ms", time_to_find(line, 40s)), 35'000);
  });
}

TEST_F(Estimate, FollowsAThrottleToATenth) {
  on_every_seed(8'000, [&](Line& line) {
    line.run_for(5s);
    line.rate = Rate::kbps(800);
    EXPECT_LT(note("down after ms", time_to_find(line, 15s)), 10'000);
    std::ignore = line.take_queue_p95();
    line.run_for(5s);
    EXPECT_LT(note("queue p95 ms", line.take_queue_p95()), 50);
  });
}

TEST_F(Estimate, IgnoresOneSlowPath) {
  on_every_seed(8'000, [&](Line& line) {
    line.run_for(5s);
    line.paths[0].delay += 200ms;
    EXPECT_EQ(time_to_find(line, 10s), 0ms);
  });
}

TEST_F(Estimate, IgnoresOneNeighborsFalseReports) {
  on_every_seed(1'000, [&](Line& line) {
    line.paths[0].lies = true;
    EXPECT_LT(note("found after ms", time_to_find(line, 100s)), 3'000);
  });
}

TEST_F(Estimate, KeepsAQuarterBehindAnotherProgramsQueueAndTakesTheRestBack) {
  on_every_seed(4'000, [&](Line& line) {
    line.run_for(5s);
    line.others_queue = 150ms;
    line.run_for(10s);
    EXPECT_NEAR(note("estimate / rate", ratio(line)), 0.25, 0.05);
    line.others_queue = 0ms;
    EXPECT_LT(note("back after ms", time_to_find(line, 10s)), 4'000);
  });
}

TEST_F(Estimate, IgnoresLossWithoutAQueue) {
  for (const double kbps : {1'000, 8'000}) {
    on_every_seed(kbps, [&](Line& line) {
      line.run_for(5s);
      line.loss = 0.15;
      EXPECT_EQ(time_to_find(line, 10s), 0ms);
    });
  }
}

TEST_F(Estimate, YieldsToAShortQueueOnlyIfItOverflows) {
  on_every_seed(4'000, [&](Line& line) {
    line.run_for(5s);
    line.others_queue = 12ms;
    line.loss = 0.02;
    EXPECT_EQ(time_to_find(line, 10s), 0ms);
    line.loss = 0.15;
    line.run_for(10s);
    EXPECT_LT(note("estimate / rate", ratio(line)), 0.5);
    line.others_queue = 0ms;
    line.loss = 0;
    EXPECT_LT(note("back after ms", time_to_find(line, 15s)), 10'000);
  });
}

// As BBR's does.
TEST_F(Estimate, YieldsToAShortQueueThatComesAndGoes) {
  on_every_seed(4'000, [&](Line& line) {
    line.run_for(5s);
    line.loss = 0.15;
    for (int i = 0; i < 10; ++i) {
      line.others_queue = 14ms;
      line.run_for(100ms);
      line.others_queue = 0ms;
      line.run_for(300ms);
    }
    EXPECT_LT(note("estimate / rate", ratio(line)), 0.5);
  });
}

// BBR keeps for seconds to the rate that it got in its first half second.
TEST_F(Estimate, LeavesRoomForANewcomerInAShortBuffer) {
  double sum = 0;
  on_every_seed(4'000, [&](Line& line) {
    line.buffer = 20ms;
    line.counts_bytes = true;
    line.run_for(10s);
    sum += note("estimate / rate", ratio(line));
  });
  EXPECT_NEAR(sum / kSeeds, 0.83, 0.06);
}

// Most of an audience on such lines once kept to a fifth of its upload for good.
TEST_F(Estimate, DoesNotTakeJitterAndARadiosLossForAnotherProgram) {
  double sum = 0;
  on_every_seed(
      16'000,
      [&](Line& line) {
        line.buffer = 50ms;
        line.jitter = 9ms;
        line.loss = 0.06;
        line.load = 0.78;
        line.run_for(20s);
        sum += note("estimate / rate", ratio(line));
      },
      12);
  EXPECT_GT(sum / kSeeds, 0.85);
}

TEST_F(Estimate, IsRightNineTimesInTenOnBusyWifi) {
  for (const double kbps : {1'500, 8'000}) {
    double sum = 0;
    on_every_seed(
        kbps,
        [&](Line& line) {
          line.jitter = 20ms;
          line.load = 0.78;
          line.run_for(5s);
          sum += note("share right", share_right(line, 15s));
          EXPECT_GT(note("estimate / rate", ratio(line)), 0.7);
        },
        12);
    EXPECT_GT(sum / kSeeds, 0.9);
  }
}

TEST_F(Estimate, FindsALineWhoseRouterLetsPingsOvertakeTheLoad) {
  for (const int receivers : {1, 3}) {
    on_every_seed(
        4'000,
        [&](Line& line) {
          line.fair = true;
          line.receivers = receivers;
          EXPECT_LT(note("found after ms", time_to_find(line, 10s)), 2'000);
        },
        12);
  }
}

TEST_F(Estimate, NeedsNoStampsFromTheKernel) {
  on_every_seed(8'000, [&](Line& line) {
    line.batch = 5ms;
    EXPECT_LT(note("found after ms", time_to_find(line, 10s)), 2'000);
  });
}

TEST_F(Estimate, IgnoresReorderingAndBurstsOfLoss) {
  on_every_seed(4'000, [&](Line& line) {
    line.run_for(5s);
    line.reorder = 0.2;
    line.loss = 0.03;
    line.loss_burst = 4;
    EXPECT_EQ(time_to_find(line, 20s), 0ms);
  });
}

TEST_F(Estimate, IgnoresHiccups) {
  on_every_seed(4'000, [&](Line& line) {
    line.buffer = 2s;
    line.load = 0.78;
    line.run_for(5s);
    for (const Duration length : {60ms, 150ms, 400ms, 1000ms}) {
      line.hiccup(length);
      EXPECT_EQ(time_to_find(line, 6s), 0ms) << to_ms(length);
    }
  });
}

TEST_F(Estimate, FollowsAThrottleThoughOneNeighborHidesEveryQueue) {
  on_every_seed(8'000, [&](Line& line) {
    line.paths[0].hides_queue = true;
    line.run_for(5s);
    line.rate = Rate::kbps(2'000);
    EXPECT_LT(note("down after ms", time_to_find(line, 10s)), 3'000);
  });
}

TEST_F(Estimate, DoesNotTakeOneNeighborsLossForAShortBuffer) {
  on_every_seed(4'000, [&](Line& line) {
    line.run_for(5s);
    line.others_queue = 12ms;
    line.paths[0].loss = 0.7;
    EXPECT_EQ(time_to_find(line, 10s), 0ms);
  });
}

TEST_F(Estimate, YieldsToAShortQueueWithASingleReceiver) {
  on_every_seed(4'000, [&](Line& line) {
    line.receivers = 1;
    line.run_for(5s);
    line.others_queue = 12ms;
    line.loss = 0.15;
    line.run_for(3s);
    EXPECT_LT(note("estimate / rate", ratio(line)), 0.5);
  });
}

TEST_F(Estimate, FollowsAThrottleInAShortBuffer) {
  on_every_seed(8'000, [&](Line& line) {
    line.buffer = 20ms;
    EXPECT_LT(note("found after ms", time_to_find(line, 5s)), 2'000);
    line.rate = Rate::kbps(3'000);
    line.run_for(2s);
    EXPECT_LT(note("estimate / rate, 2 s after", ratio(line)), 1.15);
    EXPECT_LT(note("right after 2 s and ms", time_to_find(line, 20s)), 10'000);
  });
}

// Statuses take 16 kbit/s of this.
TEST_F(Estimate, CostsAViewerWithNobodyToServeNextToNothing) {
  for (const double kbps : {4'000, 500'000}) {
    on_every_seed(kbps, [&](Line& line) {
      line.load = 0;
      line.run_for(5s);
      const std::int64_t at_first = line.bytes_sent();
      EXPECT_LT(note("kB in the first 5 s", static_cast<double>(at_first) / 1e3), 500);
      line.run_for(30s);
      EXPECT_LT(note("kbit/s after", Rate::of(line.bytes_sent() - at_first, 30s).to_kbps()), 25);
    });
  }
}

}  // namespace
}  // namespace mixcast
