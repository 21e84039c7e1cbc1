#include "protocol/mesh/uplink/rate_estimator.h"

#include <gtest/gtest.h>

#include "protocol/mesh/uplink/uplink.h"

namespace mixcast {
namespace {

constexpr Rate kLine = Rate::kbps(4'000);

wire::Echo echo_of(Instant sent, Duration queued, int lost = 0) {
  return {wire::stamp_of(sent), wire::stamp_of(sent + 20ms + queued), static_cast<std::uint8_t>(lost)};
}

TEST(Probe, TakesTheMedianOfWhatItsWitnessesSaw) {
  const std::array<NeighborId, 5> witnesses{{{0, 1}, {1, 1}, {2, 1}, {3, 1}, {4, 1}}};
  const std::array<Duration, 5> growths{-500ms, 19ms, 20ms, 21ms, 900ms};
  Probe probe(1, witnesses, 25'000, kLine);
  Instant now{1h};
  while (probe.loading()) probe.note_sent(1'000);
  while (const auto ping = probe.poll_ping(now))
    probe.handle_report(now, ping->to, {ping->id, echo_of(now, 0ms)});
  while (probe.loading()) probe.note_sent(1'000);
  now += 30ms;
  while (const auto ping = probe.poll_ping(now)) {
    probe.note_ping_sent(6 + ping->to.link);
    probe.handle_report(now, ping->to, {ping->id, echo_of(now, growths[ping->to.link])});
  }

  ASSERT_TRUE(probe.over(now));
  RateEstimator estimator;
  estimator.note_probe(probe.result(0).value(), Rate::kbps(1'250));
  EXPECT_NEAR(estimator.rate().to_kbps(), 3'850, 150);
}

TEST(Probe, IsRepeatedEverMoreSeldomIfNobodyAnswers) {
  Uplink uplink(std::nullopt, std::nullopt);
  const std::array<NeighborId, 1> witness{{{0, 1}}};
  int probes = 0;
  for (Instant now{1h}; now < Instant{1h + 60s}; now += 20ms) {
    uplink.tick(now);
    if (!uplink.estimator().probe_due(now)) continue;
    ++probes;
    uplink.estimator().start_probe(now, witness, {});
    while (uplink.estimator().wants_load() || uplink.estimator().poll_ping(now)) uplink.note_sent(now, 1'000);
  }
  EXPECT_LT(probes, 15);
}

// The bytes that a viewer's first probe sends, with no lead-in.
double first_load(Rate stream, const ProbePaths& paths) {
  Uplink uplink(std::nullopt, std::nullopt);
  uplink.set_stream_rate(stream);
  const Instant now{1h};
  uplink.estimator().start_probe(now, std::array{NeighborId{0, 1}}, paths);
  while (!uplink.estimator().poll_ping(now)) uplink.note_sent(now, 100);
  double bytes = 0;
  for (; uplink.estimator().wants_load(); bytes += 100) uplink.note_sent(now, 100);
  return bytes;
}

// One that drowned in the noise was followed by others that were sized by its result.
TEST(Probe, TheFirstIsSizedForTheJitterAndTheStream) {
  const double calm = first_load(Rate::kbps(2'500), {.sinks = 6});
  EXPECT_LT(calm, 7'000);
  EXPECT_GT(first_load(Rate::kbps(2'500), {.sinks = 6, .jitter = 20ms}), 4 * calm);
  EXPECT_GT(first_load(Rate::kbps(8'000), {.sinks = 6}), 3 * calm);
}

TEST(Probe, DoesNotFloodItsOnlySink) {
  const Rate stream = Rate::kbps(1'000);
  EXPECT_LE(first_load(stream, {.sinks = 1, .jitter = 20ms}), stream.bytes_in(150ms));
}

// A line of 4 Mbit/s whose buffer overflows, and three neighbors.
class ShortQueue : public ::testing::Test {
 protected:
  ShortQueue() {
    for (std::uint16_t link = 0; link < 3; ++link) hear_from(link, 0ms);
    for (int i = 0; i < 3; ++i) probe();
  }

  void probe() {
    const Rate sending = std::max(estimator.rate() * 1.5, kLine);
    const std::int64_t bytes = kLine.bytes_in(40ms);
    estimator.note_probe({.bytes = bytes,
                          .sending = sending.time_for(bytes),
                          .growth = 40ms - sending.time_for(bytes),
                          .witnesses = 3},
                         Rate::kbps(1'250));
  }
  // It has lost 8 of 40.
  void hear_from(std::uint16_t link, Duration queued) {
    history.note_sent(now, estimator.rate().bytes_in(50ms));
    now += 50ms;
    const int reports = ++reports_from[link];
    const QueueGauge::Feedback feedback{
        {link, 1}, echo_of(now, queued, 8 * reports), now, static_cast<std::uint16_t>(40 * reports)};
    if (const auto reading = gauge.add(now, feedback, 3))
      std::ignore = estimator.note_reading(now, *reading, gauge, history);
  }
  // From the three in turn.
  void hear(std::initializer_list<Duration> delays, int times = 1) {
    for (int i = 0; i < times; ++i) {
      for (const Duration queued : delays) hear_from(++heard % 3, queued);
    }
  }

  RateEstimator estimator;
  QueueGauge gauge;
  SendHistory history;
  Instant now{1h};
  std::array<int, 3> reports_from{};
  int heard = 0;
};

TEST_F(ShortQueue, CountsThoughEveryFourthDatagramFindsItEmpty) {
  hear({18ms, 18ms, 18ms, 1ms}, 6);
  EXPECT_LT(estimator.rate(), Rate::kbps(2'500));
}

TEST_F(ShortQueue, KeepsUsDownThoughItShowsOnlyNowAndThen) {
  while (estimator.rate() > kLine * 0.75 && heard < 20) hear({18ms});
  hear({0ms, 0ms, 0ms, 0ms, 0ms, 0ms, 20ms, 20ms}, 20);
  probe();
  EXPECT_LT(estimator.rate(), Rate::kbps(1'100));
}

TEST_F(ShortQueue, IsNotBelievedOnOneNeighborsWord) {
  for (int i = 0; i < 30; ++i) {
    for (int lie = 0; lie < 10; ++lie) hear_from(0, 24ms);
    hear({0ms});
  }
  EXPECT_GT(estimator.rate(), kLine * 0.75);
}

TEST_F(ShortQueue, IsNotProlongedOnOneNeighborsWord) {
  hear({18ms}, 12);
  ASSERT_LT(estimator.rate(), kLine * 0.75);
  hear({30ms, 0ms, 0ms}, 50);
  for (int i = 0; i < 6; ++i) probe();
  EXPECT_GT(estimator.rate(), kLine * 0.75);
}

TEST_F(ShortQueue, IsNotTakenForALongOneAfterAHiccup) {
  hear({24ms, 24ms, 24ms, 90ms});
  hear({0ms}, 20);
  for (int i = 0; i < 3; ++i) probe();
  hear({18ms}, 20);
  EXPECT_LT(estimator.rate(), Rate::kbps(1'100));
}

}  // namespace
}  // namespace mixcast
