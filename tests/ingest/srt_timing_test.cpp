#include <gtest/gtest.h>

#include <map>

#include "base/random.h"
#include "origin/ingest/jitter_clock.h"
#include "origin/ingest/srt_hole_judge.h"

namespace mixcast::ingest {
namespace {

// The first packet is missing, and 250 others come each second. Their numbers wrap.
Duration time_to_give_up(Duration round_trip, double share_resent, int seed = 0) {
  constexpr std::uint32_t kFirst = 0x7fff'fff0;
  SrtHoleJudge judge{kFirst};
  Random random(seed);
  std::multimap<Duration, std::uint32_t> line;
  for (std::uint32_t count = 1; count < 5000; ++count)
    line.emplace(count * 4ms, (kFirst + count) & 0x7fff'ffff);
  for (const auto& [at, number] : line) {
    const auto verdict = judge.handle_data(Instant{1h} + at, number);
    if (verdict.give_up_before) return at;
    if (verdict.ask_for && random.chance(share_resent)) line.emplace(at + round_trip, *verdict.ask_for);
  }
  return Duration::max();
}

TEST(SrtHoleJudge, GivesUpSoonWhenTheSenderResendsLaterPackets) {
  EXPECT_LT(time_to_give_up(1ms, 1), 600ms);
  EXPECT_LT(time_to_give_up(100ms, 1), 1600ms);
}

TEST(SrtHoleJudge, WaitsLongOnALineThatLosesResends) {
  for (int seed = 0; seed < 50; ++seed) EXPECT_GT(time_to_give_up(200ms, 0.3, seed), 10s);
  EXPECT_LT(time_to_give_up(1ms, 0), 11s);
}

TEST(JitterClock, DelaysOnlyOnceTheLineHasLostAndThenEvenly) {
  JitterClock clock{500ms};
  Instant repaired = kLongAgo;
  for (Duration sent = 0s; sent < 2h; sent += 10ms) {  // The timestamps wrap, and run 100 ppm slow.
    const Instant on_time = Instant{1h} + sent;
    if (sent >= 10s && sent % 1s == 0s) repaired = on_time + (sent % 2s == 0s ? 300ms : 110ms);
    const auto timestamp = static_cast<std::uint32_t>((sent - sent / 10'000).count());
    const Duration delay = clock.due(std::max(on_time, repaired), timestamp) - on_time;
    ASSERT_LT(std::chrono::abs(delay - (sent < 10s ? 0ms : 500ms)), 1ms) << sent.count();
  }
}

}  // namespace
}  // namespace mixcast::ingest
