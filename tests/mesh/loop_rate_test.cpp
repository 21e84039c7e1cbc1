#include "protocol/mesh/uplink/loop_rate.h"

#include <gtest/gtest.h>

#include <algorithm>

namespace mixcast {
namespace {

constexpr Rate kLine = Rate::kbps(1'000'000);
constexpr Rate kCpu = Rate::kbps(100'000);

struct Server {
  void run_for(Duration span, Rate sent, Duration behind, Duration step = 20ms) {
    for (const Instant end = now + span; now < end;) {
      loop.note_sent(sent.bytes_in(step));
      loop.tick(now += step, behind, kLine);
    }
  }
  [[nodiscard]] Rate capacity() const { return std::min(kLine, loop.limit()); }

  Instant now{1h};
  LoopRate loop;
};

TEST(LoopRate, ALoopThatStaysBehindIsLimitedToWhatItSent) {
  Server server;
  server.run_for(1s, kCpu, 300ms);
  EXPECT_NEAR(server.capacity().to_kbps(), kCpu.to_kbps(), 100);
}

TEST(LoopRate, LittleToSendLowersNothingThoughTheLoopIsWokenLate) {
  Server server;
  server.run_for(10s, kCpu, 50ms, 50ms);
  EXPECT_EQ(server.capacity(), kLine);
}

TEST(LoopRate, ABacklogBehindAFullLineLowersNothing) {
  Server server;
  server.run_for(10s, kLine, 500ms);
  EXPECT_EQ(server.capacity(), kLine);
}

TEST(LoopRate, APauseOfTheProcessLowersNothing) {
  for (const Duration pause : {300ms, 900ms, 5000ms}) {
    Server server;
    server.run_for(1s, kCpu, 0ms);
    server.run_for(pause, {}, pause, pause);
    server.run_for(200ms, kCpu, pause);
    server.run_for(1s, kCpu, 0ms);
    EXPECT_EQ(server.capacity(), kLine);
  }
}

TEST(LoopRate, TheLimitGrowsBackOnlyOnceKeyframesFindTheLoopFastEnough) {
  Server server;
  server.run_for(1s, kCpu, 300ms);
  for (int keyframe = 0; keyframe < 60; ++keyframe) {
    server.run_for(800ms, kCpu * 0.7, 0ms);
    ASSERT_LT(server.capacity(), kCpu * 1.1);
    server.run_for(200ms, kCpu, 100ms);
  }
  server.run_for(45s, kCpu, 0ms);
  EXPECT_EQ(server.capacity(), kLine);
}

}  // namespace
}  // namespace mixcast
