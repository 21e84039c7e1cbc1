#include <gtest/gtest.h>

#include "tests/support/known_issue.h"
#include "tests/transport/bottleneck.h"

namespace mixcast {
namespace {

// After an upload has had a few seconds to settle beside the stream.
Bottleneck::Shares beside_upload(const Bottleneck::Setup& setup) {
  Bottleneck path{setup};
  path.run_for(10s);
  path.set_upload(true);
  path.run_for(6s);
  return path.run_for(30s);
}

// The buffer in ms, and over how many links the stream goes.
class SharedBottleneck : public testing::TestWithParam<std::tuple<int, int>> {
 protected:
  Bottleneck::Setup setup_{
      .buffer = std::get<0>(GetParam()) * 1ms, .links = std::get<1>(GetParam()), .jitter = 1ms};
};

TEST_P(SharedBottleneck, TcpKeepsHalfOnlyIfLanesCanMove) {
  for (setup_.seed = 1; setup_.seed <= 5; ++setup_.seed) {
    const Bottleneck::Shares shares = beside_upload(setup_);
    EXPECT_GT(shares.tcp_of_line, 0.5) << setup_.seed;
    EXPECT_GT(shares.stream_passed, 0.1) << setup_.seed;
  }
  setup_.guarded = false;
  EXPECT_LT(beside_upload(setup_).tcp_of_line, 0.35);
}

// Those in which the stream's own keyframes do not keep overflowing the buffer.
class CalmBottleneck : public SharedBottleneck {};

TEST_P(CalmBottleneck, TheStreamHasItsRateBackSoonAfterTheUpload) {
  Bottleneck path{setup_};
  path.set_upload(true);
  path.run_for(30s);
  path.set_upload(false);
  path.run_for(30s);

  EXPECT_GT(path.run_for(10s).stream_passed, 0.97);
}

TEST_P(CalmBottleneck, AStreamAloneKeepsItsRateThoughItsKeyframesOverflow) {
  setup_.stream = setup_.line * 0.7;
  EXPECT_GT(Bottleneck{setup_}.run_for(120s).stream_passed, 0.99);
}

INSTANTIATE_TEST_SUITE_P(Guard, SharedBottleneck,
                         testing::Combine(testing::Values(25, 200), testing::Values(1, 6)));
INSTANTIATE_TEST_SUITE_P(Guard, CalmBottleneck,
                         testing::Values(std::tuple{25, 6}, std::tuple{200, 1}, std::tuple{200, 6}));

// SharedLine.KeyframesThatOverflow... has the same path without another way.
TEST(Guard, KeyframesThatKeepOverflowingAShortBufferMoveFewLanes) {
  Bottleneck path{{.buffer = 25ms, .stream = Rate::kbps(3500), .jitter = 1ms}};
  const double passed = path.run_for(120s).stream_passed;

  EXPECT_GT(passed, 4.0 / 6);
  known_issue([&] { EXPECT_GT(passed, 0.99); });
}

TEST(KnownIssue, AllLanesReturnToAShortBufferSoonAfterAnUpload) {
  Bottleneck path{{.buffer = 25ms, .jitter = 1ms}};
  path.set_upload(true);
  path.run_for(30s);
  path.set_upload(false);
  path.run_for(30s);
  const double passed = path.run_for(10s).stream_passed;

  EXPECT_GT(passed, 4.0 / 6);
  known_issue([&] { EXPECT_GT(passed, 0.97); });
}

TEST(Guard, AStreamThatIsFasterThanThePathLeavesTcpItsHalf) {
  for (const Duration buffer : {25ms, 100ms, 200ms})
    EXPECT_GT(
        beside_upload({.line = Rate::kbps(1500), .buffer = buffer, .stream = Rate::kbps(2200)}).tcp_of_line,
        0.5);
}

TEST(Guard, ASmallPartOfABusyLineIsLeftAlone) {
  for (const Duration buffer : {25ms, 200ms})
    EXPECT_GT(beside_upload({.line = Rate::kbps(20'000), .buffer = buffer, .stream = Rate::kbps(3000)})
                  .stream_passed,
              0.99);
}

TEST(Guard, AStreamThatLeavesTcpItsHalfAnywayLosesNothing) {
  for (const Duration buffer : {25ms, 60ms, 200ms}) {
    const Bottleneck::Shares shares = beside_upload(
        {.line = Rate::kbps(6000), .buffer = buffer, .stream = Rate::kbps(2600), .jitter = 1ms});
    EXPECT_GT(shares.stream_passed, 0.99) << buffer / 1ms;
    EXPECT_GT(shares.tcp_of_line, 0.5) << buffer / 1ms;
  }
}

TEST(Guard, TwoLinksFromOneHostHaveRoomOnlyTogether) {
  OverflowDetector detector;
  for (Instant frame{1h}; frame < Instant{1h + 10s}; frame += 200ms) {
    for (int i = 0; i < 30; ++i) detector.note_arrival(frame + i * 2ms, i * 2ms, true, false);
  }
  EXPECT_TRUE(detector.has_room());
  EXPECT_FALSE(detector.has_room(detector.mean()));
}

TEST(Guard, ALossyRadioWithJitterIsNoCongestion) {
  for (const int links : {1, 6}) {
    for (const Duration jitter : {0ms, 3ms, 6ms}) {
      Bottleneck path{{.line = Rate::kbps(20'000),
                       .round_trip = 110ms,
                       .stream = Rate::kbps(6000),
                       .links = links,
                       .loss = 0.03,
                       .jitter = jitter}};
      EXPECT_GT(path.run_for(120s).stream_passed, 0.99);
    }
  }
}

TEST(Guard, KeyframesThatQueueOnANarrowLossyLineAreNoCongestion) {
  for (std::uint64_t seed = 1; seed <= 4; ++seed) {
    Bottleneck path{{.line = Rate::kbps(3300),
                     .buffer = 1s,
                     .stream = Rate::kbps(2700),
                     .loss = 0.02,
                     .jitter = 1ms,
                     .seed = seed}};
    EXPECT_GT(path.run_for(120s).stream_passed, 0.99) << seed;
  }
}

TEST(Guard, HiccupsThatOverflowTheBufferSetNoLimit) {
  Bottleneck path{{.stream = Rate::kbps(2500)}};
  for (int i = 0; i < 10; ++i) {
    path.run_for(9s);
    path.hiccup(900ms);
    path.run_for(2s);
    EXPECT_FALSE(path.guards().of(0).limit());
  }
}

TEST(Guard, AQueueThatStandsOnEveryPathLimitsTheUplinkThoughNothingIsLost) {
  Guards guards{3};
  for (Instant now{1h}; now < Instant{1h + 20s}; now += 250ms) {
    const Duration queue = now < Instant{1h + 10s} ? 0ms : 150ms;
    for (std::size_t link = 0; link < 3; ++link) {
      guards.note_sent(link, 40'000);
      guards.note_report(now, link, 0, {.round_trip = 50ms + queue, .queue = queue}, true);
    }
    ASSERT_TRUE(queue > 0ms || !guards.uplink_limit());
  }

  EXPECT_LT(guards.uplink_limit().value_or(Rate::kbps(3840)), Rate::kbps(1920));
  EXPECT_FALSE(guards.of(0).limit());
}

TEST(Guard, AServersOwnFullUplinkLimitsNoLinkButOneFullPathDoes) {
  for (const std::size_t full_paths : {1, 8}) {
    Guards guards{8};
    Instant now{1h};
    for (std::uint8_t missing = 0; missing < 80; ++missing, now += 250ms) {
      for (std::size_t link = 0; link < 8; ++link) {
        const bool full = link < full_paths;
        guards.note_sent(link, 60'000);
        guards.note_report(now, link, full ? missing : 0,
                           {.overflowed = full, .round_trip = 200ms, .queue = full ? 150ms : 0ms}, false);
      }
    }
    EXPECT_EQ(guards.of(0).limit().has_value(), full_paths == 1);
  }
}

TEST(Guard, OneReceiverCannotLimitTheUplinkOrAnotherLink) {
  Guards guards{2};
  Instant now{1h};
  for (std::uint8_t missing = 0; missing < 200; missing += 5, now += 250ms) {
    guards.note_sent(0, 90'000);
    guards.note_sent(1, 30'000);
    guards.note_report(now, 0, missing, {.overflowed = true, .round_trip = 200ms, .queue = 150ms}, true);
    guards.note_report(now, 1, 0, {.round_trip = 50ms}, true);
  }

  EXPECT_TRUE(guards.of(0).limit());
  EXPECT_FALSE(guards.of(1).limit());
  EXPECT_FALSE(guards.uplink_limit());
}

}  // namespace
}  // namespace mixcast
