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

// Runs a story on every seed. What it notes is printed, for journal/uplink.md.
class Estimate : public testing::Test {
 protected:
  void on_every_seed(double kbps, const std::function<void(Line&)>& story) {
    for (int seed = 1; seed <= kSeeds; ++seed) {
      SCOPED_TRACE(seed);
      Line line{Rate::kbps(kbps), static_cast<std::uint64_t>(seed)};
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

TEST_F(Estimate, KeepsAThirdBehindAnotherProgramsQueueAndTakesTheRestBack) {
  on_every_seed(4'000, [&](Line& line) {
    line.run_for(5s);
    line.others_queue = 150ms;
    line.run_for(10s);
    EXPECT_NEAR(note("estimate / rate", ratio(line)), 1.0 / 3, 0.1);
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

// A line of 4 Mbit/s whose buffer overflows.
class ShortQueue : public ::testing::Test {
 protected:
  ShortQueue() {
    for (int i = 0; i < 3; ++i) uplink.note_probe(now, Rate::kbps(4'000));
  }
  // From three neighbors in turn.
  void hear(std::initializer_list<Duration> delays, int times = 1) {
    for (int i = 0; i < times; ++i) {
      for (const Duration queued : delays) {
        uplink.note_lost(now += 50ms, 50);
        uplink.note_delay(now, NeighborId{static_cast<std::uint16_t>(++heard % 3)}, now - 20ms, queued, 3);
      }
    }
  }

  Uplink uplink{std::nullopt, std::nullopt};
  Instant now{1h};
  int heard = 0;
};

TEST_F(ShortQueue, CountsThoughEveryFourthDatagramFindsItEmpty) {
  hear({18ms, 18ms, 18ms, 1ms}, 6);
  EXPECT_LT(uplink.capacity(), Rate::kbps(2'500));
}

TEST_F(ShortQueue, KeepsUsDownThoughItShowsOnlyNowAndThen) {
  while (!uplink.diminished() && heard < 20) hear({18ms});
  hear({0ms, 0ms, 0ms, 0ms, 0ms, 0ms, 20ms, 20ms}, 20);
  uplink.note_probe(now, Rate::kbps(4'000));
  EXPECT_LT(uplink.capacity(), Rate::kbps(1'100));
}

TEST_F(ShortQueue, IsNotBelievedOnOneNeighborsWord) {
  for (int i = 0; i < 30; ++i) {
    for (int lie = 0; lie < 10; ++lie) uplink.note_delay(now, NeighborId{0}, now - 20ms, 24ms, 3);
    hear({0ms});
  }
  EXPECT_FALSE(uplink.diminished());
}

TEST_F(ShortQueue, IsNotProlongedOnOneNeighborsWord) {
  hear({18ms}, 12);
  ASSERT_TRUE(uplink.diminished());
  hear({30ms, 0ms, 0ms}, 50);
  for (int i = 0; i < 6; ++i) uplink.note_probe(now, Rate::kbps(4'000));
  EXPECT_FALSE(uplink.diminished());
}

TEST_F(ShortQueue, IsNotTakenForALongOneAfterAHiccup) {
  hear({24ms, 24ms, 24ms, 90ms});
  hear({0ms}, 20);
  for (int i = 0; i < 3; ++i) uplink.note_probe(now, Rate::kbps(4'000));
  hear({18ms}, 20);
  EXPECT_LT(uplink.capacity(), Rate::kbps(1'100));
}

}  // namespace
}  // namespace mixcast
